package dev.piton.git;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitIdentity;
import dev.piton.model.git.GitMapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Recognizes the commits that were exported from this cluster. Thread-safe. */
record MirrorCommits(GitSource git, Repository repository) {
  /** Importing such a commit would apply its changeset again, over whatever has landed since. */
  void checkNotMirrored(GitCommit commit) throws IOException {
    ChangesetId source = ChangesetTrailer.findChangeset(commit.message());
    if (hasChangeset(source)) {
      throw createMirroredError("it", source);
    }
  }

  /** Returns whether {@code commit} has a trailer, and its parent has none. */
  boolean isFirstMirrorCommit(GitCommit commit) throws IOException {
    return ChangesetTrailer.findChangeset(commit.message()) != null
        && !commit.parents().isEmpty()
        && git.readTrailer(commit.parents().getFirst()) == null;
  }

  /**
   * After a restore, a mirror has commits whose changesets are still on main, and then commits
   * whose changesets were lost. Returns the number of commits before the latter; a full export's
   * commits have no trailer, and count too. If none was lost and the branch has other new commits,
   * throws before anything lands. Returns 0 for any other branch.
   */
  int countRestoredCommits(List<ObjectId> commits, ResumePoint resumePoint) throws IOException {
    List<Integer> trailerIndexes = new ArrayList<>();
    for (int index = 0; index < commits.size(); index++) {
      if (git.readTrailer(commits.get(index)) != null) {
        trailerIndexes.add(index);
      }
    }

    int count =
        countPrefix(
            trailerIndexes.size(),
            index -> hasChangeset(git.readTrailer(commits.get(trailerIndexes.get(index)))));
    if (count == 0) {
      return countFullExportCommits(commits, resumePoint);
    }
    if (count == trailerIndexes.size()
        && count
                + countFullExportCommits(commits.subList(0, trailerIndexes.getFirst()), resumePoint)
            < commits.size()) {
      ObjectId first = commits.get(trailerIndexes.getFirst());
      throw createMirroredError("commit " + first.name(), git.readTrailer(first));
    }
    return trailerIndexes.get(count - 1) + 1;
  }

  /**
   * A commit of carried lands names the changeset of its parent. Importing the parent can create
   * the same changeset again, so only after that does {@link #countRestoredCommits} know whether
   * the lands were lost. The first commit always counts.
   */
  int countCommitsBeforeCarriedLands(List<ObjectId> commits) throws IOException {
    for (int index = 1; index < commits.size(); index++) {
      ChangesetId source = git.readTrailer(commits.get(index));
      if (source != null && isCarriedLands(commits.get(index), commits.get(index - 1), source)) {
        return index;
      }
    }
    return commits.size();
  }

  /** Up to 0.6.0, such a commit repeated its parent's message. */
  private boolean isCarriedLands(ObjectId commit, ObjectId parent, ChangesetId source)
      throws IOException {
    String message = git.readCommit(commit).message();
    return message.equals(ChangesetTrailer.describeCarriedLands(source))
        || message.equals(
            ChangesetTrailer.appendLegacyTrailer(git.readCommit(parent).message(), source));
  }

  /** Such a commit has the position, the author, the time and the message of a land. */
  private int countFullExportCommits(List<ObjectId> commits, ResumePoint resumePoint)
      throws IOException {
    long firstSequence = resumePoint.lastImportedSequence() + 1;
    int count =
        countPrefix(
            (int) Math.min(commits.size(), resumePoint.tip().sequence() - firstSequence + 1),
            index -> {
              Description land = readHeader(firstSequence + index).changeset().description();
              String author = new GitIdentity(land.author(), land.time()).formatHeader();
              String message =
                  Retries.sendRequest(() -> Blobs.readText(repository, land.message()));
              return git.readCommitText(commits.get(index))
                  .endsWith(
                      "\nauthor %s\ncommitter %s\n\n%s"
                          .formatted(author, author, GitMapping.formatMessage(message)));
            });
    return count;
  }

  private interface IndexPredicate {
    boolean test(int index) throws IOException;
  }

  /**
   * Returns how many indexes below {@code size} satisfy {@code predicate}. They must be a prefix.
   */
  private static int countPrefix(int size, IndexPredicate predicate) throws IOException {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Changesets.Header readHeader(long sequence) throws IOException {
    return Changesets.readHistory(
            repository, HistoryQuery.ofLastChange(RepositoryPath.ROOT, sequence))
        .getFirst();
  }

  /** A commit that was cherry-picked from a draft or a branch names a changeset too. */
  private boolean hasChangeset(@Nullable ChangesetId source) throws IOException {
    Changeset changeset =
        source == null ? null : Changesets.findIfPresent(() -> repository.readChangeset(source));
    return changeset != null && changeset.isOnMain();
  }

  private static PitonException createMirroredError(
      String commitName, @Nullable ChangesetId source) {
    return PitonException.invalidRequest(
        "%s was exported from changeset %s: the branch now mirrors main, so stop importing it"
            .formatted(commitName, source));
  }
}
