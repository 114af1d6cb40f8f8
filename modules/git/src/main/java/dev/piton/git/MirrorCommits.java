package dev.piton.git;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Recognizes the commits that were exported from this cluster. Thread-safe. */
record MirrorCommits(GitSource git, Repository repository) {
  /** Importing such a commit would apply its changeset again, over whatever has landed since. */
  void checkNotMirrored(GitCommit commit) throws IOException {
    ChangesetId source = ChangesetTrailer.findChangeset(commit.message());
    if (hasChangeset(source)) {
      throw PitonException.invalidRequest(
          "it was exported from changeset %s: the branch now mirrors main, so stop importing it"
              .formatted(source));
    }
  }

  /**
   * After a restore, a mirror has commits whose changesets are still on main, and then commits
   * whose changesets were lost. Returns the number of the former, or 0 for any other branch.
   */
  int countRestoredCommits(List<ObjectId> commits) throws IOException {
    int trailerCount = 0;
    while (trailerCount < commits.size() && git.readTrailer(commits.get(trailerCount)) != null) {
      trailerCount++;
    }
    int low = 0;
    int high = trailerCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hasChangeset(git.readTrailer(commits.get(middle)))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < trailerCount ? low : 0;
  }

  private boolean hasChangeset(@Nullable ChangesetId source) throws IOException {
    return source != null
        && Changesets.findIfPresent(() -> repository.readChangeset(source)) != null;
  }
}
