package dev.piton.git;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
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

  /**
   * After a restore, a mirror has commits whose changesets are still on main, and then commits
   * whose changesets were lost. Returns the number of commits before the latter; a full export's
   * commits have no trailer, and count too. If none was lost, throws before anything lands. Returns
   * 0 for any other branch.
   */
  int countRestoredCommits(List<ObjectId> commits) throws IOException {
    List<Integer> trailerIndexes = new ArrayList<>();
    for (int index = 0; index < commits.size(); index++) {
      if (git.readTrailer(commits.get(index)) != null) {
        trailerIndexes.add(index);
      }
    }

    int low = 0;
    int high = trailerIndexes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hasChangeset(git.readTrailer(commits.get(trailerIndexes.get(middle))))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == 0) {
      return 0;
    }
    if (low == trailerIndexes.size()) {
      ObjectId first = commits.get(trailerIndexes.getFirst());
      throw createMirroredError("commit " + first.name(), git.readTrailer(first));
    }
    return trailerIndexes.get(low - 1) + 1;
  }

  private boolean hasChangeset(@Nullable ChangesetId source) throws IOException {
    return source != null
        && Changesets.findIfPresent(() -> repository.readChangeset(source)) != null;
  }

  private static PitonException createMirroredError(
      String commitName, @Nullable ChangesetId source) {
    return PitonException.invalidRequest(
        "%s was exported from changeset %s: the branch now mirrors main, so stop importing it"
            .formatted(commitName, source));
  }
}
