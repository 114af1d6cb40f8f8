package dev.piton.query.merge;

import dev.piton.api.Blobs;
import dev.piton.api.DraftStatus;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.merge.Ancestry.Step;
import dev.piton.query.read.LogEntries.Header;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@code require_unchanged} across a rebase, which moves the base from which it applies.
 * Only the subject that started a change may accept that one of its required paths has changed.
 */
final class RequiredPaths {
  private static final int PAGE_CHANGESET_COUNT = 64;

  private RequiredPaths() {}

  /**
   * Throws CONFLICT if {@code onto} touched a required path of a change that {@code subject} did
   * not start.
   */
  static void checkUnchanged(
      @Nullable String subject,
      List<Header> drafts,
      Ancestry stack,
      Ancestry onto,
      Map<ChangesetId, DraftStatus> statuses) {
    // The lower drafts of the stack were part of each draft's base.
    Set<Long> ownPositions =
        new HashSet<>(Counterparts.findPositions(stack, onto, statuses).values());
    for (Header draft : drafts) {
      Description description = draft.changeset().description();
      DraftStatus status = statuses.get(draft.id());
      String owner = status == null ? description.subject() : status.owner();
      if (owner.equals(subject)) {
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
              ownPositions.contains(position)
                  ? null
                  : findTouchedPath(onto.repository(), step, paths);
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

  private static @Nullable RepositoryPath findTouchedPath(
      Repository repository, Step step, Set<RepositoryPath> paths) {
    Iterator<FileChange> files = step.changeset().files().iterateFiles(repository::readObject);
    while (files.hasNext()) {
      RepositoryPath path = files.next().path();
      while (!path.isRoot() && !paths.contains(path)) {
        path = path.getParent();
      }
      if (paths.contains(path)) {
        return path;
      }
    }
    return null;
  }
}
