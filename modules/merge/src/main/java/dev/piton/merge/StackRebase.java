package dev.piton.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.merge.Ancestry.Step;
import dev.piton.merge.LandedDrafts.PendingDraft;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.HeapSizes;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to rebase a stack. It applies draft after draft onto the staged result of the one
 * below, and stops at the first conflict that has no resolution. Not thread-safe.
 */
final class StackRebase {
  private final Repository repository;
  private final Caller caller;
  private final DraftContent content;
  private final Ancestry stack;
  private final Ancestry onto;
  private final LandedDrafts landedDrafts;
  private final RewriteRules rules;
  private final boolean hasResolutions;

  /** The release branch of the result; null for main. */
  private final @Nullable String branch;

  /** Those that no draft has used yet, by draft. The empty key is for the first conflict. */
  private final Map<Optional<ChangesetId>, List<FileEdit>> resolutions = new LinkedHashMap<>();

  /** The paths that the conflict rule checks for dropped drafts, which another draft takes over. */
  private final List<RepositoryPath> orphanedPaths = new ArrayList<>();

  /** The staged draft for each source, lowest first. None is listed unless the rebase succeeds. */
  private final List<DraftUpdate.Replacement> replacements = new ArrayList<>();

  private final List<DraftUpdate.DroppedDraft> droppedDrafts = new ArrayList<>();
  private final Set<DraftUpdate.Expectation> expectations = new LinkedHashSet<>();

  /** The result so far. */
  private Ancestry top;

  private @Nullable Change topChange;

  /** It is thrown last, because the repetition of a request that has succeeded is exempt. */
  private @Nullable PitonException rejection;

  StackRebase(
      Caller caller,
      Ancestry stack,
      Revision onto,
      List<Resolution> resolutions,
      AuthorRights rights) {
    repository = stack.repository();
    this.caller = caller;
    this.stack = stack;
    this.onto = Ancestry.readAncestry(repository, onto.resolveId(repository));
    branch =
        Stream.of(
                onto.findBranch(),
                stack.getTop().changeset().findBranch(),
                this.onto.getTop().changeset().findBranch())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (branch != null) {
      // The stores check only new drafts. Main may already have a backport, which would drop it.
      RefService.checkOnBranch(
          this.onto.getLandedTop().id(),
          RefService.readRef(repository, RefName.ofBranch(branch)),
          repository::readChangeset);
    } else {
      RefService.checkSameSide(
          stack.getTop().id(),
          stack.getLandedTop().changeset(),
          this.onto.getLandedTop().changeset());
    }
    content = new DraftContent(repository, caller);
    landedDrafts = new LandedDrafts(stack, this.onto);
    rules = new RewriteRules(landedDrafts, this.onto, branch, caller.subject(), rights);
    hasResolutions = !resolutions.isEmpty();
    for (Resolution resolution : resolutions) {
      this.resolutions
          .computeIfAbsent(Optional.ofNullable(resolution.draft()), _ -> new ArrayList<>())
          .add(resolution.edit());
    }
    top = this.onto;
  }

  /**
   * Returns the new top draft, or {@code onto} if no draft changes anything there. Returns null if
   * another update of one of the changes came first.
   */
  @Nullable ChangesetId rebaseStack(List<RepositoryPath> requiredPaths) {
    ConflictException conflict = stageStack(false).conflict();
    if (conflict != null) {
      throw conflict;
    }
    orphanedPaths.addAll(requiredPaths);
    if (topChange != null && !orphanedPaths.isEmpty()) {
      orphanedPaths.addAll(topChange.requireUnchanged());
      top = top.truncateAt(top.getTop().position() - 1);
      stageDraft(replacements.removeLast().source(), topChange);
    }
    ChangesetId result = top.getTop().id();
    if (rejection != null) {
      if (replacements.isEmpty()
          || repository.getDrafts().readStatuses(List.of(result)).isEmpty()) {
        throw rejection;
      }
      return result;
    }
    if (replacements.isEmpty() && (droppedDrafts.isEmpty() || !closesEmptyStack())) {
      return result;
    }
    DraftUpdate.Publish publish =
        new DraftUpdate.Publish(replacements, droppedDrafts, List.copyOf(expectations));
    return repository.getDrafts().tryPublishDrafts(caller, publish) ? result : null;
  }

