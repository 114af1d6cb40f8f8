package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import java.time.Duration;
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

  private final Directory root;
  private final ExecutableBit executableBit = new ExecutableBit(this::getMetadata);
  private @Nullable Directory metadata;

  private LockedWorkspace(Directory root) {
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
        isLocked = Directories.tryLockChild(parent, name, directory);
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

  public Directory getRoot() {
    return root;
  }

  public ExecutableBit getExecutableBit() {
    return executableBit;
  }

  public boolean hasMetadata() {
    if (metadata == null) {
      metadata = root.findDirectory(Layout.METADATA);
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
                Transaction.REMOVING,
                Transaction.INSTALLING)
            .anyMatch(name -> getMetadata().findStatus(name) != null);
  }

  /** Creates the metadata directory if it is absent. */
  public Directory getMetadata() {
    if (metadata == null) {
      metadata = root.ensureDirectory(Layout.METADATA);
    }
    return metadata;
  }

  /** Finishes an interrupted in-place update first. Returns null if no checkout ever completed. */
  public @Nullable WorkspaceState recoverState() {
    if (!hasMetadata()) {
      return null;
    }
    Transaction.finishInterrupted(this);
    byte[] bytes = Directories.findContent(getMetadata(), Layout.STATE);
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
    if (!IndexReader.isIntact(getMetadata(), Layout.INDEX, state.generation())) {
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
    getMetadata().createFile(name, false, true).close();
    return requireNonNull(getMetadata().findStatus(name)).changedNanos();
  }

  @Override
  public void close() {
    if (metadata != null) {
      metadata.close();
    }
    root.close();
  }
}
