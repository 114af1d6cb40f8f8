package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a rebase from restoring content that a resolution replaced or discarded. */
final class SupersededDrafts {
  private SupersededDrafts() {}

  /**
   * Throws CONFLICT if the change of {@code status} has neither an open draft nor a final land
   * after the stack's base: a rebase dropped it, or its rebase was abandoned.
   */
  static void checkNotClosed(Ancestry stack, DraftStatus status) {
    Repository repository = stack.repository();
    boolean isTop = status.draft().equals(stack.getTop().id());
    if (status.openDraft() != null
        || endsWithLand(stack, status)
        || isReopened(repository, status.draft())) {
      return;
    }
    throw new PitonException(
        ErrorCode.CONFLICT,
        isTop
            ? "draft=%s is closed, because a rebase dropped it or moved it before its change's land, so only subject=%s can apply it again, with as_author=true or piton rebase --as-author"
                .formatted(status.draft(), PitonException.quoteValue(status.owner()))
            : "the lower draft="
                + status.draft()
                + " is closed, because a rebase dropped it, moved it before its change's land or was abandoned, and this rebase would apply it again;"
                + " to keep it, rebase it first; to omit it, first rebase onto the changeset at which it was dropped");
  }

  /**
   * Returns whether a later draft of the change has edits that {@code subject} did not make: it is
   * another's, and no clean rebase of the draft of {@code status} or of one of {@code subject}.
   */
  static boolean hasEditsOfAnother(
      Repository repository, DraftStatus status, @Nullable String subject) {
    Changeset source = repository.readChangeset(status.draft());
    List<Changeset> laterDrafts =
        Stream.of(DraftState.OPEN, DraftState.SUPERSEDED, DraftState.LANDED)
            .flatMap(state -> streamDrafts(repository, status, state))
            .filter(entry -> !entry.changeset().equals(status.draft()))
            .filter(entry -> !entry.time().isBefore(source.description().time()))
            .map(entry -> repository.readChangeset(entry.changeset()))
            .toList();
    Predicate<Changeset> isOwn = draft -> draft.description().subject().equals(subject);
    for (Changeset draft : laterDrafts) {
      Stream<Changeset> ownDrafts =
          laterDrafts.stream().filter(isOwn).filter(own -> Counterparts.isOlder(own, draft));
      if (!isOwn.test(draft)
          && Stream.concat(ownDrafts, Stream.of(source))
              .noneMatch(known -> isCleanRebase(repository, known, draft, Set.of()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether main has touched a file of {@code drafts} after {@code baseSequence}. A rebase
   * onto that base may then be a delayed one, which precedes a resolution.
   */
  static boolean isBaseOutdated(
      Repository repository, long baseSequence, List<ChangesetId> drafts) {
    Ancestry main = Ancestry.readAncestry(repository, repository.readMain().changeset());
    Set<RepositoryPath> paths =
        drafts.stream()
            .flatMap(draft -> Delta.readFiles(repository, repository.readChangeset(draft)).stream())
            .map(FileChange::path)
            .collect(Collectors.toSet());
    return !main.readSteps(paths, baseSequence, main.getTop().position(), false, 1).isEmpty();
  }

  /**
   * Returns a staged draft that records the drop of a draft that had landed, or null if the states
   * show the drop. No state does if the change ends with its land. The marker is a copy of the
   * draft on its old base, which precedes that land, so it is listed as superseded.
   */
  static @Nullable ChangesetId stageDropMarker(
      Ancestry stack, Caller caller, DraftStatus status, long ontoSequence) {
    if (status.openDraft() != null
        || !endsWithLand(stack, status)
        || status.landings().getLast().sequence() > ontoSequence) {
      return null;
    }
    Repository repository = stack.repository();
    Changeset draft = repository.readChangeset(status.draft());
    return repository
        .getDrafts()
        .stageDraft(
            caller.deriveDraftKey(status.draft()),
            Change.of(
                    requireNonNull(draft.parent()),
                    draft.description().author(),
                    formatMarkerMessage(status),
                    Delta.readFiles(repository, draft).stream()
                        .map(file -> FileEdit.of(file.path(), file.value(), null))
                        .toList())
                .withLineage(null));
  }

  /** This is a stored format. No other draft of the change can know the id of its latest land. */
  private static String formatMarkerMessage(DraftStatus status) {
    return "Dropped by a rebase after it landed as " + status.landings().getLast().changeset();
  }

  /**
   * If a concurrent rebase reopened the change, this one's publication fails and it starts again.
   */
  private static boolean isReopened(Repository repository, ChangesetId draft) {
    return repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft() != null;
  }

  /**
   * Returns whether the change landed after the stack's base, and no later rebase dropped it or was
   * closed.
   */
  private static boolean endsWithLand(Ancestry stack, DraftStatus status) {
    if (status.landings().isEmpty()
        || status.landings().getLast().sequence() <= stack.stack().getBaseSequence()) {
      return false;
    }
    Repository repository = stack.repository();
    Predicate<DraftEntry> followsLand =
        entry ->
            (entry.message().equals(formatMarkerMessage(status))
                    && Lineage.isUnrecorded(repository.readChangeset(entry.changeset())))
                || DraftStack.readStack(repository, entry.parent()).getBaseSequence()
                    >= status.landings().getLast().sequence();
    return streamDrafts(repository, status, DraftState.SUPERSEDED).noneMatch(followsLand)
        && streamDrafts(repository, status, DraftState.ABANDONED).noneMatch(followsLand);
  }

  /** Returns the drafts of the change of {@code status} that are in {@code state}. */
  private static Stream<DraftEntry> streamDrafts(
      Repository repository, DraftStatus status, DraftState state) {
    DraftQuery query =
        new DraftQuery(state, null, status.change(), List.of(), DraftQuery.DEFAULT_LIMIT, null);
    List<DraftEntry> entries = new ArrayList<>();
    do {
      DraftPage page = repository.getDrafts().listDrafts(query);
      entries.addAll(page.drafts());
      query = query.withCursor(page.next());
    } while (query.cursor() != null);
    return entries.stream();
  }

  /**
   * Throws CONFLICT if the change of {@code draft} is open with other content, or else has last
   * landed as a newer draft with other content, between the stack's base and {@code ontoSequence}.
   *
   * @param reviewedPaths the paths of the draft's files that conflict in this rebase
   */
  static void checkNotResolved(
      Ancestry stack, long ontoSequence, DraftStatus draft, Set<RepositoryPath> reviewedPaths) {
    ChangesetId successor = findSuccessor(stack, ontoSequence, draft);
    Repository repository = stack.repository();
    if (successor == null || successor.equals(draft.draft())) {
      return;
    }
    Changeset source = repository.readChangeset(draft.draft());
    Changeset rebase = repository.readChangeset(successor);
    if ((draft.openDraft() != null || !Counterparts.isOlder(rebase, source))
        && !isCleanRebase(repository, source, rebase, reviewedPaths)) {
      boolean isTop = draft.draft().equals(stack.getTop().id());
      String recovery =
          isTop
              ? "rebase that draft instead"
              : draft.openDraft() != null
                  ? "rebase onto that draft first"
                  : "rebase that draft first, and this one onto the result";
      throw new PitonException(
          ErrorCode.CONFLICT,
          "%sdraft=%s was superseded by draft=%s, which has other content; %s"
              .formatted(isTop ? "" : "the lower ", draft.draft(), successor, recovery));
    }
  }

  /** Returns the change's open draft, or else its last one to land between the two bases. */
  static @Nullable ChangesetId findSuccessor(Ancestry stack, long ontoSequence, DraftStatus draft) {
    ChangesetId successor = draft.openDraft();
    for (DraftStatus.Landing landing : draft.landings().reversed()) {
      if (successor == null
          && landing.sequence() > stack.stack().getBaseSequence()
          && landing.sequence() <= ontoSequence) {
        successor = landing.draft();
      }
    }
    return successor;
  }

  /**
   * Returns whether {@code source}, applied to the parent of {@code rebase}, gives {@code rebase}.
   *
   * @param ignoredPaths files that may differ. If there is one, {@code rebase} may also add files
   */
  static boolean isCleanRebase(
      Repository repository, Changeset source, Changeset rebase, Set<RepositoryPath> ignoredPaths) {
    MergeResult result = mergeDraft(repository, source, requireNonNull(rebase.parent()));
    Map<RepositoryPath, MergedFile> files = result.getFiles();
    Set<RepositoryPath> conflictPaths = new HashSet<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      if (file.listPaths().stream().anyMatch(ignoredPaths::contains)) {
        conflictPaths.addAll(file.listPaths());
      }
    }
    conflictPaths.forEach(files::remove);
    // A resolution may move a conflicting file to a path that the draft frees.
    if (!conflictPaths.isEmpty()) {
      for (FileChange file : Delta.readFiles(repository, rebase)) {
        if (file.copySource() != null && conflictPaths.contains(file.copySource().path())) {
          files.remove(file.path());
        }
      }
    }
    PathValues tree = new PathValues(repository, rebase.root());
    tree.loadPaths(files.keySet());
    if (!files.values().stream()
        .allMatch(file -> FileMerge.isSame(file.value(), tree.getFile(file.inputs().path())))) {
      return false;
    }
    return !ignoredPaths.isEmpty()
        || (rebase.files().getFileCount() <= files.size()
            && Delta.readFiles(repository, rebase).stream()
                .allMatch(file -> files.containsKey(file.path())));
  }

  /** Applies {@code source} to {@code parent}, and stores nothing. */
  static MergeResult mergeDraft(Repository repository, Changeset source, ChangesetId parent) {
    MergeMemory.getCurrent().beginMerge(MergeMemory.estimateListBytes(repository, source.files()));
    return TreeMerge.mergeDelta(
        new ScratchContent(repository).discardWrites(),
        Delta.readChange(repository, source),
        Ancestry.readAncestry(repository, requireNonNull(source.parent())),
        Ancestry.readAncestry(repository, parent));
  }
}
