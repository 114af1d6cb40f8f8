package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import java.util.List;
import java.util.function.Consumer;

/**
 * Changes a workspace in place. Everything is staged in one directory under {@code .piton}, whose
 * name is the phase:
 *
 * <ol>
 *   <li>{@code staging}: nothing has changed, and an interrupted transaction is discarded.
 *   <li>{@code removing}: the intent is recorded. The state is removed, then every outgoing file.
 *   <li>{@code installing}: the incoming files are moved in, and the state last.
 * </ol>
 *
 * <p>The last two phases are idempotent and need no server. No incoming file is visible while an
 * outgoing one is. A file that is not as the intent expects is moved to {@link Layout#SAVED}.
 */
public final class Transaction implements AutoCloseable {
  static final String STAGING = "staging";
  static final String REMOVING = "removing";
  static final String INSTALLING = "installing";
  private static final String SUPERSEDED = "superseded";
  private static final String OUTGOING = "outgoing";
  private static final String DISCARD_ALL = "discard-all";
  private static final long OUTGOING_GENERATION = 1;

  private final LockedWorkspace workspace;
  private final Directory staging;

  public Transaction(LockedWorkspace workspace) {
    this.workspace = workspace;
    Directories.removeTree(workspace.getMetadata(), STAGING);
    staging = workspace.getMetadata().ensureDirectory(STAGING);
  }

  /** Receives the incoming files, and a metadata directory with the next state and index. */
  public Directory getStaging() {
    return staging;
  }

  /**
   * Applies the transaction. {@code outgoing} lists, in order, the files to remove. With {@code
   * isDurable} the intent survives a power failure, which only a workspace with local edits needs.
   */
  public void commit(boolean isDurable, Consumer<IndexWriter> outgoing) {
    try (Directory intent = staging.openDirectory(Layout.METADATA);
        IndexWriter writer = new IndexWriter(intent, OUTGOING, OUTGOING_GENERATION);
        OpenFile state = intent.openFile(Layout.STATE)) {
      outgoing.accept(writer);
      writer.finishIndex();
      if (isDurable) {
        writer.sync();
        state.sync();
        intent.sync();
        staging.sync();
      }
    }
    WorkspaceException.checkNotInterrupted();
    workspace
        .getMetadata()
        .renameChild(STAGING, workspace.getMetadata(), REMOVING, RenameMode.REPLACE);
    if (isDurable) {
      workspace.getMetadata().sync();
    }
    finishPhases(workspace, false);
  }

  /** Applies the transaction, removing whatever the workspace holds. */
  public void commitDiscardingAll() {
    try (Directory intent = staging.openDirectory(Layout.METADATA)) {
      intent.createFile(DISCARD_ALL, false, true).close();
    }
    // An interrupted transaction is superseded, even if it is too damaged to finish.
    for (String phase : List.of(REMOVING, INSTALLING)) {
      if (workspace.getMetadata().findStatus(phase) != null) {
        Directories.removeTree(workspace.getMetadata(), SUPERSEDED);
        workspace
            .getMetadata()
            .renameChild(phase, workspace.getMetadata(), SUPERSEDED, RenameMode.REPLACE);
      }
    }
    Directories.removeTree(workspace.getMetadata(), SUPERSEDED);
    commit(false, _ -> {});
  }

  static void finishInterrupted(LockedWorkspace workspace) {
    try {
      finishPhases(workspace, true);
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(REMOVING, e);
    }
  }

  private static void finishPhases(LockedWorkspace workspace, boolean isRecovery) {
    Directory metadata = workspace.getMetadata();
    try (Directory incoming = metadata.findDirectory(REMOVING)) {
      if (incoming != null) {
        metadata.removeFile(Layout.STATE);
        removeOutgoing(workspace, incoming, isRecovery);
        metadata.renameChild(REMOVING, metadata, INSTALLING, RenameMode.REPLACE);
      }
    }
    try (Directory incoming = metadata.findDirectory(INSTALLING)) {
      if (incoming != null) {
        installChildren(workspace, incoming, workspace.getRoot(), RepositoryPath.ROOT);
        try (Directory intent = incoming.findDirectory(Layout.METADATA)) {
          for (String name : List.of(Layout.INDEX, Layout.STATE)) {
            if (intent != null && intent.findStatus(name) != null) {
              intent.renameChild(name, metadata, name, RenameMode.REPLACE);
            }
          }
        }
        Directories.removeTree(metadata, INSTALLING);
      }
    }
  }

