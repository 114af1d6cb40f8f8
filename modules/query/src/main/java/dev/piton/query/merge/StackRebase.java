package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rebase of a stack: selects the drafts to apply, and stages and publishes the results of their
 * {@link StackMerge}. Not thread-safe.
 */
final class StackRebase implements StackMerge.DraftSink {
  private final Repository repository;
  private final Caller caller;
  private final DraftContent content;
  private final Ancestry stack;
  private final Ancestry ontoStack;
  private final ChangesetId onto;
  private final Map<ChangesetId, DraftStatus> statuses;
  private final List<FileEdit> resolutions;

  /** The paths that the conflict rule checks for dropped drafts, which another draft takes over. */
  private final List<RepositoryPath> orphanedPaths = new ArrayList<>();

  /** The staged draft for each source, lowest first. None is listed unless the rebase succeeds. */
  private final List<DraftUpdate.Replacement> replacements = new ArrayList<>();

  private final List<DraftUpdate.DroppedDraft> droppedDrafts = new ArrayList<>();

  private final Map<DraftStatus, Set<RepositoryPath>> reviewedPathsByDraft = new LinkedHashMap<>();
  private final Set<ChangesetId> draftsWithCleanEdits = new HashSet<>();

  /** The rebase of one of these is no merge of the whole draft, so it looks like other content. */
  private final Set<ChangesetId> amendments = new HashSet<>();

  private boolean isPreview;
  private boolean mayRestore;

  /** The subject whose rights as an author this rebase has, or null if it has none. */
  private @Nullable String authorSubject;

  private ChangesetId top;
  private @Nullable Change topChange;

  StackRebase(
      Repository repository,
      Caller caller,
      DraftStack stack,
      ChangesetId onto,
      List<FileEdit> resolutions) {
    this.repository = repository;
    this.caller = caller;
    this.stack = new Ancestry(repository, stack);
    this.onto = onto;
    this.resolutions = resolutions;
    content = new DraftContent(repository, caller);
    ontoStack = Ancestry.readAncestry(repository, onto);
    statuses = Counterparts.readStatuses(this.stack, ontoStack);
    top = onto;
  }

  /**
   * Returns the new top draft, or {@code onto} if no draft changes anything there. Returns null if
   * another attempt with the caller's key, or another rebase of its drafts, was published first.
   */
  @Nullable ChangesetId rebaseStack(List<RepositoryPath> requiredPaths, AuthorRights rights) {
    authorSubject = rights == AuthorRights.NONE ? null : caller.subject();
    mayRestore = rights == AuthorRights.RESTORE;
    ChangesetId result = stageStack(requiredPaths);
    if (!replacements.isEmpty()
        || (!droppedDrafts.isEmpty()
            && closesEmptyStack(ontoStack.getTop().changeset(), resolutions))) {
      return publishDrafts() ? result : null;
    }
    return result;
  }

  /**
   * Returns whether a rebase that leaves no draft supersedes its sources. A draft {@code onto} may
   * never land, and nothing would then propose their edits.
   */
  static boolean closesEmptyStack(Changeset onto, List<FileEdit> resolutions) {
    return !onto.isDraft() || !resolutions.isEmpty();
  }

  /** Returns false if another publication came first. */
  private boolean publishDrafts() {
    List<DraftUpdate.Replacement> markers = new ArrayList<>();
    List<DraftUpdate.DroppedDraft> markedDrafts = new ArrayList<>();
    for (DraftUpdate.DroppedDraft dropped : droppedDrafts) {
      DraftStatus status = statuses.get(dropped.source());
      ChangesetId marker =
          status == null
              ? null
              : SupersededDrafts.stageDropMarker(stack, caller, status, dropped.baseSequence());
      if (marker != null) {
        markers.add(new DraftUpdate.Replacement(dropped.source(), marker));
        markedDrafts.add(dropped);
      }
    }
    List<DraftUpdate.Expectation> expectations = listExpectations(markedDrafts);
    // The base of a publication's first draft decides which of its drafts count as landed. That of
    // a marker would close a change that this rebase applies again.
    boolean isAtomic =
        replacements.stream().noneMatch(each -> hasLanded(each.source()))
            && markers.size() + replacements.size() + droppedDrafts.size()
                <= Limits.MAX_STACK_DRAFT_COUNT;
    if (!markers.isEmpty() && !isAtomic) {
      // A dropped draft makes stores without the change rules refuse. They would open a marker.
      if (!repository
          .getDrafts()
          .tryPublishDrafts(
              caller, new DraftUpdate.Publish(markers, markedDrafts.subList(0, 1), expectations))) {
        return false;
      }
      markers.clear();
    }
    return repository
        .getDrafts()
        .tryPublishDrafts(
            caller,
            new DraftUpdate.Publish(
                Stream.concat(markers.stream(), replacements.stream()).toList(),
                droppedDrafts.stream()
                    .map(each ->
                        new DraftUpdate.DroppedDraft(
                            findDiscardedDraft(each.source()), each.baseSequence()))
                    .toList(),
                expectations));
  }

