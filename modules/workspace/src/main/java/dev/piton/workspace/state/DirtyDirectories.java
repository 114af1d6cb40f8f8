package dev.piton.workspace.state;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.ExpectedChildren;
import dev.piton.workspace.files.FileNames;
import dev.piton.workspace.files.FilePipeline;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The directories that may differ from an index. Each is checked whole, in parallel and without an
 * object for each file, so that a scan need enter only these. The sets are Bloom filters: their
 * size is bounded, and a false positive costs only a look. Not thread-safe.
 */
public final class DirtyDirectories {
  private static final int MIN_BIT_COUNT = 1 << 10;
  private static final int MAX_BIT_COUNT = 1 << 21;

  /** A directory above the current entry, whose path has {@code pathLength} bytes. */
  private record Level(RepositoryPath path, int pathLength, ExpectedChildren children) {}

  private final int bitCount;
  private boolean needsInodes;
  private final BitSet dirtyTrees = new BitSet();
  private final BitSet dirtyFileLists = new BitSet();

  private DirtyDirectories(int bitCount) {
    this.bitCount = bitCount;
  }

  /** Returns the set of every directory. */
  public static DirtyDirectories createAll() {
    DirtyDirectories all = new DirtyDirectories(1);
    all.addDirectory(RepositoryPath.ROOT);
    return all;
  }

  public static DirtyDirectories createEmpty(long indexBytes) {
    return new DirtyDirectories(Math.clamp(indexBytes, MIN_BIT_COUNT, MAX_BIT_COUNT));
  }

  /** Also counts a file as changed if its entry has no inode, so that a scan records it. */
  DirtyDirectories requireInodes() {
    needsInodes = true;
    return this;
  }

  /**
   * Adds the directories below {@code root} that differ from {@code index}, are mount points, or
   * lack a given {@code access}.
   */
  public void compareTree(Directory root, IndexReader index, @Nullable DirectoryAccess access) {
    long seed = IndexEntry.getFingerprintSeed();
    Deque<Level> levels = new ArrayDeque<>();
    levels.add(new Level(RepositoryPath.ROOT, 0, new ExpectedChildren(seed)));
    byte[] levelPath = new byte[0];
    try (FilePipeline pipeline = root.openPipeline()) {
      for (IndexRecord record; (record = index.peekRecord()) != null; index.skipRecord()) {
        byte[] path = record.getPathBytes();
        int mismatchIndex =
            Arrays.mismatch(path, 0, record.getParentLength(), levelPath, 0, levelPath.length);
        if (mismatchIndex >= 0) {
          while (levels.size() > 1
              && (levels.getLast().pathLength() > mismatchIndex
                  || path[levels.getLast().pathLength()] != '/')) {
            submitLevel(levels.removeLast(), pipeline, access);
          }
          enterLevels(levels, record, seed);
          levelPath = Arrays.copyOf(path, record.getParentLength());
        }
        long fingerprint =
            needsInodes && !record.hasInode() ? IndexEntry.NO_FINGERPRINT : record.getFingerprint();
        levels
            .getLast()
            .children()
            .addFile(path, record.getNameStart(), record.getPathLength(), fingerprint);
      }
      levels.reversed().forEach(level -> submitLevel(level, pipeline, access));
      pipeline.flush();
    }
  }

  private static void enterLevels(Deque<Level> levels, IndexRecord record, long seed) {
    byte[] path = record.getPathBytes();
    while (levels.getLast().pathLength() < record.getParentLength()) {
      Level parent = levels.getLast();
      int start = parent.pathLength() == 0 ? 0 : parent.pathLength() + 1;
      int end = start;
      while (path[end] != '/') {
        end++;
      }
      parent.children().addDirectory(path, start, end);
      String name = FileNames.decodeName(path, start, end - start);
      levels.add(new Level(parent.path().resolve(name), end, new ExpectedChildren(seed)));
    }
  }

  private void submitLevel(Level level, FilePipeline pipeline, @Nullable DirectoryAccess access) {
    WorkspaceException.checkNotInterrupted();
    RepositoryPath path = level.path();
    pipeline.compareDirectory(
        path,
        level.children(),
        access,
        outcome -> {
          switch (outcome) {
            case EQUAL -> {}
            case EQUAL_FILES -> addTree(path);
            case DIFFERENT -> addDirectory(path);
          }
        });
  }

  public void addDirectory(RepositoryPath path) {
    dirtyFileLists.set(getBitIndex(path));
    addTree(path);
  }

  private void addTree(RepositoryPath path) {
    for (RepositoryPath above = path; !above.isRoot(); above = above.getParent()) {
      dirtyTrees.set(getBitIndex(above));
    }
    dirtyTrees.set(getBitIndex(RepositoryPath.ROOT));
  }

  /** Returns false only if {@code directory} and everything below it is as the index lists it. */
  public boolean mayDifferWithin(RepositoryPath directory) {
    return dirtyTrees.get(getBitIndex(directory));
  }

  /** Returns false only if each tracked file directly in {@code directory} has its fingerprint. */
  public boolean mayHaveChangedFile(RepositoryPath directory) {
    return dirtyFileLists.get(getBitIndex(directory));
  }

  private int getBitIndex(RepositoryPath path) {
    return (int) Math.unsignedMultiplyHigh(path.hashCode() * 0x9e3779b97f4a7c15L, bitCount);
  }
}
