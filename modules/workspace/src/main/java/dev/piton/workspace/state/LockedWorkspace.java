package dev.piton.workspace.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.gitconfig.GitSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory that is, or will become, a workspace, locked against other commands. Not thread-safe.
 */
public final class LockedWorkspace implements AutoCloseable {
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(5);

  /** Covers a file system whose times have a resolution of two seconds. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(3);

  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofNanos(500_000);

  /** A path of one or two bytes becomes several objects. */
  static final long STATE_SIZE_FACTOR = 64;

  private final Directory root;
  private final ExecutableBit executableBit = new ExecutableBit(this::getMetadata);
  private @Nullable Directory metadata;

  /** The caller's working directory from the root, with a trailing slash; null if it is outside. */
  private @Nullable String workingPath;

  private @Nullable GitSettings gitSettings;
  private @Nullable MountedFiles mountedFiles;
  private Runnable saveListener = () -> {};
  private @Nullable SystemCallException removalFailure;

  LockedWorkspace(Directory root) {
    this.root = root;
  }

  /**
   * Locks the directory {@code name}, and returns null if there is none. The lock is on the
   * directory itself, so a staging directory is published already locked.
   */
  public static @Nullable LockedWorkspace lockChild(Directory parent, String name) {
    long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (true) {
      Directory directory = parent.findDirectory(name);
      if (directory == null) {
        return null;
      }
      boolean isLocked = false;
      try {
        isLocked = parent.tryLockChild(name, directory);
      } finally {
        if (!isLocked) {
          directory.close();
        }
      }
      if (isLocked) {
        return new LockedWorkspace(directory);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new WorkspaceException(
            "another command has held the lock on "
                + parent.describeChild(name)
                + " for "
                + LOCK_TIMEOUT.toSeconds()
                + " s");
      }
      LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
      WorkspaceException.checkNotInterrupted();
    }
  }

  /**
   * Returns the workspace that replaced this one. {@code newRoot} is locked, and closed with it.
   */
  public LockedWorkspace createSuccessor(Directory newRoot) {
    LockedWorkspace successor = new LockedWorkspace(newRoot);
    successor.saveListener = saveListener;
    return successor;
  }

  /** {@code listener} runs whenever a file is moved to {@link Layout#SAVED}. */
  public void setSaveListener(Runnable listener) {
    saveListener = listener;
  }

  public void setGitSettings(GitSettings settings) {
    gitSettings = settings;
  }

  /** Returns null in a checkout, whose result must be the same on a host, which lacks them. */
  public @Nullable GitSettings findGitSettings() {
    return gitSettings;
  }

  /** Both paths are real. No command removes the working directory unless a file needs its name. */
  public void setWorkingDirectory(Path rootPath, Path workingDirectory) {
    workingPath =
        workingDirectory.startsWith(rootPath) ? rootPath.relativize(workingDirectory) + "/" : null;
  }

  /** Returns whether the working directory is at or below {@code pathText}. */
  public boolean holdsWorkingDirectory(String pathText) {
    return workingPath != null && (pathText.isEmpty() || workingPath.startsWith(pathText + "/"));
  }

  /**
   * Removes the child {@code name} of {@code parentPath}, but only empties the working directory.
   */
  void removeTree(Directory parent, RepositoryPath parentPath, String name) {
    RepositoryPath path = findWorkingAncestor(parentPath, name);
    try (Directory directory = path == null ? null : parent.findDirectory(name)) {
      if (path == null || directory == null) {
        WriteAccess.runWritable(this, parent, parentPath, () -> parent.removeTree(name));
      } else {
        directory.listNames().forEach(child -> removeTree(directory, path, child));
      }
    }
  }

  /** Keeps the working directory. Returns false if another child {@code name} holds a file. */
  public boolean removeEmptyTree(Directory parent, RepositoryPath parentPath, String name) {
    return findWorkingAncestor(parentPath, name) != null
        || WriteAccess.callWritable(
            this, parent, parentPath, () -> WriteAccess.removeEmptyTree(parent, name));
  }

  /** Returns the path of the child {@code name} if it holds the working directory. */
  private @Nullable RepositoryPath findWorkingAncestor(RepositoryPath parentPath, String name) {
    RepositoryPath path = Layout.resolveIfLegal(parentPath, name);
    return path != null && holdsWorkingDirectory(path.toString()) ? path : null;
  }

