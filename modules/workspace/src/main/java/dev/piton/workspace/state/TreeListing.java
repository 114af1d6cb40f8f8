package dev.piton.workspace.state;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What is on disk in the directories that hold a list of tracked files. Each batch of files takes
 * two passes of a {@link FilePipeline}, so no request waits for another. Memory depends only on the
 * untracked files and on the directories along one path. Not thread-safe.
 */
public final class TreeListing {
  /** A child of a tracked directory that is not tracked, or not as the same kind of file. */
  public record Untracked(RepositoryPath parent, String name, FileStatus status) {
    /** Returns the path as text, since a tree may be unable to hold the name. */
    public String getPathText() {
      return parent.isRoot() ? name : parent + "/" + name;
    }
  }

  /** A tracked file or submodule. */
  public static final class Tracked {
    private final IndexEntry entry;
    private @Nullable FileStatus status;
    private boolean isUnchanged;
    private RepositoryPath existingParent = RepositoryPath.ROOT;

    private Tracked(IndexEntry entry) {
      this.entry = entry;
    }

    public IndexEntry getEntry() {
      return entry;
    }

    /** Returns null if the file is absent, or something untracked is in its place. */
    public @Nullable FileStatus getStatus() {
      return status;
    }

    /** Returns the deepest directory above the file that exists. */
    public RepositoryPath getExistingParent() {
      return existingParent;
    }

    public boolean isUnchanged() {
      return isUnchanged;
    }
  }

  /** A directory above the current entry, with its children that no entry has matched yet. */
  private record Level(
      RepositoryPath path, RepositoryPath existingPath, Map<String, FileStatus> children) {}

  /** The status of a run of entries, which a comparison has already found unchanged. */
  private static final FileStatus UNREAD_DIRECTORY =
      new FileStatus(0040000, 0, 0, 0, 0, 0, 0, 0, 0, false, false);

  private final Directory root;

  /** Null if no file is compared with its entry. */
  private final @Nullable ExecutableBit executableBit;

  private final Predicate<RepositoryPath> isListed;

  /** The current batch's children of the directories that are not listed. */
  private final Map<RepositoryPath, FileStatus> singleStatuses = new HashMap<>();

  private final List<Untracked> untrackedFiles = new ArrayList<>();
  private final Set<RepositoryPath> nonEmptySubmodules = new HashSet<>();
  private final Deque<Level> levels = new ArrayDeque<>();
  private RepositoryPath lastParent = RepositoryPath.ROOT;

  /** The heap size of {@link #levels} and {@link #untrackedFiles}. */
  private long retainedBytes;

  private long peakBytes;

  private TreeListing(
      Directory root, @Nullable ExecutableBit executableBit, Predicate<RepositoryPath> isListed) {
    this.isListed = isListed;
    this.root = root;
    this.executableBit = executableBit;
  }

  /**
   * Compares the disk below {@code root} with {@code entries}, which are in order. A file is not
   * read if it has its entry's fingerprint, and a {@link FileVersion#ofSubtree} is not entered.
   *
   * @param isListed rejects the directories that are known to have no untracked child, in which
   *     only the paths of {@code entries} are read
   * @param fileListener receives one element for each entry, in order
   * @param directoryListener receives, in order, the submodules and the directories above an entry
   *     that exist, but not the root
   */
  public static TreeListing scanFiles(
      Directory root,
      @Nullable ExecutableBit executableBit,
      Iterator<IndexEntry> entries,
      Predicate<RepositoryPath> isListed,
      Consumer<Tracked> fileListener,
      BiConsumer<RepositoryPath, FileStatus> directoryListener) {
    TreeListing listing = new TreeListing(root, executableBit, isListed);
    do {
      long earlierBytes = listing.retainedBytes;
      Map<RepositoryPath, FileStatus> directories = new LinkedHashMap<>();
      List<Tracked> files = listing.scanBatch(entries, directories);
      MemoryCharge.addBytes(listing.retainedBytes - earlierBytes);
      WorkspaceException.checkNotInterrupted();
      directories.forEach(directoryListener);
      files.forEach(fileListener);
    } while (entries.hasNext());
    while (!listing.levels.isEmpty()) {
      listing.leaveDirectory();
    }
    return listing;
  }

