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

/** Keeps the rebase of an open draft from replacing a resolved lower draft with its old content. */
final class SupersededDrafts {
  private SupersededDrafts() {}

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

  private static boolean isCleanRebase(Repository repository, Changeset source, Changeset rebase) {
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
        && Delta.readFiles(repository, rebase).stream()
            .allMatch(file -> files.containsKey(file.path()));
  }
}
