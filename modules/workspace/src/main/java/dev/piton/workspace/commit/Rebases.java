package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Queries;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.query.merge.DraftRewriter;
import dev.piton.query.merge.PathValues;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.Snapshot;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.checkout.Differences;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rebases a workspace's drafts on the server. To show conflicts, the workspace moves to a preview:
 * the rebase whose resolutions are the versions with conflict markers. Resolving them repeats the
 * rebase with the files on disk, so no marker is left in any draft of the result.
 */
public record Rebases(Workspace workspace, Queries queries, Caller caller, AuthorRights rights) {
  public Rebases(Workspace workspace, Queries queries, Caller caller) {
    this(workspace, queries, caller, AuthorRights.DEFAULT);
  }

  /** Moves the workspace's drafts, if it has any, and its local changes onto {@code onto}. */
  public UpdateResult rebaseStack(Revision onto, boolean keepsConflicts) {
    Base base = workspace.getState().base();
    if (base.isDraft()) {
      return rebaseDraft(base.changeset(), onto, keepsConflicts);
    }
    workspace.checkNoPendingRebase();
    return workspace.update(UpdateRequest.of(onto, keepsConflicts));
  }

  /** Moves the workspace to the result of rebasing {@code draft}. */
  public UpdateResult rebaseDraft(ChangesetId draft, Revision onto, boolean keepsConflicts) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    ChangesetId ontoId = onto.resolveId(workspace.getRepository());
    if (!keepsConflicts) {
      checkLocalEdits(
          new DraftRewriter(workspace.getRepository())
              .previewRebase(caller, draft, ontoId, List.of()));
    }
    ChangesetId result;
    try {
      result = resolveDraft(draft, ontoId, List.of(), List.of());
    } catch (ConflictException e) {
      if (!keepsConflicts) {
        throw e;
      }
      return previewConflicts(draft, e);
    }
    return result.equals(ontoId)
        ? workspace.update(UpdateRequest.of(new Revision.Id(result), keepsConflicts))
        : moveToListedDraft(result, keepsConflicts);
  }

  /**
   * Moves the workspace to the draft that {@code creator} lists. A queue may land that at once, so
   * the local edits are first checked against {@code preview}, an unlisted draft of the same tree.
   */
  public UpdateResult moveToNewDraft(ChangesetId preview, Supplier<ChangesetId> creator) {
    checkLocalEdits(preview);
    return moveToListedDraft(creator.get(), false);
  }

  private void checkLocalEdits(ChangesetId preview) {
    workspace.update(UpdateRequest.ofDryRun(new Revision.Id(preview)));
  }

  /** Any failure names {@code draft}, which stays open. */
  UpdateResult moveToListedDraft(ChangesetId draft, boolean keepsConflicts) {
    try {
      return workspace.update(UpdateRequest.of(new Revision.Id(draft), keepsConflicts));
    } catch (PitonException | SystemCallException | WorkspaceException e) {
      boolean isConflict =
          e instanceof PitonException error && error.getCode() == ErrorCode.CONFLICT;
      throw new WorkspaceException(
          "draft=%s was created, but the workspace did not move to it: %s; run piton update --merge --rev %s"
              .formatted(
                  draft,
                  isConflict ? "a local edit now conflicts with it" : e.getMessage(),
                  draft));
    }
  }

  private UpdateResult previewConflicts(ChangesetId draft, ConflictException conflict) {
    List<RepositoryPath> paths = conflict.getPaths();
    ChangesetId preview =
        new DraftRewriter(workspace.getRepository())
            .previewRebase(
                caller,
                draft,
                conflict.getOnto(),
                conflict.getConflicts().stream().map(Rebases::toPreviewEdit).toList());
    List<RepositoryPath> displacedPaths = listDisplacedPaths(conflict, preview);
    workspace.writePendingRebase(
        new PendingRebase(draft, conflict.getOnto(), preview, paths, displacedPaths));
    PathSelection selection = PathSelection.of(workspace.getState().paths());
    UpdateResult result =
        workspace.update(
            new UpdateRequest(
                new Revision.Id(preview),
                paths.stream().filter(path -> !selection.contains(path)).toList(),
                true,
                _ -> false));
    return new UpdateResult(
        result.base(),
        result.changedFileCount(),
        result.mergedPaths(),
        Stream.of(paths, displacedPaths, result.conflictPaths())
            .flatMap(List::stream)
            .sorted()
            .distinct()
            .toList());
  }

  /** The server names only the draft's side of a conflict between a file and a directory. */
  private List<RepositoryPath> listDisplacedPaths(ConflictException conflict, ChangesetId preview) {
    List<RepositoryPath> paths =
        conflict.getConflicts().stream()
            .filter(entry -> entry.merged() != null)
            .map(ConflictException.Conflict::path)
            .toList();
    if (paths.isEmpty()) {
      return List.of();
    }
    Repository repository = workspace.getRepository();
    PathValues onto =
        new PathValues(repository, repository.readChangeset(conflict.getOnto()).root());
    onto.loadPaths(paths);
    Set<RepositoryPath> collisions = new TreeSet<>();
    for (RepositoryPath path : paths) {
      if (onto.getDirectory(path) != null) {
        collisions.add(path);
      }
      for (RepositoryPath above = path.getParent(); !above.isRoot(); above = above.getParent()) {
        if (onto.getFile(above) != null) {
          collisions.add(above);
        }
      }
    }
    if (collisions.isEmpty()) {
      return List.of();
    }
    return Differences.listDifferences(
            repository, conflict.getOnto(), preview, List.copyOf(collisions), Integer.MAX_VALUE)
        .stream()
        .filter(difference -> difference.newValue() == null)
        .map(TreeDiff.Difference::path)
        .toList();
  }

  private static FileEdit toPreviewEdit(ConflictException.Conflict conflict) {
    String id = conflict.merged();
    return id == null
        ? new FileEdit.Delete(conflict.path())
        : new FileEdit.Write(
            conflict.path(),
            conflict.mode() == FileMode.SUBMODULE
                ? new FileEdit.Submodule(new GitCommitId(id))
                : new FileEdit.Uploaded(BlobId.parse(id)),
            conflict.mode(),
            null);
  }

  /**
   * Completes a pending rebase with the conflicting files as they are on disk; other local changes
   * stay local. Returns false if there is none.
   */
  public boolean finishRebase(CommitRequest request) {
    PendingRebase rebase = workspace.findPendingRebase();
    if (rebase == null) {
      return false;
    }
    WorkspaceStatus status = workspace.getStatus();
    ConflictReview.checkResolved(workspace, status, request);
    Repository repository = workspace.getRepository();
    PathValues preview =
        new PathValues(repository, repository.readChangeset(rebase.preview()).root());
    preview.loadPaths(rebase.conflictPaths());
    Map<RepositoryPath, FileEdit> resolutions = new TreeMap<>();
    rebase
        .conflictPaths()
        .forEach(path -> resolutions.put(path, FileEdit.of(path, preview.getFile(path), null)));
    // A conflicting file that was moved is resolved at its new path.
    Set<RepositoryPath> paths = new HashSet<>(rebase.conflictPaths());
    status
        .renameSources()
        .forEach((target, source) -> {
          if (resolutions.containsKey(source.path())) {
            paths.add(target);
          }
        });
    checkSelected(request, paths);
    checkRemainingChanges(request, rebase, status, paths);
    List<LocalChange> changes =
        status.scan().changes().stream().filter(change -> paths.contains(change.path())).toList();
    ChangeBuilder.buildEdits(workspace, status, caller, changes)
        .forEach(edit -> resolutions.put(edit.path(), edit));
    checkDisplacedConflicts(rebase, resolutions);
    ChangesetId result =
        resolveDraft(
            rebase.draft(),
            rebase.onto(),
            List.copyOf(resolutions.values()),
            request.requireUnchanged());
    UpdateResult update =
        workspace.update(
            new UpdateRequest(new Revision.Id(result), List.of(), true, paths::contains));
    workspace.writePendingRebase(null);
    // The request's confirmation precedes these conflicts, so it does not cover them.
    if (!update.conflictPaths().isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "the rebase was completed as %s, with which local changes conflict at %s; nothing else was committed or landed. Review them, and repeat the command"
              .formatted(result, WorkspaceException.describePaths(update.conflictPaths())));
    }
    checkDiscardedDrafts(repository, rebase, result);
    return true;
  }

  /**
   * A draft that {@code result} omits is not withdrawn if its change has landed meanwhile, unless
   * that was reverted.
   */
  private void checkDiscardedDrafts(
      Repository repository, PendingRebase rebase, ChangesetId result) {
    DraftStack stack = DraftStack.readStack(repository, result);
    Set<ChangesetId> keptChanges =
        readStatuses(repository, stack).stream()
            .map(DraftStatus::change)
            .collect(Collectors.toSet());
    DraftStack source = DraftStack.readStack(repository, rebase.draft());
    long baseSequence = Math.max(stack.getBaseSequence(), source.getBaseSequence());
    for (DraftStatus status : readStatuses(repository, source)) {
      if (!keptChanges.contains(status.change())
          && !status.landings().isEmpty()
          && status.landings().getLast().sequence() > baseSequence
          && !new DraftRewriter(repository)
              .isReverted(caller, status.landings().getLast().draft())) {
        throw new WorkspaceException(
            "the rebase was completed as %s without draft=%s, but its change has already landed as %s; to withdraw it, revert that changeset"
                .formatted(result, status.draft(), status.landings().getLast().changeset()));
      }
    }
  }

  private static List<DraftStatus> readStatuses(Repository repository, DraftStack stack) {
    return repository.getDrafts().readStatuses(stack.drafts().stream().map(Header::id).toList());
  }

  /**
   * The preview has no version of a displaced file that also conflicts. Once its path is free, its
   * absence is a resolution only after a refusal has named it.
   */
  private void checkDisplacedConflicts(
      PendingRebase rebase, Map<RepositoryPath, FileEdit> resolutions) {
    List<RepositoryPath> keptPaths =
        resolutions.values().stream()
            .filter(edit -> edit instanceof FileEdit.Write)
            .map(FileEdit::path)
            .toList();
    Set<RepositoryPath> freedPaths = new TreeSet<>(rebase.displacedPaths());
    freedPaths.retainAll(resolutions.keySet());
    freedPaths.removeIf(
        path -> keptPaths.stream().anyMatch(kept -> kept.isWithin(path) || path.isWithin(kept)));
    if (freedPaths.isEmpty()) {
      return;
    }
    workspace.writePendingRebase(
        new PendingRebase(
            rebase.draft(),
            rebase.onto(),
            rebase.preview(),
            rebase.conflictPaths(),
            rebase.displacedPaths().stream().filter(path -> !freedPaths.contains(path)).toList()));
    throw new PitonException(
        ErrorCode.CONFLICT,
        ("main's files %s also conflict with draft %s, and have no version on disk; nothing was committed."
                + " Write each resolution, starting from piton cat PATH --rev %s. The next run deletes any that is absent")
            .formatted(
                WorkspaceException.describePaths(freedPaths), rebase.draft(), rebase.onto()));
  }

  /** The commit of the other selected changes follows the listing, too late to reject them. */
  private void checkRemainingChanges(
      CommitRequest request,
      PendingRebase rebase,
      WorkspaceStatus status,
      Set<RepositoryPath> conflictPaths) {
    ScanResult scan = status.scan().selectPaths(request.paths());
    if (request.isPartial()) {
      workspace.checkPathsExist(
          Drafts.listAbsentPaths(workspace, request, rebase.preview()).stream()
              .filter(path -> conflictPaths.stream().noneMatch(conflict -> conflict.isWithin(path)))
              .toList(),
          scan);
    }
    if (scan.changes().stream().anyMatch(change -> !conflictPaths.contains(change.path()))) {
      ChangeBuilder.checkNames(scan);
      ChangeBuilder.checkMessage(request);
      ContentReview.checkNoConversions(workspace, status, scan.changes());
    }
  }

  /** The server resolves a rebase whole, so a review of some of its files cannot complete it. */
  private static void checkSelected(CommitRequest request, Set<RepositoryPath> conflictPaths) {
    PathSelection selection = PathSelection.of(request.paths());
    List<RepositoryPath> omittedPaths =
        conflictPaths.stream().filter(path -> !selection.contains(path)).sorted().toList();
    if (!omittedPaths.isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "the rebase also has conflicts at "
              + WorkspaceException.describePaths(omittedPaths)
              + "; review them, then name them too or name no path");
    }
  }

  /** Returns {@code onto} if the drafts change nothing there. */
  private ChangesetId resolveDraft(
      ChangesetId draft,
      ChangesetId onto,
      List<FileEdit> resolutions,
      List<RepositoryPath> requiredPaths) {
    try {
      if (!requiredPaths.isEmpty() || !resolutions.isEmpty()) {
        // The request of a rebase has no field for required paths, nor for the open drafts that
        // this run saw, so a delayed one would supersede a rerun's resolution.
        Repository repository = workspace.getRepository();
        return new DraftRewriter(repository)
            .rebaseDraft(
                caller,
                draft,
                Snapshot.readSnapshot(repository, onto),
                resolutions,
                requiredPaths,
                rights);
      }
      return queries.rebaseDraft(caller, draft, new Revision.Id(onto), resolutions, rights);
    } catch (PitonException e) {
      if (DraftRewriter.isEmptyRebase(e)) {
        return onto;
      }
      throw e;
    }
  }
}