  /** As above, but reads no file, so {@link Tracked#isUnchanged} is false. */
  public static TreeListing scanStatuses(
      Directory root,
      Iterator<IndexEntry> entries,
      Predicate<RepositoryPath> isListed,
      Consumer<Tracked> listener) {
    return scanFiles(root, null, entries, isListed, listener, (_, _) -> {});
  }

  /** As {@link #scanFiles}, for a caller that needs only the tracked files. */
  public static void visitFiles(
      Directory root,
      ExecutableBit executableBit,
      Iterator<IndexEntry> entries,
      Consumer<Tracked> listener) {
    try (var _ = MemoryCharge.openScope()) {
      scanFiles(root, executableBit, entries, _ -> true, listener, (_, _) -> {});
    }
  }

  private List<Tracked> scanBatch(
      Iterator<IndexEntry> entries, Map<RepositoryPath, FileStatus> directories) {
    List<Tracked> files = new ArrayList<>();
    List<RepositoryPath> listedPaths = new ArrayList<>();
    if (levels.isEmpty()) {
      listedPaths.add(RepositoryPath.ROOT);
    }
    try (var _ = MemoryCharge.openScope();
        FilePipeline pipeline = root.openPipeline()) {
      long batchBytes = readBatch(entries, files, listedPaths);
      Map<RepositoryPath, Map<String, FileStatus>> listings = new HashMap<>();
      singleStatuses.clear();
      for (RepositoryPath path : listedPaths) {
        if (path.isRoot() || isListed.test(path)) {
          pipeline.listDirectory(path, children -> listings.put(path, children));
        }
        readIfUnlisted(path, pipeline);
      }
      files.stream()
          .filter(file -> !file.entry.version().isSubtree())
          .forEach(file -> readIfUnlisted(file.entry.path(), pipeline));
      pipeline.flush();
      listings
          .values()
          .forEach(children ->
              children
                  .keySet()
                  .forEach(name -> retainedBytes += MemoryCharge.estimateNameBytes(name)));
      peakBytes = Math.max(peakBytes, batchBytes + retainedBytes);
      if (levels.isEmpty()) {
        levels.add(
            new Level(
                RepositoryPath.ROOT,
                RepositoryPath.ROOT,
                listings.getOrDefault(RepositoryPath.ROOT, Map.of())));
      }
      for (Tracked file : files) {
        matchFile(file, listings, directories);
        verifyContent(file, pipeline);
      }
      pipeline.flush();
    }
    if (executableBit != null) {
      verifySubstitutes(files);
    }
    return files;
  }

  private boolean isInListedDirectory(RepositoryPath path) {
    return path.isRoot() || path.getParent().isRoot() || isListed.test(path.getParent());
  }

  private void readIfUnlisted(RepositoryPath path, FilePipeline pipeline) {
    if (!isInListedDirectory(path)) {
      pipeline.readStatus(path, status -> singleStatuses.put(path, status));
    }
  }

  /** Collects the next files and the directories that they enter, and returns their heap size. */
  private long readBatch(
      Iterator<IndexEntry> entries, List<Tracked> files, List<RepositoryPath> listedPaths) {
    long batchBytes = 0;
    while (batchBytes < EntrySpool.MAX_BATCH_BYTES && entries.hasNext()) {
      IndexEntry entry = entries.next();
      files.add(new Tracked(entry));
      long entryBytes = MemoryCharge.estimateFileBytes(entry.path());
      RepositoryPath parent = entry.path().getParent();
      int outermostIndex = listedPaths.size();
      for (RepositoryPath path = parent; !lastParent.isWithin(path); path = path.getParent()) {
        listedPaths.add(outermostIndex, path);
        entryBytes += MemoryCharge.estimateFileBytes(path);
      }
      lastParent = parent;
      if (entry.version().mode() == FileMode.SUBMODULE && !entry.version().isSubtree()) {
        listedPaths.add(entry.path());
      }
      MemoryCharge.addBytes(entryBytes);
      batchBytes += entryBytes;
    }
    return batchBytes;
  }

