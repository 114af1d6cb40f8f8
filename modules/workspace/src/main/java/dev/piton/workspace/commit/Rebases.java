package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.Rewrites;
import dev.piton.merge.DraftRewriter;
import dev.piton.merge.PathValues;
import dev.piton.merge.RebasePreview;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rebases a workspace's drafts on the server. At the first draft that conflicts, the workspace
 * moves to a preview: the rebase up to that draft, with conflict markers. Resolving them repeats
 * the rebase with the files on disk, so no marker is left in any draft of the result.
 *
 * @param caller has its subject, because a preview runs in this process
 */
public record Rebases(Workspace workspace, Rewrites rewrites, Caller caller, AuthorRights rights) {
  public Rebases(Workspace workspace, Rewrites rewrites, Caller caller) {
    this(workspace, rewrites, caller, AuthorRights.DEFAULT);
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
    Revision pinned = onto.pinTo(ontoId);
    if (!keepsConflicts) {
      RebasePreview preview = previewRebase(draft, pinned, List.of());
      if (preview.conflict() != null) {
        throw preview.conflict();
      }
      checkLocalEdits(preview.result());
    }
    ChangesetId result;
    try {
      result = resolveDraft(draft, pinned, List.of(), List.of());
    } catch (ConflictException e) {
      if (!keepsConflicts) {
        throw e;
      }
      RebasePreview preview = previewRebase(draft, pinned, List.of());
      if (preview.conflict() == null) {
        throw e;
      }
      checkNoEditsAbove(requireNonNull(preview.conflict().getDraft()), draft);
      return moveToConflicts(draft, preview, List.of());
    }
    return result.equals(ontoId)
        ? workspace.update(UpdateRequest.of(pinned, keepsConflicts))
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

  private RebasePreview previewRebase(
      ChangesetId draft, Revision onto, List<Resolution> resolutions) {
    return new DraftRewriter(workspace.getRepository())
        .previewRebase(caller, draft, onto, resolutions, rights);
  }

  /** The preview lacks the drafts above {@code conflicting}, on which a local edit may depend. */
  private void checkNoEditsAbove(ChangesetId conflicting, ChangesetId top) {
    Repository repository = workspace.getRepository();
    Set<RepositoryPath> paths = new TreeSet<>();
    DraftStack.readStack(repository, top).drafts().reversed().stream()
        .takeWhile(draft -> !draft.id().equals(conflicting))
        .forEach(draft ->
            draft
                .changeset()
                .files()
                .iterateFiles(repository::readObject)
                .forEachRemaining(file -> paths.add(file.path())));
    if (!paths.isEmpty()) {
      paths.retainAll(
          workspace.getStatus().scan().changes().stream()
              .map(LocalChange::path)
              .collect(Collectors.toSet()));
    }
    if (!paths.isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "draft=%s conflicts, and the drafts above it have files with local changes: %s; nothing was changed. Commit those first"
              .formatted(conflicting, WorkspaceException.describePaths(paths)));
    }
  }

  private UpdateResult moveToConflicts(
      ChangesetId draft, RebasePreview rebase, List<Resolution> resolutions) {
    ConflictException conflict = requireNonNull(rebase.conflict());
    ChangesetId preview = rebase.result();
    List<RepositoryPath> paths = conflict.getPaths();
    List<RepositoryPath> displacedPaths = listDisplacedPaths(conflict, rebase.parent(), preview);
    PendingRebase.Progress progress =
        new PendingRebase.Progress(
            requireNonNull(conflict.getDraft()), resolutions, rights == AuthorRights.RESTORE);
    workspace.writePendingRebase(
        new PendingRebase(draft, conflict.getOnto(), preview, paths, displacedPaths, progress));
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
  private List<RepositoryPath> listDisplacedPaths(
      ConflictException conflict, ChangesetId parent, ChangesetId preview) {
    List<RepositoryPath> paths =
        conflict.getConflicts().stream()
            .filter(entry -> entry.merged() != null)
            .map(ConflictException.Conflict::path)
            .toList();
    if (paths.isEmpty()) {
      return List.of();
    }
    Repository repository = workspace.getRepository();
    PathValues onto = new PathValues(repository, repository.readChangeset(parent).root());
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
            repository, parent, preview, List.copyOf(collisions), Integer.MAX_VALUE)
        .stream()
        .filter(difference -> difference.newValue() == null)
        .map(TreeDiff.Difference::path)
        .toList();
  }

  /**
   * Completes a pending rebase with the conflicting files as they are on disk; other local changes
   * stay local. Returns false if there is none. Throws CONFLICT if the next draft conflicts too.
   */
  public boolean finishRebase(CommitRequest request) {
    PendingRebase rebase = workspace.findPendingRebase();
    if (rebase == null) {
      return false;
    }
    PendingRebase.Progress progress = getProgress(rebase);
    new Rebases(workspace, rewrites, caller, progress.restores() ? AuthorRights.RESTORE : rights)
        .resolveConflicts(rebase, progress, request);
    return true;
  }

  /** The workspace is at a preview, which is for the branch that the rebase named. */
  private Revision getOnto(PendingRebase rebase) {
    return workspace.getState().base().getTip().pinTo(rebase.onto());
  }

  private PendingRebase.Progress getProgress(PendingRebase rebase) {
    if (rebase.progress() != null) {
      return rebase.progress();
    }
    if (DraftStack.readStack(workspace.getRepository(), rebase.draft()).drafts().size() > 1) {
      throw new WorkspaceException(
          "an earlier release began this rebase of a stack, which is now resolved draft by draft; copy the resolved files away, then run piton update --merge --rev %s and piton rebase --merge"
              .formatted(rebase.draft()));
    }
    return new PendingRebase.Progress(rebase.draft(), List.of(), false);
  }

