package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.merge.LandedHistory;
import dev.piton.merge.PathValues;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.CommitAttempts;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Creates a workspace's stack of drafts. */
public final class Drafts {
  private Drafts() {}

  /**
   * Makes a draft of the local changes, which becomes the workspace's base unless there is an
   * {@link UnmovedLand}.
   */
  public static ChangesetId commitChanges(Workspace workspace, CommitRequest request) {
    UnmovedLand unmoved = RecordedLand.finishReportedLand(workspace, request);
    workspace.checkNoPendingRebase();
    if (unmoved != null) {
      Change change = unmoved.buildChange(workspace, request);
      ChangesetId draft =
          listDraft(workspace, request.caller(), request.computeCommandDigest(), change);
      workspace.writeState(workspace.getState().withPhase(unmoved.extendStack(draft, change)));
      workspace.deleteCommitAttempts(request.computeCommandDigest());
      return draft;
    }
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    if (status.scan().changes().isEmpty()) {
      ContentReview.checkNoMasks(workspace, status, request);
      workspace.checkPathsExist(request.paths(), status.scan());
      throw request.createNoChangesError();
    }
    return commitStatus(workspace, status, request);
  }

  static ChangesetId commitStatus(
      Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    Change change = ChangeBuilder.buildChange(workspace, status, request);
    ChangesetId draft =
        listDraft(workspace, request.caller(), request.computeCommandDigest(), change);
    PathSelection selection = PathSelection.of(request.paths());
    workspace.moveBase(
        new UpdateRequest(
            new Revision.Id(draft),
            List.of(),
            true,
            selection::contains,
            deriveDifferences(change)),
        state -> state.withoutUnresolvedPaths(selection::contains));
    workspace.deleteCommitAttempts(request.computeCommandDigest());
    return draft;
  }

  static ChangesetId listDraft(Workspace workspace, Caller caller, String command, Change change) {
    if (KeyedDrafts.hasKey(caller)) {
      Repository repository = workspace.getRepository();
      return KeyedDrafts.createDraft(
          () -> repository.createDraft(caller, change), id -> hasChange(repository, id, change));
    }
    try {
      return createOrReplaceDraft(workspace, caller, command, change);
    } catch (PitonException e) {
      ChangesetId abandoned = StoredDraftKeys.findAbandonedDraft(e);
      throw abandoned == null
          ? e
          : new WorkspaceException(
              "draft=%s of an earlier attempt of this command was abandoned, so no draft was created; to propose the change again, use another message"
                  .formatted(abandoned));
    }
  }

  /**
   * The draft of a rerun with other files replaces that of an earlier run, in one change. If there
   * is none, the rerun takes the oldest free key, so that a delayed request lists nothing.
   */
  private static ChangesetId createOrReplaceDraft(
      Workspace workspace, Caller caller, String command, Change change) {
    Repository repository = workspace.getRepository();
    CommitAttempts attempts = workspace.recordCommitAttempt(command, change);
    DraftStatus status = null;
    if (attempts.listKeys().size() > 1) {
      for (String key : attempts.listKeys().reversed()) {
        // Staging lists nothing, and returns the listed draft that has the key.
        ChangesetId id =
            requestDraft(repository, repository.getDrafts()::stageDraft, caller, key, change);
        status = id == null ? null : findEarlierDraft(repository, id, change);
        if (status != null) {
          break;
        }
      }
    }
    for (int keyIndex = 0; status == null; keyIndex++) {
      ChangesetId id =
          requestDraft(
              repository, repository::createDraft, caller, attempts.getOrAddKey(keyIndex), change);
      if (id != null && hasChange(repository, id, change)) {
        return id;
      }
      status = id == null ? null : findEarlierDraft(repository, id, change);
    }
    return replaceDraft(repository, caller, attempts, status, change);
  }

