package dev.piton.workspace.state;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.ExpectedChildren;
import dev.piton.workspace.files.FilePipeline;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The directories that may differ from an index. Each is checked whole, in parallel and without an
 * object for each file, so that a scan need enter only these. The sets are Bloom filters: their
 * size is bounded, and a false positive costs only a look. Not thread-safe.
 */
public final class DirtyDirectories {
  private static final int MIN_BIT_COUNT = 1 << 10;
  private static final int MAX_BIT_COUNT = 1 << 21;

  private final int bitCount;
  private boolean needsInodes;
  private final BitSet dirtyTrees = new BitSet();
  private final BitSet dirtyListings = new BitSet();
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
    Deque<ExpectedChildren> levels = new ArrayDeque<>(List.of(new ExpectedChildren(seed)));
    try (FilePipeline pipeline = root.openPipeline()) {
      DirectoryWalk.visitIndex(
          index,
          new DirectoryWalk.Visitor() {
            @Override
            public void enterDirectory(
                RepositoryPath path, IndexRecord record, int start, int end) {
              levels.getLast().addDirectory(record.getPathBytes(), start, end);
              levels.add(new ExpectedChildren(seed));
            }

            @Override
            public void visitFile(IndexRecord record) {
              long fingerprint =
                  needsInodes && !record.hasInode()
                      ? IndexEntry.NO_FINGERPRINT
                      : record.getFingerprint();
              levels
                  .getLast()
                  .addFile(
                      record.getPathBytes(),
                      record.getNameStart(),
                      record.getPathLength(),
                      fingerprint);
              if (record.isSubmodule()) {
                submitSubmodule(record.decodeEntry().path(), pipeline, access);
              }
            }

            @Override
            public void leaveDirectory(RepositoryPath path) {
              submitDirectory(path, levels.removeLast(), pipeline, access);
            }
          });
      submitDirectory(RepositoryPath.ROOT, levels.removeLast(), pipeline, access);
      pipeline.flush();
    }
  }

  private void submitDirectory(
      RepositoryPath path,
      ExpectedChildren children,
      FilePipeline pipeline,
      @Nullable DirectoryAccess access) {
    WorkspaceException.checkNotInterrupted();
    pipeline.compareDirectory(
        path,
        children,
        access,
        outcome -> {
          switch (outcome) {
            case EQUAL -> {}
            case EQUAL_FILES -> addListing(path);
            case DIFFERENT -> addDirectory(path);
            case NOT_COMPARED -> {
              // A file or a symlink may have its name, which only the parent's listing shows.
              addDirectory(path);
              addListing(path.isRoot() ? path : path.getParent());
            }
          }
        });
  }

  /** A submodule is an entry of its parent, and also a directory that should be empty. */
  private void submitSubmodule(
      RepositoryPath path, FilePipeline pipeline, @Nullable DirectoryAccess access) {
    pipeline.compareDirectory(
        path,
        new ExpectedChildren(IndexEntry.getFingerprintSeed()),
        access,
        outcome -> {
          if (outcome != ExpectedChildren.Outcome.EQUAL) {
            addDirectory(path);
            addDirectory(path.getParent());
          }
        });
  }

  private void addDirectory(RepositoryPath path) {
    dirtyFileLists.set(getBitIndex(path));
    addListing(path);
  }

  private void addListing(RepositoryPath path) {
    dirtyListings.set(getBitIndex(path));
    addTree(path);
  }

  /** Makes {@link #mayDifferWithin} true for {@code path} and the directories above it. */
  public void addTree(RepositoryPath path) {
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

  /** Returns false only if {@code directory} also has no other children than the index lists. */
  public boolean mayHaveChangedChild(RepositoryPath directory) {
    return dirtyListings.get(getBitIndex(directory));
  }

  private int getBitIndex(RepositoryPath path) {
    return (int) Math.unsignedMultiplyHigh(path.hashCode() * 0x9e3779b97f4a7c15L, bitCount);
  }
}
