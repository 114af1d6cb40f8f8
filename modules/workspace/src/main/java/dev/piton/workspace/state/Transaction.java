package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Directory.RenameMode;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.files.SystemCallException;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
 *
 * <p>A transaction that replaces one path atomically has the phase {@code exchanging} instead of
 * those two, and ends as a {@link DisplacedTree}. It is discarded if interrupted before the swap.
 */
public final class Transaction implements AutoCloseable {
  static final String STAGING = "staging";
  static final String REMOVING = "removing";
  static final String INSTALLING = "installing";
  static final String EXCHANGING = "exchanging";
  static final String OUTGOING = "outgoing";
  static final String SUPERSEDED = "superseded";
  static final String DISCARD_ALL = "discard-all";
  static final String MERGED = "merged";
  private static final long OUTGOING_GENERATION = 1;

  private final LockedWorkspace workspace;
  private final Directory staging;
  private boolean isDurable;

  public Transaction(LockedWorkspace workspace) {
    this.workspace = workspace;
    workspace.getMetadata().removeTree(STAGING);
    workspace.getRoot().setCleanup(Layout.METADATA, STAGING);
    try {
      Directory root = workspace.getRoot();
      InheritedAccess.createDirectory(
          workspace,
          root,
          RepositoryPath.ROOT,
          root.readAccess(),
          workspace.getMetadata(),
          STAGING);
      staging = workspace.getMetadata().openDirectory(STAGING);
    } catch (RuntimeException e) {
      workspace.getMetadata().discardEmptyDirectory(STAGING);
      throw e;
    }
  }

  /** Receives the incoming files, and a metadata directory with the next state and index. */
  public Directory getStaging() {
    return staging;
  }

  /** Precedes the staging of {@code paths}, so that they get {@link InheritedAccess}. */
  public void prepareParents(Stream<RepositoryPath> paths) {
    InheritedAccess.createParents(workspace, staging, paths);
  }

  /** Names the staged files that are the only copy of a local edit, whose renames are synced. */
  public void recordMergedPaths(Collection<RepositoryPath> paths) {
    if (!paths.isEmpty()) {
      try (Directory intent = staging.openDirectory(Layout.METADATA)) {
        Directories.replaceFile(
            intent,
            MERGED,
            new Encoder()
                .writeList(List.copyOf(paths), (path, output) -> output.writePath(path))
                .toByteArray());
      }
    }
  }

  /**
   * Applies the transaction. {@code outgoing} lists, in order, the files to remove. With {@code
   * isDurable} the intent survives a power failure, which only a workspace with local edits needs.
   */
  public void commit(boolean isDurable, Consumer<IndexWriter> outgoing) {
    this.isDurable = isDurable;
    prepareIntent(false, outgoing);
    applyIntent();
  }

  /**
   * The first half of {@link #commit}. A kill still discards the transaction, since the next
   * command would apply it in place, without the substitute that may be linked now. With {@code
   * isChecked}, the caller has seen that the user owns every directory that changes, and that no
   * path is a mount point.
   */
  public void prepareIntent(boolean isChecked, Consumer<IndexWriter> outgoing) {
    writeIntent(outgoing);
    if (!isChecked) {
      OutgoingFiles.checkRemovable(workspace, staging);
      IncomingFiles.checkInstallable(staging, workspace.getRoot());
    }
    beginCommit();
  }