  private static void removeOutgoing(
      LockedWorkspace workspace, Directory incoming, boolean isRecovery) {
    Directory root = workspace.getRoot();
    try (Directory intent = incoming.openDirectory(Layout.METADATA);
        IndexReader outgoing = new IndexReader(intent, OUTGOING, OUTGOING_GENERATION);
        DirectoryCursor cursor = new DirectoryCursor(root);
        DirectoryCursor incomingCursor = new DirectoryCursor(incoming)) {
      if (intent.findStatus(DISCARD_ALL) != null) {
        removeAll(workspace, isRecovery);
      }
      for (IndexEntry entry; (entry = outgoing.readEntry()) != null; ) {
        Directory parent = cursor.findParent(entry.path());
        if (parent != null) {
          removeEntry(workspace, parent, entry);
        }
        // A directory that gets a new file keeps its inode: it may be a shell's working directory.
        IndexEntry next = outgoing.peekEntry();
        if ((next == null || !next.path().getParent().equals(entry.path().getParent()))
            && incomingCursor.findParent(entry.path()) == null) {
          cursor.removeEmptyParents(entry.path(), incomingCursor.getPath());
        }
      }
    }
  }

  /**
   * The request to discard covers the files of that moment, and not those written after a crash.
   */
  private static void removeAll(LockedWorkspace workspace, boolean isRecovery) {
    Directory root = workspace.getRoot();
    workspace.getMetadata().removeFile(Layout.FORCED);
    if (!isRecovery) {
      Directories.removeTree(workspace.getMetadata(), Layout.SAVED);
    }
    for (String name : root.listNames()) {
      if (Layout.isReserved(root, name)) {
        continue;
      }
      if (isRecovery) {
        saveFile(workspace, root, RepositoryPath.ROOT, name);
      } else {
        Directories.removeTree(root, name);
      }
    }
  }

  private static void removeEntry(LockedWorkspace workspace, Directory parent, IndexEntry entry) {
    String name = entry.path().getName();
    FileStatus status = parent.findStatus(name);
    if (status == null) {
      return;
    }
    if (status.isDirectory()) {
      parent.removeEmptyDirectory(name);
    } else if (entry.matchesFile(parent, status, workspace.getExecutableBit())) {
      parent.removeFile(name);
    } else {
      saveFile(workspace, parent, entry.path().getParent(), name);
    }
  }

  private static void installChildren(
      LockedWorkspace workspace, Directory source, Directory destination, RepositoryPath path) {
    for (String name : source.listNames()) {
      if (name.equals(Layout.METADATA)) {
        continue;
      }
      while (!source.renameChild(name, destination, name, RenameMode.NO_REPLACE)) {
        try (Directory sourceChild = source.findDirectory(name);
            Directory destinationChild = destination.findDirectory(name)) {
          if (sourceChild != null && destinationChild != null) {
            installChildren(workspace, sourceChild, destinationChild, path.resolve(name));
            break;
          }
          if (!Directories.removeEmptyTree(destination, name)) {
            saveFile(workspace, destination, path, name);
          }
        }
      }
    }
  }

  private static void saveFile(
      LockedWorkspace workspace, Directory parent, RepositoryPath parentPath, String name) {
    try (Directory saved = workspace.getMetadata().ensureDirectory(Layout.SAVED)) {
      int number = saved.listNames().size() + 1;
      while (!saved.createDirectory(Integer.toString(number), 0777)) {
        number++;
      }
      try (Directory slot = saved.openDirectory(Integer.toString(number));
          DirectoryCursor cursor = new DirectoryCursor(slot)) {
        // The name may be one that a RepositoryPath cannot hold, so a placeholder stands for it.
        parent.renameChild(
            name, cursor.ensureParent(parentPath.resolve("_")), name, RenameMode.REPLACE);
      }
    }
  }

  /** Discards a transaction that was not committed. */
  @Override
  public void close() {
    staging.close();
    Directories.removeTree(workspace.getMetadata(), STAGING);
  }
}