  /** The result is never a draft that a delayed replacement can supersede. */
  private static ChangesetId replaceDraft(
      Repository repository,
      Caller caller,
      CommitAttempts attempts,
      DraftStatus first,
      Change change) {
    DraftService drafts = repository.getDrafts();
    for (DraftStatus status = first;
        ;
        status = drafts.readStatuses(List.of(first.draft())).getFirst()) {
      ChangesetId open = status.openDraft();
      if (open != null && !attempts.hasReplacement(open) && hasChange(repository, open, change)) {
        return open;
      }
      if (!status.landings().isEmpty()) {
        throw new WorkspaceException(
            "draft=%s of this command has already landed as %s; run piton rebase, then commit any remaining edits"
                .formatted(first.draft(), status.landings().getLast().changeset()));
      }
      ChangesetId replacement =
          drafts.stageDraft(
              caller.ensureDraftKey(),
              change.withLineage(
                  Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, first.draft())));
      if (open != null) {
        attempts.recordReplacement(open);
      }
      if (drafts.tryPublishDrafts(caller, DraftUpdate.Publish.ofReplacement(status, replacement))) {
        return replacement;
      }
    }
  }

  /** Returns null if {@code key} names an abandoned draft of other work. */
  private static @Nullable ChangesetId requestDraft(
      Repository repository,
      BiFunction<Caller, Change, ChangesetId> request,
      Caller caller,
      String key,
      Change change) {
    try {
      return request.apply(
          caller.withDraftKey(StoredDraftKeys.BASE_INDEPENDENT_PREFIX + key), change);
    } catch (PitonException e) {
      ChangesetId abandoned = StoredDraftKeys.findAbandonedDraft(e);
      Changeset draft = abandoned == null ? null : repository.readChangeset(abandoned);
      if (draft == null
          || change.base().equals(draft.parent())
          || LandedHistory.isSameChange(repository, draft, change)) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Returns null unless {@code id} is listed. A draft of another base counts only if it is
   * evidently the same work.
   */
  private static @Nullable DraftStatus findEarlierDraft(
      Repository repository, ChangesetId id, Change change) {
    DraftService drafts = repository.getDrafts();
    DraftStatus status = drafts.readStatuses(List.of(id)).stream().findFirst().orElse(null);
    Changeset draft = repository.readChangeset(id);
    if (status == null || change.base().equals(draft.parent())) {
      return status;
    }
    Set<RepositoryPath> paths = new HashSet<>();
    draft
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> paths.add(file.path()));
    List<ChangesetId> lowerDrafts =
        DraftStack.readStack(repository, change.base()).drafts().stream()
            .map(lower -> lower.id())
            .toList();
    return status.openDraft() != null
            && change.files().stream().anyMatch(edit -> paths.contains(edit.path()))
            && drafts.readStatuses(lowerDrafts).stream()
                .noneMatch(lower -> lower.change().equals(status.change()))
        ? status
        : null;
  }

  private static boolean hasChange(Repository repository, ChangesetId id, Change change) {
    Changeset draft = repository.readChangeset(id);
    return change.base().equals(draft.parent())
        && (change.lineage() == null
            || change.lineage().branch() == null
            || change.lineage().branch().equals(draft.findBranch()))
        && LandedHistory.isSameChange(repository, draft, change);
  }

  /**
   * Returns the new values in the draft of {@code change}, or null if it names an uploaded blob,
   * whose size and manifest are only in the draft's trees. Old values are omitted: a committed path
   * stays as it is on disk.
   */
  private static @Nullable List<TreeDiff.Difference> deriveDifferences(Change change) {
    List<TreeDiff.Difference> differences = new ArrayList<>();
    for (FileEdit edit : change.files()) {
      TreeValue value = null;
      if (edit instanceof FileEdit.Write write) {
        if (write.mode() == null || !(write.content() instanceof FileEdit.Inline(byte[] bytes))) {
          return null;
        }
        value =
            new TreeValue.File(
                write.mode(), new BlobRef(new BlobId(Digest.compute(bytes)), bytes.length, null));
      }
      differences.add(new TreeDiff.Difference(edit.path(), null, value));
    }
    differences.sort(Comparator.comparing(TreeDiff.Difference::path));
    return differences;
  }

  /**
   * Returns the request's paths that are neither on disk nor deleted by the stack of {@code draft}.
   */
  static List<RepositoryPath> listAbsentPaths(
      Workspace workspace, CommitRequest request, ChangesetId draft) {
    List<RepositoryPath> paths = new ArrayList<>(request.paths());
    try (LocalFiles files = workspace.openLocalFiles()) {
      paths.removeIf(files::hasPath);
    }
    Repository repository = workspace.getRepository();
    Changeset changeset = repository.readChangeset(draft);
    while (!paths.isEmpty() && changeset.isDraft()) {
      changeset = repository.readChangeset(requireNonNull(changeset.parent()));
      PathValues values = new PathValues(repository, changeset.root());
      values.loadPaths(paths);
      paths.removeIf(path -> values.getFile(path) != null || values.getDirectory(path) != null);
    }
    return paths;
  }
}