  private void resolveConflicts(
      PendingRebase rebase, PendingRebase.Progress progress, CommitRequest request) {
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
    List<FileEdit> localEdits = ChangeBuilder.buildEdits(workspace, status, caller, changes);
    localEdits.forEach(edit -> resolutions.put(edit.path(), edit));
    checkDisplacedConflicts(rebase, resolutions);
    List<Resolution> allResolutions = new ArrayList<>(progress.resolutions());
    allResolutions.addAll(
        Resolution.ofEdits(progress.conflictingDraft(), List.copyOf(resolutions.values())));
    boolean isTop = progress.conflictingDraft().equals(rebase.draft());
    if (!isTop) {
      continueRebase(rebase, progress, allResolutions, localEdits);
    }
    ChangesetId result =
        resolveDraft(rebase.draft(), getOnto(rebase), allResolutions, request.requireUnchanged());
    UpdateResult update =
        workspace.update(
            new UpdateRequest(
                new Revision.Id(result), List.of(), true, path -> isTop && paths.contains(path)));
    workspace.writePendingRebase(null);
    // The request's confirmation precedes these conflicts, so it does not cover them.
    if (!update.conflictPaths().isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "the rebase was completed as %s, with which local changes conflict at %s; nothing else was committed or landed. Review them, and repeat the command"
              .formatted(result, WorkspaceException.describePaths(update.conflictPaths())));
    }
    checkDiscardedDrafts(repository, rebase, result);
  }

  /**
   * Makes the resolution of a lower draft part of the workspace's base, so that the next move
   * applies the later drafts to its files. Moves to the next conflict and throws, if there is one.
   */
  private void continueRebase(
      PendingRebase rebase,
      PendingRebase.Progress progress,
      List<Resolution> resolutions,
      List<FileEdit> localEdits) {
    RebasePreview next = previewRebase(rebase.draft(), getOnto(rebase), resolutions);
    ConflictException conflict = next.conflict();
    if (conflict != null && progress.conflictingDraft().equals(conflict.getDraft())) {
      throw conflict;
    }
    List<Resolution> uploaded = resolutions.stream().map(Rebases::toUploaded).toList();
    if (!localEdits.isEmpty()) {
      ChangesetId resolved =
          workspace
              .getRepository()
              .getDrafts()
              .stageDraft(
                  caller, Change.of(rebase.preview(), "preview", "A resolution", localEdits));
      workspace.writePendingRebase(
          new PendingRebase(
              rebase.draft(),
              rebase.onto(),
              resolved,
              List.of(),
              List.of(),
              new PendingRebase.Progress(
                  progress.conflictingDraft(), uploaded, progress.restores())));
      Set<RepositoryPath> paths =
          localEdits.stream().map(FileEdit::path).collect(Collectors.toSet());
      workspace.moveBase(
          new UpdateRequest(new Revision.Id(resolved), List.of(), true, paths::contains),
          state -> state.withoutUnresolvedPaths(paths::contains));
    }
    if (conflict != null) {
      UpdateResult update = moveToConflicts(rebase.draft(), next, uploaded);
      throw new PitonException(
          ErrorCode.CONFLICT,
          "draft=%s is resolved, and the next one, draft=%s, conflicts at %s; nothing was committed or landed. Resolve those, and repeat the command"
              .formatted(
                  progress.conflictingDraft(),
                  conflict.getDraft(),
                  WorkspaceException.describePaths(update.conflictPaths())));
    }
  }

  /** The preview has stored the inline content of {@code resolution}. */
  private static Resolution toUploaded(Resolution resolution) {
    return resolution.edit() instanceof FileEdit.Write write
            && write.content() instanceof FileEdit.Inline(byte[] bytes)
        ? new Resolution(
            resolution.draft(),
            new FileEdit.Write(
                write.path(),
                new FileEdit.Uploaded(new BlobId(Digest.compute(bytes))),
                write.mode(),
                write.copyFrom()))
        : resolution;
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
    String branch = workspace.getState().base().branch();
    long basePosition =
        Objects.equals(branch, source.getTop().findBranch())
            ? Math.max(stack.getBasePosition(), source.getBasePosition())
            : stack.getBasePosition();
    for (DraftStatus status : readStatuses(repository, source)) {
      DraftStatus.Landing landing = EarlierLands.findLastLanding(repository, status, branch);
      if (!keptChanges.contains(status.change())
          && landing != null
          && landing.position() > basePosition
          && !new DraftRewriter(repository).isReverted(landing.draft(), branch)) {
        throw new WorkspaceException(
            "the rebase was completed as %s without draft=%s, but its change has already landed as %s; to withdraw it, revert that changeset"
                .formatted(result, status.draft(), landing.changeset()));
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
            rebase.displacedPaths().stream().filter(path -> !freedPaths.contains(path)).toList(),
            rebase.progress()));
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

  /** The server resolves a draft whole, so a review of some of its files cannot complete it. */
  static void checkSelected(CommitRequest request, Set<RepositoryPath> conflictPaths) {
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
      Revision onto,
      List<Resolution> resolutions,
      List<RepositoryPath> requiredPaths) {
    try {
      if (!requiredPaths.isEmpty() || !resolutions.isEmpty()) {
        // The request of a rebase has no field for required paths, nor for the open drafts that
        // this run saw, so a delayed one would supersede a rerun's resolution.
        return new DraftRewriter(workspace.getRepository())
            .rebaseDraft(caller, draft, onto, resolutions, requiredPaths, rights);
      }
      return rewrites.rebaseDraft(caller, draft, onto, resolutions, rights);
    } catch (PitonException e) {
      if (e.getReason() == ErrorReason.EMPTY_REBASE) {
        return onto.resolveId(workspace.getRepository());
      }
      throw e;
    }
  }
}