  private void matchFile(
      Tracked file,
      Map<RepositoryPath, Map<String, FileStatus>> listings,
      Map<RepositoryPath, FileStatus> directories) {
    RepositoryPath path = file.entry.path();
    while (!path.isBelow(levels.getLast().path())) {
      leaveDirectory();
    }
    while (!path.isChildOf(levels.getLast().path())) {
      RepositoryPath ancestor = levels.getLast().path();
      enterDirectory(ancestor.resolve(path.getComponentBelow(ancestor)), listings, directories);
    }
    file.existingParent = levels.getLast().existingPath();
    if (file.entry.version().isSubtree()) {
      file.status = isInListedDirectory(path) ? matchChild(path, true) : UNREAD_DIRECTORY;
    } else if (file.entry.version().mode() == FileMode.SUBMODULE) {
      enterDirectory(path, listings, directories);
      file.status = directories.get(path);
      if (!levels.getLast().children().isEmpty()) {
        nonEmptySubmodules.add(path);
      }
    } else {
      file.status = matchChild(path, false);
    }
  }

  private void enterDirectory(
      RepositoryPath path,
      Map<RepositoryPath, Map<String, FileStatus>> listings,
      Map<RepositoryPath, FileStatus> directories) {
    FileStatus status = matchChild(path, true);
    if (status != null) {
      directories.put(path, status);
    }
    levels.add(
        new Level(
            path,
            status == null ? levels.getLast().existingPath() : path,
            listings.getOrDefault(path, Map.of())));
  }

  private void leaveDirectory() {
    Level level = levels.removeLast();
    level
        .children()
        .forEach((name, status) -> untrackedFiles.add(new Untracked(level.path(), name, status)));
  }

  /** Returns null unless the current directory has {@code path} as that kind of file. */
  private @Nullable FileStatus matchChild(RepositoryPath path, boolean isDirectory) {
    Map<String, FileStatus> children = levels.getLast().children();
    String name = path.getName();
    FileStatus status = children.isEmpty() ? singleStatuses.get(path) : children.get(name);
    if (status == null || status.getFileMode() == null || status.isDirectory() != isDirectory) {
      return null;
    }
    if (!children.isEmpty()) {
      retainedBytes -= MemoryCharge.estimateNameBytes(name);
      children.remove(name);
    }
    return status;
  }

  private void verifySubstitutes(List<Tracked> files) {
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (Tracked file : files) {
        FileStatus status = file.status;
        FileVersion version = file.entry.version();
        if (!file.isUnchanged && status != null && version.mayBeSubstitutedBy(status)) {
          RepositoryPath path = file.entry.path();
          Directory parent = cursor.findParent(path);
          file.isUnchanged =
              parent != null && version.isSubstitutedBy(parent, path.getName(), status);
        }
      }
    }
  }

  private void verifyContent(Tracked file, FilePipeline pipeline) {
    FileStatus status = file.status;
    IndexEntry entry = file.entry;
    if (status == null || executableBit == null) {
      return;
    }
    if (status.isDirectory() || entry.matchesStatus(status)) {
      file.isUnchanged = true;
    } else if (entry.hasModeAndSizeOf(status, executableBit)) {
      pipeline.hashFile(
          entry.path(),
          status,
          digest -> file.isUnchanged = digest.equals(entry.version().blob().digest()));
    }
  }

  /** Includes the names that {@link Layout#isReserved} reserves. */
  public List<Untracked> getUntrackedFiles() {
    return untrackedFiles;
  }

  /** {@code parent} is that of an untracked file. */
  public boolean isSubmodule(RepositoryPath parent) {
    return nonEmptySubmodules.contains(parent);
  }

  /** Returns the most memory that the scan held. */
  public long getPeakBytes() {
    return peakBytes;
  }
}
