package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Squash;
import dev.piton.merge.LandedHistory;
import dev.piton.merge.PathValues;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.read.DraftStack;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Replaces a workspace's top draft by one of the same change. */
public final class Amendments {
  private Amendments() {}

  /**
   * Returns the draft that has the top draft's edits and the local ones, and moves the workspace to
   * it. It keeps the message if {@code request} has none.
   *
   * @param keepsAuthor whether the draft's author takes precedence over that of {@code request}
   */
  public static ChangesetId amendDraft(
      Workspace workspace, CommitRequest request, boolean keepsAuthor) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    Base base = workspace.getState().base();
    if (!base.isDraft()) {
      throw new WorkspaceException(
          "the workspace is at changeset="
              + base.changeset()
              + ", which has landed; --amend needs a draft");
    }
    Repository repository = workspace.getRepository();
    Lineage lineage = Lineage.ofRewrite(repository, Lineage.Kind.AMENDMENT, base.changeset());
    Change change = buildChange(workspace, request, keepsAuthor, lineage);
    ChangesetId amended = publishAmendment(repository, request.caller(), base.changeset(), change);
    moveToDraft(workspace, request, amended);
    return amended;
  }

  /** Returns the edits of the workspace's top draft and the selected local ones, as one change. */
  static Change buildChange(
      Workspace workspace, CommitRequest request, boolean keepsAuthor, Lineage lineage) {
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    workspace.checkPathsExist(request.paths(), status.scan());
    ChangeBuilder.checkNames(status.scan());
    ConflictReview.checkResolved(workspace, status, request);
    if (request.message() != null) {
      ChangeBuilder.checkMessage(request);
    }
    Repository repository = workspace.getRepository();
    Changeset draft = repository.readChangeset(workspace.getState().base().changeset());
    Description old = draft.description();
    List<FileEdit> localEdits =
        ChangeBuilder.buildEdits(workspace, status, request.caller(), status.scan().changes());
    PathValues parent = readParentValues(repository, draft, localEdits);
    Squash squash =
        new Squash(parent::getFile).addDraft(draft, repository::readObject).addEdits(localEdits);
    List<RepositoryPath> requiredPaths = new ArrayList<>(request.requireUnchanged());
    requiredPaths.addAll(Text.parsePaths(Blobs.readText(repository, old.requireUnchanged())));
    return new Change(
        requireNonNull(draft.parent()),
        keepsAuthor ? old.author() : request.author(),
        Objects.requireNonNullElseGet(
            request.message(), () -> Blobs.readText(repository, old.message())),
        listChangedEdits(squash, parent),
        requiredPaths,
        squash.hasCollision() || Lineage.hasCollision(draft) ? lineage.withCollision() : lineage);
  }

  /** Moves the workspace to the draft of {@link #buildChange}, which has the selected files. */
  static void moveToDraft(Workspace workspace, CommitRequest request, ChangesetId draft) {
    PathSelection selection = PathSelection.of(request.paths());
    workspace.moveBase(
        new UpdateRequest(new Revision.Id(draft), List.of(), true, selection::contains),
        state -> state.withoutUnresolvedPaths(selection::contains));
  }

  private static PathValues readParentValues(
      Repository repository, Changeset draft, List<FileEdit> localEdits) {
    PathValues parent =
        new PathValues(repository, repository.readChangeset(requireNonNull(draft.parent())).root());
    List<RepositoryPath> paths = new ArrayList<>();
    draft
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> paths.add(file.path()));
    localEdits.forEach(edit -> paths.add(edit.path()));
    parent.loadPaths(paths);
    return parent;
  }

  /**
   * A listed file counts under the conflict rule, so one that the amendment restores is omitted.
   */
  private static List<FileEdit> listChangedEdits(Squash squash, PathValues parent) {
    List<FileEdit> edits =
        squash.listEdits().stream()
            .filter(edit ->
                !LandedHistory.normalizeEdit(edit)
                    .equals(FileEdit.of(edit.path(), parent.getFile(edit.path()), null)))
            .toList();
    if (edits.isEmpty()) {
      throw new WorkspaceException(
          "the amended draft would change nothing; to withdraw the draft, run piton abandon, and to leave a cherry-pick, piton update --merge --rev with its --onto");
    }
    return edits;
  }

  /** A rerun finds the draft of its first run open, and returns that. */
  private static ChangesetId publishAmendment(
      Repository repository, Caller caller, ChangesetId draft, Change change) {
    DraftService drafts = repository.getDrafts();
    while (true) {
      ChangesetId staged =
          KeyedDrafts.hasKey(caller)
              ? KeyedDrafts.createDraft(
                  () -> drafts.stageDraft(caller, change),
                  id -> drafts.readStatuses(List.of(id)).isEmpty())
              : drafts.stageDraft(caller.ensureDraftKey(), change);
      ChangeRecord record =
          requireNonNull(ChangeRecord.readRecords(repository, List.of(draft)).get(draft));
      ChangesetId open = record.findOpenDraft();
      if (open != null && hasSameContent(repository, open, staged)) {
        return open;
      }
      if (KeyedDrafts.hasKey(caller) && KeyedDrafts.findDraft(repository, caller) != null) {
        throw new KeyedDrafts.KeyTakenException();
      }
      checkAmendable(repository, record, draft);
      DraftUpdate.Publish publish =
          new DraftUpdate.Publish(
              List.of(new DraftUpdate.Replacement(draft, staged)),
              List.of(),
              List.of(record.toExpectation()));
      if (drafts.tryPublishDrafts(caller, publish)) {
        return staged;
      }
    }
  }

  private static boolean hasSameContent(
      Repository repository, ChangesetId id, ChangesetId otherId) {
    Changeset draft = repository.readChangeset(id);
    Changeset other = repository.readChangeset(otherId);
    return Objects.equals(draft.parent(), other.parent())
        && draft.root().equals(other.root())
        && draft.description().author().equals(other.description().author())
        && draft.description().message().equals(other.description().message())
        && draft.description().requireUnchanged().equals(other.description().requireUnchanged());
  }

  /** An amendment may replace a queue's rebases of the draft, but no edits that it has not seen. */
  private static void checkAmendable(
      Repository repository, ChangeRecord record, ChangesetId draft) {
    DraftStatus status = record.getStatus(draft);
    long basePosition = DraftStack.readStack(repository, status.draft()).getBasePosition();
    String branch = repository.readChangeset(draft).findBranch();
    DraftStatus.Landing landing = EarlierLands.findLastLanding(repository, status, branch);
    ChangesetId landedAs =
        landing != null && landing.position() > basePosition
            ? landing.changeset()
            : status.findLandedAs();
    if (landedAs != null) {
      throw new WorkspaceException(
          "draft=%s has already landed as %s; run piton rebase, then commit without --amend"
              .formatted(status.draft(), landedAs));
    }
    ChangesetId open = status.openDraft();
    String openBranch = open == null ? branch : repository.readChangeset(open).findBranch();
    if (!Objects.equals(branch, openBranch)) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "draft=%s was moved to %s as draft=%s; run piton update --merge --rev %3$s, then amend that"
              .formatted(draft, RefName.describeTarget(openBranch), open));
    }
    if (open != null && record.getMember(open).version() != record.getMember(draft).version()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "draft=%s was superseded by draft=%s, which has other content; run piton update --merge --rev %2$s, then amend that"
              .formatted(status.draft(), open));
    }
  }
}