  /**
   * A resolution that leaves nothing of {@code source} replaces its change's open draft, like any
   * other resolution. A drop supersedes a draft on the same or a later base only if it names that.
   */
  private ChangesetId findDiscardedDraft(ChangesetId source) {
    DraftStatus status = statuses.get(source);
    return status != null
            && !reviewedPathsByDraft.getOrDefault(status, Set.of()).isEmpty()
            && droppedDrafts.stream().anyMatch(each -> each.source().equals(source))
        ? requireNonNullElse(status.openDraft(), source)
        : source;
  }

  private boolean hasLanded(ChangesetId draft) {
    DraftStatus status = statuses.get(draft);
    return status != null
        && status.landings().stream()
            .anyMatch(landing -> landing.sequence() > stack.stack().getBaseSequence());
  }

  /**
   * {@link #checkSupersededDrafts} holds only while the changes keep their open drafts, and a
   * marker or a delayed publication would supersede a new one.
   */
  private List<DraftUpdate.Expectation> listExpectations(
      List<DraftUpdate.DroppedDraft> markedDrafts) {
    return Stream.concat(
            reviewedPathsByDraft.keySet().stream(),
            markedDrafts.stream().map(dropped -> requireNonNull(statuses.get(dropped.source()))))
        .map(status ->
            new DraftUpdate.Expectation(findDiscardedDraft(status.draft()), status.openDraft()))
        .distinct()
        .toList();
  }

  private void checkNotAbandoned() {
    for (DraftStatus status : statuses.values()) {
      if (status.state() == DraftState.ABANDONED) {
        throw PitonException.invalidRequest("draft=" + status.draft() + " is abandoned");
      }
    }
  }

  /**
   * As {@link #rebaseStack}, but the new drafts may hold markers. They are not listed, and so
   * cannot land.
   */
  ChangesetId previewStack() {
    isPreview = true;
    return stageStack(List.of());
  }

