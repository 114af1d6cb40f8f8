package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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
    try {
      return checkOut(
          repository, request, progress, CheckoutTarget.ofLocal(request.directory(), calls));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * {@code target} is the request's directory. If a host's memory is in use, the checkout unwinds,
   * waits for it and starts again.
   */
  public static Base checkOut(
      Repository repository,
      CheckoutRequest request,
      Download.Progress progress,
      CheckoutTarget target) {
    return RequestContext.getCurrent()
        .computeWithMemory(() -> runAttempt(repository, request, progress, target));
  }

  private static Base runAttempt(
      Repository repository,
      CheckoutRequest request,
      Download.Progress progress,
      CheckoutTarget target) {
    // A relative path can lead there from a workspace that another checkout has moved for a while.
    if (target.getPath().toString().contains("/" + Layout.STAGING_PREFIX)
        || Layout.isDisplacedRoot(target.getPath())) {
      throw new WorkspaceException(
          "directory=" + target.getPath() + " is in the staging directory of another checkout");
    }
    try (var _ = MemoryCharge.openScope();
        Download download = new Download(repository, request.revision(), request.paths())) {
      Checkout checkout = new Checkout(repository, request, download, progress);
      try (Directory parent = target.findParent()) {
        if (parent != null) {
          return checkout.checkOutChild(parent, target);
        }
      }
      // Creating the parents is a change too, so the paths are checked first.
      download.checkPathsExist();
      try (Directory parent = target.createParent()) {
        return checkout.checkOutChild(parent, target);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Base checkOutChild(Directory parent, CheckoutTarget target) {
    Path path = target.getPath();
    String name = requireNonNull(path.getFileName()).toString();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      FileStatus status = attempt == 0 && target.wasAbsent() ? null : parent.findStatus(name);
      if (status == null) {
        target.reserveDownloadMemory();
        try (StagingArea staging = StagingArea.create(parent)) {
          Base base = stageFiles(staging.getDirectory());
          if (staging.publishAs(name)) {
            return base;
          }
        }
      } else if (!status.isDirectory()) {
        throw new WorkspaceException(path + " exists and is not a directory");
      }
      try (LockedWorkspace workspace = LockedWorkspace.lockChild(parent, name)) {
        if (workspace != null) {
          target.reserveDownloadMemory();
          workspace.setWorkingDirectory(path, request.workingDirectory());
          workspace.setSaveListener(progress::reportSavedFile);
          return replaceExisting(parent, name, workspace);
        }
      }
    }
    throw new WorkspaceException(path + " is repeatedly created and removed by another process");
  }

  private Base replaceExisting(Directory parent, String name, LockedWorkspace workspace) {
    boolean isWorkspace = workspace.isWorkspace();
    if (isWorkspace && workspace.isMount()) {
      throw new WorkspaceException(
          workspace.getRoot().describeChild("")
              + " is a mount; piton update moves it, and piton unmount removes it");
    }
    if (isWorkspace) {
      RootExchange.finishInterrupted(workspace, parent);
    }
    boolean isCleaned = request.discardsLocalData() && isWorkspace;
    WorkspaceState state;
    try {
      state = workspace.recoverState();
      if (state != null) {
        workspace.openIndex(state, () -> repository).close();
      }
    } catch (WorkspaceException | PitonException e) {
      if (!isCleaned
          || (e instanceof PitonException error && error.getCode() != ErrorCode.NOT_FOUND)) {
        throw e;
      }
      // The state is damaged, or its base is unknown to the server.
      state = null;
    }
    if (state != null || (isCleaned && request.keepsIgnored())) {
      // It precedes the plan, since removing a hard link changes the status of a workspace's file.
      StagingArea.removeStaleAreas(parent);
      try (ReusePlan plan = new ReusePlan(workspace, repository, request.discardsLocalData())) {
        return new WorkspaceReuse(repository, request, download, progress, workspace, state, plan)
            .replaceFiles(parent, name);
      }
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
            staging -> {
              stageChecked.accept(staging);
              return true;
            },
            published -> DisplacedTree.removeUntracked(published, discardsAll));
    if (!isExchanged) {
      try (Transaction transaction = new Transaction(workspace)) {
        stageChecked.accept(transaction.getStaging());
        if (discardsAll) {
          transaction.commitDiscardingAll();
          workspace.checkRemovals();
        } else {
          transaction.prepareIntent(false, _ -> {});
          if (request.isInPlace()
              || !new SubstituteRoot(workspace, transaction).tryPublishAll(parent, name)) {
            transaction.applyIntent();
          }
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
    try (StagingSink sink = new StagingSink(staging, repository::decodeContent)) {
      Base base = download.fetchFiles(sink, progress);
      sink.writeCheckedOutState(base, download.getPaths());
      WorkspaceException.checkNotInterrupted();
      progress.reportPublication(base.changeset());
      return base;
    }
  }
}