  /**
   * Returns whether a rebase that leaves no draft supersedes its sources. A draft {@code onto} may
   * never land, and nothing would then propose their edits. Nor does another target stand in for
   * theirs.
   */
  boolean closesEmptyStack() {
    return keepsTarget(stack.getTop()) && (!onto.getTop().changeset().isDraft() || hasResolutions);
  }

  private boolean keepsTarget(Step draft) {
    return Objects.equals(branch, draft.changeset().findBranch());
  }

  /** Stages the drafts up to the first conflict, and that draft with its markers. */
  RebasePreview previewStack() {
    RebasePreview preview = stageStack(true);
    if (rejection != null) {
      throw rejection;
    }
    return preview;
  }

  private RebasePreview stageStack(boolean stagesConflict) {
    landedDrafts.checkNotAbandoned();
    List<PendingDraft> drafts = landedDrafts.listPendingDrafts();
    if (isInPlace(drafts)) {
      top = stack.truncateAt(drafts.getLast().draft().position());
      drafts = List.of();
    }
    RequiredPaths.checkUnchanged(drafts, stack, rules);
    for (PendingDraft pending : drafts) {
      Step draft = pending.draft();
      AppliedChange change = applyDraft(pending);
      boolean isResolved = change.hasConflicts();
      ChangeRecord record = landedDrafts.findRecord(draft.id());
      boolean isTop = draft.id().equals(stack.getTop().id());
      if (record != null && rejection == null) {
        rejection = rules.findReplacement(record, draft.id(), isTop, isResolved || hasResolutions);
      }
      if (isResolved) {
        List<FileEdit> edits = new ArrayList<>();
        Stream.of(Optional.<ChangesetId>empty(), Optional.of(draft.id()))
            .forEach(key -> edits.addAll(requireNonNullElse(resolutions.remove(key), List.of())));
        change.resolveConflicts(draft.changeset(), edits);
      }
      if (change.hasConflicts()) {
        return stopAtConflict(draft, change, stagesConflict);
      }
      checkResolutionsUsed(Optional.of(draft.id()));
      recreateDraft(draft, change, record, isResolved, isTop);
    }
    List.copyOf(resolutions.keySet()).forEach(this::checkResolutionsUsed);
    return new RebasePreview(top.getTop().id(), top.getTop().id(), null);
  }

  /**
   * A stack that is already on {@code onto} is its own result, unless a draft of it is outdated.
   */
  private boolean isInPlace(List<PendingDraft> drafts) {
    return !hasResolutions
        && !drafts.isEmpty()
        && keepsTarget(stack.getTop())
        && onto.getTop().id().equals(drafts.getFirst().draft().changeset().parent())
        && drafts.stream().map(each -> each.draft().id()).allMatch(this::isCurrent);
  }

  private boolean isCurrent(ChangesetId draft) {
    ChangeRecord record = landedDrafts.findRecord(draft);
    return record == null
        || (!record.isDiscarded()
            && rules.hasTarget(record)
            && !hasLandedElsewhere(record, draft)
            && landedDrafts.hasSameEdits(draft, record.getLatest().draft()));
  }

  /** Such a draft cannot land again, although the target of this rebase lacks it. */
  private boolean hasLandedElsewhere(ChangeRecord record, ChangesetId draft) {
    DraftStatus.Landing landing = record.getMember(draft).landing();
    return landing != null
        && !Objects.equals(branch, repository.readChangeset(landing.changeset()).findBranch());
  }