  /** Moves {@code name}, which was a child of {@code parentPath}, to {@link Layout#SAVED}. */
  void saveFile(Directory parent, RepositoryPath parentPath, String name) {
    saveFile(parent, name, parentPath, name);
  }

  /** As above, for a file that is now {@code currentName} in {@code directory}. */
  void saveFile(Directory directory, String currentName, RepositoryPath parentPath, String name) {
    try (Directory saved = getMetadata().ensureDirectory(Layout.SAVED)) {
      saveListener.run();
      int number = saved.listNames().size() + 1;
      while (!saved.createDirectory(Integer.toString(number), 0777)) {
        number++;
      }
      try (Directory slot = saved.openDirectory(Integer.toString(number));
          DirectoryCursor cursor = new DirectoryCursor(slot)) {
        // The name may be one that a RepositoryPath cannot hold, so a placeholder stands for it.
        FileMoves.moveChild(
            directory, currentName, cursor.ensureParent(parentPath.resolve("_")), name);
      }
    }
  }

  /** Runs a removal whose failure must not stop a publication that has begun. */
  void tryRemoval(Runnable removal) {
    try {
      removal.run();
    } catch (SystemCallException e) {
      removalFailure = Objects.requireNonNullElse(removalFailure, e);
    }
  }

  /** Throws the first failure of {@link #tryRemoval} since the state was recovered. */
  public void checkRemovals() {
    if (removalFailure != null) {
      throw new WorkspaceException(
          "the files were checked out, but untracked ones remain: " + removalFailure.getMessage());
    }
  }

  public Directory getRoot() {
    return root;
  }

  public ExecutableBit getExecutableBit() {
    return executableBit;
  }

  public boolean hasMetadata() {
    if (metadata == null) {
      metadata = root.findDirectory(Layout.METADATA);
      if (metadata != null) {
        attachSyncView(metadata);
      }
    }
    return metadata != null;
  }

  /** Returns whether the metadata directory is a workspace's, and not merely named like one. */
  public boolean isWorkspace() {
    return hasMetadata()
        && Stream.of(
                Layout.STATE,
                Layout.INDEX,
                Transaction.STAGING,
                Transaction.EXCHANGING,
                Transaction.REMOVING,
                Transaction.INSTALLING)
            .anyMatch(name -> getMetadata().findStatus(name) != null);
  }

  public boolean isMount() {
    return hasMetadata() && getMetadata().findStatus(Layout.MOUNT) != null;
  }

  /** Creates the metadata directory if it is absent. */
  public Directory getMetadata() {
    if (metadata == null) {
      metadata = root.ensureDirectory(Layout.METADATA);
      attachSyncView(metadata);
    }
    return metadata;
  }

  private static void attachSyncView(Directory metadata) {
    FileStatus status = metadata.canSync() ? metadata.findStatus(Layout.MOUNT) : null;
    // In a copy of a mount, it is an ordinary directory.
    if (status != null && status.isMountRoot()) {
      metadata.setSyncView(metadata.openDirectory(Layout.MOUNT));
    }
  }

  /** Finishes an interrupted in-place update first. Returns null if no checkout ever completed. */
  public @Nullable WorkspaceState recoverState() {
    if (!hasMetadata()) {
      return null;
    }
    Transaction.finishInterrupted(this);
    removalFailure = null;
    byte[] bytes = Directories.findContent(getMetadata(), Layout.STATE);
    MemoryCharge.addBytes(bytes == null ? 0 : STATE_SIZE_FACTOR * bytes.length);
    try {
      return bytes == null ? null : WorkspaceState.decode(bytes);
    } catch (CorruptDataException e) {
      throw createDamageError(Layout.STATE, e);
    }
  }

  WorkspaceException createDamageError(String name, CorruptDataException cause) {
    return new WorkspaceException(
        getMetadata().describeChild(name)
            + " is damaged ("
            + cause.getMessage()
            + "); copy any edits elsewhere and run piton checkout --clean");
  }

  public void writeState(WorkspaceState state) {
    Directories.replaceFile(getMetadata(), Layout.STATE, state.encode());
  }

  public boolean hasSavedFiles() {
    try (Directory saved = hasMetadata() ? getMetadata().findDirectory(Layout.SAVED) : null) {
      return saved != null && !saved.listNames().isEmpty();
    }
  }

