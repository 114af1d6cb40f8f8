package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the rebase of an open draft from restoring the old content of a resolved lower draft. */
final class SupersededDrafts {
  private SupersededDrafts() {}

  /**
   * Throws CONFLICT if the change of one of {@code drafts} has neither an open draft nor a final
   * land after {@code baseSequence}: a rebase dropped it, or its rebase was abandoned.
   */
  static void checkNotClosed(
      Repository repository,
      List<Header> drafts,
      Map<ChangesetId, DraftStatus> statuses,
      long baseSequence) {
    for (Header draft : drafts) {
      DraftStatus status = statuses.get(draft.id());
      if (status != null
          && status.openDraft() == null
          && !endsWithLand(repository, status, baseSequence)
          && !isReopened(repository, draft.id())) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the lower draft="
                + draft.id()
                + " is closed, because a rebase dropped it or was abandoned, and this rebase would apply it again;"
                + " to keep it, rebase it first; to omit it, first rebase onto the changeset at which it was dropped");
      }
    }
  }

  /**
   * If a concurrent rebase reopened the change, this one's publication fails and it starts again.
   */
  private static boolean isReopened(Repository repository, ChangesetId draft) {
    return repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft() != null;
  }

  /**
   * Returns whether the change landed after {@code baseSequence}, and no later rebase was closed.
   */
  private static boolean endsWithLand(
      Repository repository, DraftStatus status, long baseSequence) {
    if (status.landings().isEmpty() || status.landings().getLast().sequence() <= baseSequence) {
      return false;
    }
    long landSequence = status.landings().getLast().sequence();
    for (DraftState state : List.of(DraftState.SUPERSEDED, DraftState.ABANDONED)) {
      ChangesetId cursor = null;
      do {
        DraftQuery query =
            new DraftQuery(
                state, null, status.change(), List.of(), DraftQuery.DEFAULT_LIMIT, cursor);
        DraftPage page = repository.getDrafts().listDrafts(query);
        for (DraftEntry entry : page.drafts()) {
          if (DraftStack.readStack(repository, entry.parent()).getBaseSequence() >= landSequence) {
            return false;
          }
        }
        cursor = page.next();
      } while (cursor != null);
    }
    return true;
  }

  /**
   * Throws CONFLICT if the change of {@code draft} is open with other content, or else has last
   * landed with other content, between the stack's base and {@code ontoSequence}.
   *
   * @param reviewedPaths the paths of the draft's files that conflict in this rebase
   */
  static void checkNotResolved(
      Ancestry stack, long ontoSequence, DraftStatus draft, Set<RepositoryPath> reviewedPaths) {
    ChangesetId successor = draft.openDraft();
    for (DraftStatus.Landing landing : draft.landings().reversed()) {
      if (successor == null
          && landing.sequence() > stack.stack().getBaseSequence()
          && landing.sequence() <= ontoSequence) {
        successor = landing.draft();
      }
    }
    Repository repository = stack.repository();
    if (successor != null
        && !successor.equals(draft.draft())
        && !isCleanRebase(
            repository,
            repository.readChangeset(draft.draft()),
            repository.readChangeset(successor),
            reviewedPaths)) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "the lower draft=%s was superseded by draft=%s, which has other content; %s"
              .formatted(
                  draft.draft(),
                  successor,
                  draft.openDraft() != null
                      ? "rebase onto that draft first"
                      : "rebase that draft first, and this one onto the result"));
    }
  }

  /**
   * Returns whether {@code source}, applied to the parent of {@code rebase}, gives {@code rebase}.
   *
   * @param ignoredPaths files that may differ. If there is one, {@code rebase} may also add files
   */
  static boolean isCleanRebase(
      Repository repository, Changeset source, Changeset rebase, Set<RepositoryPath> ignoredPaths) {
    MergeMemory.getCurrent().beginMerge(MergeMemory.estimateListBytes(repository, source.files()));
    MergeResult result =
        TreeMerge.mergeDelta(
            new ScratchContent(repository).discardWrites(),
            Delta.readChange(repository, source),
            Ancestry.readAncestry(repository, requireNonNull(source.parent())),
            Ancestry.readAncestry(repository, requireNonNull(rebase.parent())));
    Map<RepositoryPath, MergedFile> files = result.getFiles();
    for (TrackedFile file : result.getTrackedFiles()) {
      if (file.listPaths().stream().anyMatch(ignoredPaths::contains)) {
        file.listPaths().forEach(files::remove);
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
}