  private AppliedChange applyDraft(PendingDraft pending) {
    Changeset draft = pending.draft().changeset();
    Ancestry parent = stack.truncateAt(pending.draft().position() - 1);
    content.setHasLaterDraft(!pending.draft().id().equals(stack.getTop().id()));
    Amendment change =
        pending.olderVersion() == null
            ? new Amendment(parent, Delta.readChange(repository, draft))
            : Amendment.stageAmendment(content, parent, draft, pending.olderVersion());
    return new AppliedChange(
        content, change.delta(), change.base(), top, onto.getTop().changeset().root());
  }

  private void checkResolutionsUsed(Optional<ChangesetId> draft) {
    List<FileEdit> edits = resolutions.get(draft);
    if (edits != null) {
      throw rejection != null
          ? rejection
          : Resolutions.createError(
              edits.getFirst().path(),
              "does not conflict" + draft.map(id -> " in draft=" + id).orElse(""));
    }
  }

  private RebasePreview stopAtConflict(Step draft, AppliedChange change, boolean stagesConflict) {
    if (rejection != null) {
      throw rejection;
    }
    ChangesetId parent = top.getTop().id();
    ConflictException conflict =
        change.createConflictError("draft=" + draft.id(), onto.getTop().id(), draft.id());
    if (stagesConflict) {
      change.keepMergedVersions();
      recreateDraft(draft, change, null, false, false);
    }
    return new RebasePreview(parent, top.getTop().id(), conflict);
  }

  /** Stages the result of {@code change}, or drops {@code draft} if that changes nothing. */
  private void recreateDraft(
      Step draft,
      AppliedChange change,
      @Nullable ChangeRecord record,
      boolean isResolved,
      boolean isTop) {
    Description description = draft.changeset().description();
    List<FileChange> listedFiles = Delta.readFiles(repository, draft.changeset());
    Map<RepositoryPath, FileEdit> edits = change.listEdits();
    orphanedPaths.addAll(
        Text.parsePaths(Blobs.readText(repository, description.requireUnchanged())));
    if (record != null) {
      expectations.add(record.toExpectation());
    }
    if (edits.isEmpty()) {
      // A resolution that leaves nothing also replaces the change's open draft on a later base.
      ChangesetId open = isResolved && record != null ? record.findOpenDraft() : null;
      if (keepsTarget(draft)) {
        droppedDrafts.add(
            new DraftUpdate.DroppedDraft(
                requireNonNullElse(open, draft.id()), onto.getLandedTop().position()));
      }
      listedFiles.forEach(file -> orphanedPaths.add(file.path()));
      MergeMemory.getCurrent()
          .retainBytes(
              2
                  * listedFiles.stream()
                      .map(FileChange::path)
                      .mapToLong(HeapSizes::estimatePathBytes)
                      .sum());
      return;
    }
    if (record != null && rejection == null) {
      rejection = rules.findClosure(record, draft.id(), isTop);
    }
    // The conflict rule checks every listed file, including one that the draft no longer changes.
    for (FileChange file : listedFiles) {
      TreeValue value = file.isDeletion() ? null : change.getFile(file.path());
      if (value != null) {
        edits.putIfAbsent(file.path(), FileEdit.of(file.path(), value, null));
      }
    }
    Lineage lineage =
        record == null ? Lineage.ORIGINAL : rules.createLineage(record, draft.id(), isResolved);
    stageDraft(
        draft.id(),
        new Change(
            top.getTop().id(),
            description.author(),
            Blobs.readText(repository, description.message()),
            List.copyOf(edits.values()),
            List.of(),
            (change.hasCollision() ? lineage.withCollision() : lineage).withBranch(branch)));
  }

  private void stageDraft(ChangesetId source, Change change) {
    topChange =
        new Change(
            change.base(),
            change.author(),
            change.message(),
            change.files(),
            orphanedPaths,
            change.lineage());
    orphanedPaths.clear();
    top = top.appendDraft(content.stageDraft(requireNonNull(topChange)));
    replacements.add(new DraftUpdate.Replacement(source, top.getTop().id()));
  }
}
