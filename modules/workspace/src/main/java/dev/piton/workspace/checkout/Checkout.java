package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a directory hold exactly the selected paths of one changeset. */
public final class Checkout {
  /** Each retry means that another checkout of the same target completed. */
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final Download.Progress progress;

  private @Nullable Base stagedBase;

  private Checkout(
      Repository repository,
      CheckoutRequest request,
      Download download,
      Download.Progress progress) {
    this.repository = repository;
    this.request = request;
    this.download = download;
    this.progress = progress;
  }

  public static Base checkOut(Repository repository, CheckoutRequest request) {
    return checkOut(repository, request, (_, _, _) -> {}, SystemCalls.getNative());
  }

  /**
   * On a failure the directory holds its old files, or an in-place update that the next command
   * finishes.
   */
  public static Base checkOut(
      Repository repository,
      CheckoutRequest request,
      Download.Progress progress,
      SystemCalls calls) {
    try (Download download = new Download(repository, request.revision(), request.paths())) {
      return new Checkout(repository, request, download, progress).checkOutTarget(calls);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Base checkOutTarget(SystemCalls calls) throws IOException {
    Path target = request.directory();
    // The caller may name the target through a symlink, or as "." or "..".
    if (target.toFile().exists()) {
      target = target.toRealPath();
    }
    Path parentPath = target.getParent();
    if (parentPath == null) {
      throw new WorkspaceException("directory=/ cannot be a workspace");
    }
    String name = requireNonNull(target.getFileName()).toString();
    try (Directory parent = Directory.findPath(calls, parentPath)) {
      if (parent != null) {
        return checkOutChild(parent, name, target);
      }
    }
    // Creating the parents is a change too, so the paths are checked first.
    download.checkPathsExist();
    Files.createDirectories(parentPath);
    try (Directory parent = requireNonNull(Directory.findPath(calls, parentPath))) {
      return checkOutChild(parent, name, target);
    }
  }

  private Base checkOutChild(Directory parent, String name, Path target) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      FileStatus status = parent.findStatus(name);
      if (status == null) {
        try (StagingArea staging = StagingArea.create(parent)) {
          Base base = stageFiles(staging.getDirectory());
          if (staging.publishAs(name)) {
            return base;
          }
        }
      } else if (!status.isDirectory()) {
        throw new WorkspaceException(target + " exists and is not a directory");
      }
      try (LockedWorkspace workspace = LockedWorkspace.lockChild(parent, name)) {
        if (workspace != null) {
          workspace.setWorkingDirectory(target, request.workingDirectory());
          workspace.setSaveListener(progress::reportSavedFile);
          return replaceExisting(parent, name, workspace);
        }
      }
    }
    throw new WorkspaceException(target + " is repeatedly created and removed by another process");
  }

  private Base replaceExisting(Directory parent, String name, LockedWorkspace workspace) {
    boolean isWorkspace = workspace.isWorkspace();
    boolean discardsAll = request.discardsLocalData() && isWorkspace;
    WorkspaceState state;
    List<IndexEntry> entries;
    try {
      state = workspace.recoverState();
      entries = state == null ? List.of() : workspace.readIndex(state, () -> repository);
    } catch (WorkspaceException | PitonException e) {
      if (!discardsAll || (e instanceof PitonException error && error.getCode().isTransient())) {
        throw e;
      }
      // The state is damaged, or its base is unknown to the server.
      return replaceWhole(parent, name, workspace, true);
    }
    if (state != null) {
      return new WorkspaceReuse(repository, request, download, progress, workspace, state, entries)
          .replaceFiles(parent, name);
    }
    try {
      return replaceWhole(parent, name, workspace, isWorkspace);
    } catch (RuntimeException e) {
      if (!isWorkspace) {
        workspace.getRoot().removeEmptyDirectory(Layout.METADATA);
      }
      throw e;
    }
  }

  /** Fills a directory that has no usable state. It must be empty, or a workspace to clean. */
  private Base replaceWhole(
      Directory parent, String name, LockedWorkspace workspace, boolean isWorkspace) {
    boolean discardsAll = request.discardsLocalData() && isWorkspace;
    Consumer<Directory> stageChecked =
        staging -> {
          stagedBase = stageFiles(staging);
          checkEmptyUnless(discardsAll, workspace, isWorkspace);
        };
    checkEmptyUnless(discardsAll, workspace, isWorkspace);
    boolean isExchanged =
        StagingArea.tryReplace(
            parent,
            name,
            workspace,
            stageChecked,
            published -> DisplacedTree.removeUntracked(published, discardsAll));
    if (!isExchanged) {
      try (Transaction transaction = new Transaction(workspace)) {
        stageChecked.accept(transaction.getStaging());
        if (discardsAll) {
          transaction.commitDiscardingAll();
        } else {
          transaction.commit(false, _ -> {});
        }
      }
    }
    return requireNonNull(stagedBase);
  }

  private static void checkEmptyUnless(
      boolean discardsAll, LockedWorkspace workspace, boolean isWorkspace) {
    Directory root = workspace.getRoot();
    if (!discardsAll
        && (workspace.hasSavedFiles()
            || !root.listNames().stream().allMatch(name -> Layout.isReserved(root, name)))) {
      throw new WorkspaceException(
          root.describeChild("")
              + (isWorkspace
                  ? " has files but no complete checkout; --clean discards them"
                  : " is neither empty nor a workspace"));
    }
  }

  private Base stageFiles(Directory staging) {
    try (StagingSink sink = new StagingSink(staging)) {
      Base base = download.fetchFiles(sink, progress);
      sink.writeCheckedOutState(base, download.getPaths());
      WorkspaceException.checkNotInterrupted();
      return base;
    }
  }
}