  /** An interrupt, which may end the hashing of an outgoing file, takes effect afterwards. */
  public void applyIntent() {
    enterPhase(REMOVING);
    try {
      finishPhases(workspace, false);
    } catch (RuntimeException e) {
      if (!Thread.interrupted()) {
        throw e;
      }
      try {
        finishPhases(workspace, false);
      } finally {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Swaps {@code path} with the staged one, whose files {@code displaced} lists in order. Returns
   * false, having changed nothing, if the file system cannot.
   */
  public boolean tryCommitByExchange(RepositoryPath path, Consumer<IndexWriter> displaced) {
    SubtreeExchange exchange = SubtreeExchange.recordIntent(staging, path);
    writeIntent(displaced);
    beginCommit();
    enterPhase(EXCHANGING);
    try {
      exchange.swapPaths(staging, workspace.getRoot());
    } catch (SystemCallException e) {
      discardPhase(workspace.getMetadata(), EXCHANGING);
      if (e.isUnsupported()) {
        return false;
      }
      throw e;
    }
    finishExchange(workspace.getMetadata(), staging);
    return true;
  }

  private void writeIntent(Consumer<IndexWriter> outgoing) {
    try (Directory intent = staging.openDirectory(Layout.METADATA);
        IndexWriter writer = createOutgoing(intent)) {
      outgoing.accept(writer);
      writer.finishIndex();
      if (isDurable) {
        writer.sync();
        try (OpenFile state = intent.openFile(Layout.STATE)) {
          state.sync();
        }
        intent.sync();
        staging.sync();
      }
    }
  }

  private void beginCommit() {
    WorkspaceException.checkNotInterrupted();
    workspace.getRoot().beginCommit();
  }

  private void enterPhase(String phase) {
    workspace
        .getMetadata()
        .renameChild(STAGING, workspace.getMetadata(), phase, RenameMode.REPLACE);
    if (isDurable) {
      workspace.getMetadata().sync();
    }
  }

  static IndexWriter createOutgoing(Directory intent) {
    return new IndexWriter(intent, OUTGOING, OUTGOING_GENERATION).omitInodes();
  }

  static IndexReader openOutgoing(Directory intent) {
    return new IndexReader(intent, OUTGOING, OUTGOING_GENERATION);
  }

  /** Applies the transaction, removing whatever the workspace holds. */
  public void commitDiscardingAll() {
    try (Directory intent = staging.openDirectory(Layout.METADATA)) {
      intent.createFile(DISCARD_ALL, false).close();
    }
    discardInterrupted(workspace);
    commit(false, _ -> {});
  }

  /** Supersedes an interrupted transaction, even if it is too damaged to finish. */
  public static void discardInterrupted(LockedWorkspace workspace) {
    workspace.getMetadata().removeFile(DiscardedFiles.FILE_NAME);
    for (String phase : List.of(REMOVING, INSTALLING, EXCHANGING, DisplacedTree.NAME)) {
      if (workspace.getMetadata().findStatus(phase) != null) {
        discardPhase(workspace.getMetadata(), phase);
      }
    }
  }

  /** Renames first, so that no phase is ever found half removed. */
  static void discardPhase(Directory metadata, String phase) {
    metadata.removeTree(SUPERSEDED);
    metadata.renameChild(phase, metadata, SUPERSEDED, RenameMode.REPLACE);
    metadata.removeTree(SUPERSEDED);
  }

  static void finishInterrupted(LockedWorkspace workspace) {
    Directory metadata = workspace.getMetadata();
    List<String> names = metadata.listNames();
    if (names.contains(WriteAccess.FILE_NAME)) {
      WriteAccess.restoreInterrupted(workspace);
    }
    try {
      if (names.contains(REMOVING) || names.contains(INSTALLING)) {
        finishPhases(workspace, true);
      }
      if (names.contains(EXCHANGING)) {
        try (Directory staged = metadata.openDirectory(EXCHANGING)) {
          if (SubtreeExchange.isDone(staged, workspace.getExecutableBit())) {
            finishExchange(metadata, staged);
          } else {
            discardPhase(metadata, EXCHANGING);
          }
        }
      }
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(names.contains(EXCHANGING) ? EXCHANGING : REMOVING, e);
    }
    if (names.contains(EXCHANGING) || names.contains(DiscardedFiles.FILE_NAME)) {
      DiscardedFiles.removeFiles(workspace, metadata, true);
    }
    if (names.contains(EXCHANGING) || names.contains(DisplacedTree.NAME)) {
      DisplacedTree.removeFiles(workspace);
    }
  }

  private static void finishExchange(Directory metadata, Directory staged) {
    installState(metadata, staged);
    metadata.renameChild(EXCHANGING, metadata, DisplacedTree.NAME, RenameMode.REPLACE);
  }

  private static void installState(Directory metadata, Directory staged) {
    try (Directory intent = staged.findDirectory(Layout.METADATA)) {
      if (intent != null) {
        List<String> names = intent.listNames();
        Stream.of(
                DiscardedFiles.FILE_NAME,
                PathMarks.EXPOSED.fileName,
                Layout.CHECKED_OUT_DRAFT,
                Layout.INDEX,
                Layout.STATE)
            .filter(names::contains)
            .forEach(name -> intent.renameChild(name, metadata, name, RenameMode.REPLACE));
      }
    }
  }

  private static void finishPhases(LockedWorkspace workspace, boolean isRecovery) {
    Directory metadata = workspace.getMetadata();
    try (Directory incoming = metadata.findDirectory(REMOVING)) {
      if (incoming != null) {
        metadata.removeFile(Layout.STATE);
        OutgoingFiles.removeFiles(workspace, incoming, isRecovery);
        metadata.renameChild(REMOVING, metadata, INSTALLING, RenameMode.REPLACE);
      }
    }
    try (Directory incoming = metadata.findDirectory(INSTALLING)) {
      if (incoming != null) {
        IncomingFiles.installFiles(workspace, incoming);
        installState(metadata, incoming);
        metadata.removeTree(INSTALLING);
      }
    }
  }

  /** Discards a transaction that was not committed. */
  @Override
  public void close() {
    staging.close();
    workspace.getMetadata().removeTree(STAGING);
  }
}
