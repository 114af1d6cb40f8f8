package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftStatus;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.LogEntries.Header;
import java.util.List;
import java.util.Map;

/** Keeps the rebase of an open draft from restoring the old content of a resolved lower draft. */
final class SupersededDrafts {
  private SupersededDrafts() {}

  /**
   * Throws CONFLICT if the change of one of {@code drafts} has neither an open draft nor a land
   * after {@code baseSequence}: a rebase dropped it, or its rebase was abandoned.
   */
  static void checkNotClosed(
      List<Header> drafts, Map<ChangesetId, DraftStatus> statuses, long baseSequence) {
    for (Header draft : drafts) {
      DraftStatus status = statuses.get(draft.id());
      if (status != null
          && status.openDraft() == null
          && status.landings().stream().noneMatch(landing -> landing.sequence() > baseSequence)) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the lower draft="
                + draft.id()
                + " is closed, because a rebase dropped it or was abandoned, and this rebase would apply it again;"
                + " to keep it, rebase it first; to omit it, first rebase onto the changeset at which it was dropped");
      }
    }
  }

  /** Throws CONFLICT if the change of one of {@code drafts} is open with other content. */
  static void checkNotResolved(
      Repository repository, List<Header> drafts, Map<ChangesetId, DraftStatus> statuses) {
    for (Header draft : drafts) {
      DraftStatus status = statuses.get(draft.id());
      ChangesetId open = status == null ? null : status.openDraft();
      if (open != null
          && !open.equals(draft.id())
          && !isCleanRebase(repository, draft.changeset(), repository.readChangeset(open))) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the lower draft=%s was superseded by draft=%s, which has other content; rebase onto that draft first"
                .formatted(draft.id(), open));
      }
    }
  }

  /**
   * Returns whether {@code source}, applied to the parent of {@code rebase}, gives {@code rebase}.
   */
  static boolean isCleanRebase(Repository repository, Changeset source, Changeset rebase) {
    MergeMemory.getCurrent().beginMerge(MergeMemory.estimateListBytes(repository, source.files()));
    Map<RepositoryPath, MergedFile> files =
        TreeMerge.mergeDelta(
                new ScratchContent(repository).discardWrites(),
                Delta.readChange(repository, source),
                Ancestry.readAncestry(repository, requireNonNull(source.parent())),
                Ancestry.readAncestry(repository, requireNonNull(rebase.parent())))
            .getFiles();
    PathValues tree = new PathValues(repository, rebase.root());
    tree.loadPaths(files.keySet());
    return files.values().stream()
            .allMatch(file -> FileMerge.isSame(file.value(), tree.getFile(file.inputs().path())))
        && rebase.files().getFileCount() <= files.size()
        && Delta.readFiles(repository, rebase).stream()
            .allMatch(file -> files.containsKey(file.path()));
  }
}
