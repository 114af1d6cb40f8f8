package dev.piton.merge;

import dev.piton.api.Blobs;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Repository;
import dev.piton.merge.Ancestry.Step;
import dev.piton.merge.LandedDrafts.PendingDraft;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@code require_unchanged} across a rebase, which moves the base from which it applies.
 * Only the subject that started a change may accept that one of its required paths has changed.
 */
final class RequiredPaths {
  private static final int PAGE_CHANGESET_COUNT = 64;

  private RequiredPaths() {}

  /** Throws CONFLICT if a required path of another author's change was touched. */
  static void checkUnchanged(List<PendingDraft> drafts, Ancestry stack, RewriteRules rules) {
    Ancestry onto = rules.onto();
    // The lower drafts of the stack were part of each draft's base. An amendment, a resolution or a
    // squash of one may have further edits.
    Set<Long> ownPositions = rules.drafts().collectOwnPositions();
    Set<Long> seenPositions = drafts.isEmpty() ? Set.of() : rules.drafts().collectSeenPositions();
    for (PendingDraft pending : drafts) {
      Step draft = pending.draft();
      Description description = draft.changeset().description();
      ChangeRecord record = rules.drafts().findRecord(draft.id());
      String owner = record == null ? description.subject() : record.proposer();
      if (rules.isAuthor(owner)) {
        continue;
      }
      Set<RepositoryPath> paths =
          new HashSet<>(
              Text.parsePaths(Blobs.readText(onto.repository(), description.requireUnchanged())));
      long position = stack.findCommonPosition(onto);
      List<Step> steps;
      do {
        steps =
            onto.readSteps(paths, position, onto.getTop().position(), false, PAGE_CHANGESET_COUNT);
        for (Step step : steps) {
          position = step.position();
          RepositoryPath path =
              seenPositions.contains(position)
                  ? null
                  : findTouchedPath(
                      onto.repository(),
                      step,
                      paths,
                      ownPositions.contains(position) ? draft.changeset().root() : null);
          if (path != null) {
            throw new PitonException(
                ErrorCode.CONFLICT,
                "draft=%s has require_unchanged=%s, which changeset=%s touched, so only subject=%s can rebase it, as its author"
                    .formatted(
                        draft.id(),
                        PitonException.quoteValue(path.toString()),
                        step.id(),
                        PitonException.quoteValue(owner)));
          }
        }
      } while (!steps.isEmpty());
    }
  }

  /** A file that {@code step} leaves as it is in {@code seenRoot} is not touched. */
  private static @Nullable RepositoryPath findTouchedPath(
      Repository repository, Step step, Set<RepositoryPath> paths, @Nullable TreeId seenRoot) {
    Iterator<FileChange> files = step.changeset().files().iterateFiles(repository::readObject);
    while (files.hasNext()) {
      FileChange file = files.next();
      RepositoryPath path = file.path();
      while (!path.isRoot() && !paths.contains(path)) {
        path = path.getParent();
      }
      if (paths.contains(path)
          && (seenRoot == null
              || !Objects.equals(file.value(), repository.findValue(seenRoot, file.path())))) {
        return path;
      }
    }
    return null;
  }
}