  private ChangesetId stageStack(List<RepositoryPath> requiredPaths) {
    checkNotAbandoned();
    LandedDrafts.Selection selection = LandedDrafts.selectDrafts(stack, ontoStack, statuses);
    selection.amendedPositions().forEach(position -> amendments.add(stack.readStep(position).id()));
    List<Header> drafts = selection.drafts();
    if (resolutions.isEmpty()
        && !drafts.isEmpty()
        && onto.equals(drafts.getFirst().changeset().parent())) {
      return drafts.getLast().id();
    }
    // The rebase that follows a preview is checked.
    if (!isPreview) {
      RequiredPaths.checkUnchanged(authorSubject, drafts, stack, ontoStack, statuses);
    }
    try {
      new StackMerge(
              content,
              stack,
              ontoStack,
              selection.counterparts(),
              selection.amendedPositions(),
              this)
          .mergeDrafts(drafts, resolutions, isPreview);
    } catch (ConflictException e) {
      checkSupersededDrafts();
      throw e;
    }
    orphanedPaths.addAll(requiredPaths);
    if (topChange != null && !orphanedPaths.isEmpty()) {
      orphanedPaths.addAll(topChange.requireUnchanged());
      stageDraft(
          replacements.removeLast().source(),
          topChange.base(),
          topChange.author(),
          topChange.message(),
          topChange.files());
    }
    try {
      checkSupersededDrafts();
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.CONFLICT || !isRepeated()) {
        throw e;
      }
    }
    return top;
  }

  /** Returns whether an earlier request with the caller's key has published this result. */
  private boolean isRepeated() {
    return !replacements.isEmpty() && !repository.getDrafts().readStatuses(List.of(top)).isEmpty();
  }

  private void checkSupersededDrafts() {
    Map<ChangesetId, ChangesetId> newDrafts =
        replacements.stream()
            .collect(
                Collectors.toMap(DraftUpdate.Replacement::source, DraftUpdate.Replacement::draft));
    reviewedPathsByDraft.forEach((status, paths) -> {
      if (status.state() == DraftState.OPEN || !isChecked(status)) {
        return;
      }
      // A resolution is a review, but only the owner's can reopen a change.
      if (draftsWithCleanEdits.contains(status.draft())
          || (!isPreview && newDrafts.containsKey(status.draft()))) {
        SupersededDrafts.checkNotClosed(stack, status);
      }
      if (!hasSameTrees(status.openDraft(), newDrafts.get(status.draft()))
          && !mayReplaceAmendment(status, paths)) {
        SupersededDrafts.checkNotResolved(
            stack,
            ontoStack.stack().getBaseSequence(),
            status,
            paths.isEmpty() || mayReplaceResolution(status) ? paths : Set.of());
      }
    });
  }

  /** Returns whether two drafts make the same edits of one tree, as a repeated resolution does. */
  private boolean hasSameTrees(@Nullable ChangesetId draft, @Nullable ChangesetId other) {
    if (draft == null || other == null) {
      return false;
    }
    Changeset first = repository.readChangeset(draft);
    Changeset second = repository.readChangeset(other);
    return first.root().equals(second.root())
        && Delta.readParentRoot(repository, first).equals(Delta.readParentRoot(repository, second));
  }

  /**
   * By naming a draft that is not open, a change's owner asks for content that was dropped, or that
   * another subject replaced. Otherwise the caller may have read that draft just before the owner
   * replaced it.
   */
  private boolean isChecked(DraftStatus status) {
    DraftStatus topStatus = statuses.get(stack.getTop().id());
    ChangesetId open = status.openDraft();
    return topStatus != null
        && (topStatus.state() == DraftState.OPEN || !isPreview)
        && !(mayRestore
            && isOwner(status)
            && (open == null || status.draft().equals(topStatus.draft())));
  }

  /**
   * Returns whether the draft is an amendment, and either its successor is its rebase without a
   * resolution, or its owner names it to resolve {@code reviewedPaths} again.
   */
  private boolean mayReplaceAmendment(DraftStatus status, Set<RepositoryPath> reviewedPaths) {
    ChangesetId successor =
        SupersededDrafts.findSuccessor(stack, ontoStack.stack().getBaseSequence(), status);
    if (successor == null || !amendments.contains(status.draft())) {
      return false;
    }
    if (!reviewedPaths.isEmpty()
        && isOwner(status)
        && requireNonNull(statuses.get(stack.getTop().id())).state() != DraftState.OPEN) {
      return true;
    }
    Changeset rebase = repository.readChangeset(successor);
    DraftStack source = DraftStack.readStack(repository, status.draft());
    try {
      ChangesetId preview =
          new StackRebase(repository, caller, source, requireNonNull(rebase.parent()), List.of())
              .previewStack();
      return repository.readChangeset(preview).root().equals(rebase.root());
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        return false;
      }
      throw e;
    }
  }

  /**
   * A conflict shows only the old draft's files, so its resolution would erase what another subject
   * has changed since.
   */
  private boolean mayReplaceResolution(DraftStatus status) {
    return isPreview
        || isOwner(status)
        || !SupersededDrafts.hasEditsOfAnother(repository, status, authorSubject);
  }

  private boolean isOwner(DraftStatus status) {
    return status.owner().equals(authorSubject);
  }

  @Override
  public void recordMerge(Header source, Set<RepositoryPath> reviewedPaths, boolean hasCleanEdits) {
    DraftStatus status = statuses.get(source.id());
    if (status != null) {
      reviewedPathsByDraft.put(status, reviewedPaths);
    }
    if (hasCleanEdits) {
      draftsWithCleanEdits.add(source.id());
    }
  }

  @Override
  public ChangesetId stageTemporaryDraft(ChangesetId parent, List<FileEdit> edits) {
    return repository
        .getDrafts()
        .stageDraft(caller, Change.of(parent, caller.subject(), "Files that merged", edits));
  }

  /** Drops {@code source} if {@code edits} is empty. */
  @Override
  public ChangesetId recreateDraft(
      Header source, MergedTree tree, Map<RepositoryPath, FileEdit> edits) {
    Changeset draft = source.changeset();
    List<FileChange> listedFiles = Delta.readFiles(repository, draft);
    Description description = draft.description();
    orphanedPaths.addAll(
        Text.parsePaths(Blobs.readText(repository, description.requireUnchanged())));
    if (edits.isEmpty()) {
      droppedDrafts.add(
          new DraftUpdate.DroppedDraft(source.id(), ontoStack.stack().getBaseSequence()));
      listedFiles.forEach(file -> orphanedPaths.add(file.path()));
      return top;
    }
    // The conflict rule checks every listed file, including one that the draft no longer changes.
    for (FileChange file : listedFiles) {
      if (!file.isDeletion() && !edits.containsKey(file.path())) {
        TreeValue value = tree.getFile(file.path());
        if (value != null) {
          edits.put(file.path(), FileEdit.of(file.path(), value, null));
        }
      }
    }
    stageDraft(
        source.id(),
        top,
        description.author(),
        Blobs.readText(repository, description.message()),
        List.copyOf(edits.values()));
    return top;
  }

  private void stageDraft(
      ChangesetId source, ChangesetId base, String author, String message, List<FileEdit> edits) {
    Lineage.Kind kind = resolutions.isEmpty() ? Lineage.Kind.REBASE : Lineage.Kind.RESOLUTION;
    topChange =
        new Change(
            base,
            author,
            message,
            edits,
            orphanedPaths,
            statuses.containsKey(source)
                ? Lineage.ofRewrite(repository, kind, source)
                : Lineage.ORIGINAL);
    orphanedPaths.clear();
    content.flushBatch();
    top = repository.getDrafts().stageDraft(caller, requireNonNull(topChange));
    replacements.add(new DraftUpdate.Replacement(source, top));
  }
}