  /** Opens the index. It is only a cache, so a lost or damaged one is listed again. */
  public IndexReader openIndex(WorkspaceState state, Supplier<Repository> repository) {
    boolean isIntact = IndexReader.isIntact(getMetadata(), Layout.INDEX, state.generation());
    if (isMount()) {
      refreshMountIndex(state, repository, isIntact);
    } else if (!isIntact) {
      Want.Walk walk =
          new Want.Walk(
              state.base().changeset(), PathSelection.of(state.paths()), Want.Depth.TREES);
      replaceIndex(
          state,
          writer ->
              Walker.visitWalk(
                  repository.get(),
                  walk,
                  new Walker.Visitor() {
                    @Override
                    public void visitEntry(RepositoryPath path, TreeValue value) {
                      if (!(value instanceof TreeValue.Directory)) {
                        writer.appendEntry(new IndexEntry(path, FileVersion.of(value)));
                      }
                    }
                  }));
    }
    return new IndexReader(getMetadata(), Layout.INDEX, state.generation());
  }

  private void refreshMountIndex(
      WorkspaceState state, Supplier<Repository> repository, boolean isIntact) {
    List<IndexEntry> earlierEntries = new ArrayList<>();
    if (isIntact) {
      try (IndexReader index = new IndexReader(getMetadata(), Layout.INDEX, state.generation())) {
        index.iterateEntries().forEachRemaining(earlierEntries::add);
      }
    }
    if (mountedFiles == null) {
      mountedFiles = new MountedFiles(root, repository);
    }
    List<IndexEntry> entries =
        mountedFiles.listIndexEntries(state.base().changeset(), earlierEntries);
    if (!isIntact || !entries.equals(earlierEntries)) {
      replaceIndex(state, writer -> entries.forEach(writer::appendEntry));
    }
  }

  /** Compares the files with the index, which {@link #openIndex} has checked. */
  public DirtyDirectories findDirtyDirectories(
      WorkspaceState state, @Nullable DirectoryAccess access) {
    DirtyDirectories dirty =
        DirtyDirectories.createEmpty(getMetadata().getChildStatus(Layout.INDEX).sizeBytes())
            .requireInodes();
    try (IndexReader index = reopenIndex(state)) {
      dirty.compareTree(root, index, access);
    }
    return dirty;
  }

  /** Opens the index, which {@link #openIndex} has checked. */
  public IndexReader reopenIndex(WorkspaceState state) {
    return new IndexReader(getMetadata(), Layout.INDEX, state.generation());
  }

  /** Returns whether the base is a draft that was made here, rather than only checked out. */
  public boolean hasOwnDraft(WorkspaceState state) {
    return state.base().isDraft()
        && !Arrays.equals(
            Directories.findContent(getMetadata(), Layout.CHECKED_OUT_DRAFT),
            state.base().changeset().toString().getBytes(UTF_8));
  }

  public void replaceIndex(WorkspaceState state, Consumer<IndexWriter> entries) {
    String temporaryName = Layout.INDEX + ".tmp";
    getMetadata().removeFile(temporaryName);
    try (IndexWriter writer = new IndexWriter(getMetadata(), temporaryName, state.generation())) {
      entries.accept(writer);
      writer.finishIndex();
    }
    getMetadata()
        .renameChild(temporaryName, getMetadata(), Layout.INDEX, Directory.RenameMode.REPLACE);
  }

  /** Returns a time of the file system's clock that no later modification precedes. */
  public long readClockNanos() {
    String name = "clock";
    getMetadata().removeFile(name);
    getMetadata().createFile(name, false).close();
    return requireNonNull(getMetadata().findStatus(name)).changedNanos();
  }

  /**
   * Returns a time of that clock which is after {@code earlierNanos}, unless it stands still for
   * longer than any file system's resolution.
   */
  public long awaitClockAfter(long earlierNanos) {
    Deadline deadline = Deadline.after(MAX_CLOCK_WAIT);
    long clockNanos;
    while ((clockNanos = readClockNanos()) == earlierNanos && !deadline.isExpired()) {
      LockSupport.parkNanos(CLOCK_POLL_INTERVAL.toNanos());
    }
    return clockNanos;
  }

  @Override
  public void close() {
    if (metadata != null) {
      metadata.close();
    }
    root.close();
  }
}
