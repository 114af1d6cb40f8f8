package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a directory hold exactly the selected paths of one changeset. */
public final class Checkout {
  /** Each retry means that another checkout of the same target completed. */
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final Download.Progress progress;

  /** Decided before an in-place checkout makes any directory look like a workspace. */
  private boolean wasWorkspace;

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

  private Base checkOutChild(Directory parent, String name, Path target) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try (LockedWorkspace workspace = LockedWorkspace.lockChild(parent, name)) {
        if (workspace != null) {
          return replaceExisting(
              parent, name, workspace, request.workingDirectory().startsWith(target));
        }
      }
      FileStatus status = parent.findStatus(name);
      if (status != null && !status.isDirectory()) {
        throw new WorkspaceException(target + " exists and is not a directory");
      }
      try (StagingArea staging = StagingArea.create(parent)) {
        Base base = stageFiles(staging.getDirectory());
        if (staging.publishAs(name)) {
          return base;
        }
      }
    }
    throw new WorkspaceException(target + " is repeatedly created and removed by another process");
  }

  private Base replaceExisting(
      Directory parent, String name, LockedWorkspace workspace, boolean holdsWorkingDirectory) {
    wasWorkspace = workspace.isWorkspace();
    checkReplaceable(workspace);
    FileStatus status = workspace.getRoot().getStatus();
    if (!holdsWorkingDirectory
        && !status.isMountRoot()
        && status.ownerId() == parent.getEffectiveUserId()) {
      Base base = tryExchange(parent, name, workspace, status);
      if (base != null) {
        return base;
      }
    }
    return replaceInPlace(workspace);
  }

  /** Returns null if the parent is not writable or the file system cannot exchange. */
  private @Nullable Base tryExchange(
      Directory parent, String name, LockedWorkspace workspace, FileStatus status) {
    try (StagingArea staging = StagingArea.create(parent)) {
      Base base = stageFiles(staging.getDirectory());
      // Files may have been edited while the download ran.
      checkReplaceable(workspace);
      staging.exchangeWith(name, status);
      return base;
    } catch (SystemCallException e) {
      if (e.isPermissionDenied()
          || Set.of(Errno.EINVAL, Errno.EXDEV, Errno.EBUSY).contains(e.getErrno())) {
        return null;
      }
      throw e;
    }
  }

  private Base replaceInPlace(LockedWorkspace workspace) {

    try (Transaction transaction = new Transaction(workspace)) {
      Base base = stageFiles(transaction.getStaging());
      WorkspaceState state = checkReplaceable(workspace);
      if (request.discardsLocalData() && wasWorkspace) {
        transaction.commitDiscardingAll();
      } else if (state == null) {
        transaction.commit(false, _ -> {});
      } else {
        try (IndexReader index = workspace.openIndex(state, () -> repository)) {
          transaction.commit(false, outgoing -> index.copyEntries(List.of(), outgoing));
        }
      }
      return base;
    } catch (RuntimeException e) {
      if (!wasWorkspace) {
        workspace.getRoot().removeEmptyDirectory(Layout.METADATA);
      }
      throw e;
    }
  }

  /** Returns the state whose files are on disk unchanged; null if there are none or all may go. */
  private @Nullable WorkspaceState checkReplaceable(LockedWorkspace workspace) {
    if (request.discardsLocalData() && wasWorkspace) {
      return null;
    }
    WorkspaceState state = workspace.recoverState();
    List<String> paths;
    if (state == null) {
      paths =
          workspace.getRoot().listNames().stream()
              .filter(name -> !Layout.isReserved(workspace.getRoot(), name))
              .toList();
    } else {
      paths = new ArrayList<>(WorkspaceScanner.findLocalData(workspace, state, repository));
      if (workspace.hasSavedFiles()) {
        paths.add(Layout.METADATA + "/" + Layout.SAVED);
      }
    }
    if (paths.isEmpty()) {
      return state;
    }
    String directory = workspace.getRoot().describeChild("");
    throw new WorkspaceException(
        wasWorkspace
            ? directory
                + " has local edits or untracked files: "
                + WorkspaceException.describePaths(paths)
                + "; --clean discards them"
            : directory + " is neither empty nor a workspace");
  }

  private Base stageFiles(Directory staging) {
    try (CheckoutQueue.Permit permit = CheckoutQueue.SHARED.acquirePermit();
        StagingSink sink = new StagingSink(staging)) {
      Base base =
          download.fetchFiles(
              sink,
              (fileCount, totalFileCount, sizeBytes) -> {
                permit.recordProgress(fileCount, sizeBytes);
                progress.reportProgress(fileCount, totalFileCount, sizeBytes);
              },
              permit::close);
      sink.writeState(WorkspaceState.of(base, download.getPaths(), sink.getGeneration()));
      WorkspaceException.checkNotInterrupted();
      return base;
    }
  }
}
