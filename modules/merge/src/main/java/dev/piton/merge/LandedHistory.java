package dev.piton.merge;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches the history of main or of a release branch, as the conflict rule does. */
public final class LandedHistory {
  private LandedHistory() {}

  /**
   * Returns the first changeset after {@code position} and through {@code tip} that touched one of
   * up to 1,024 {@code paths}, or null.
   */
  public static @Nullable ChangesetId findFirstTouch(
      Repository repository, Set<RepositoryPath> paths, long position, ChangesetId tip) {
    Ancestry ancestry = Ancestry.readAncestry(repository, tip);
    return ancestry.readSteps(paths, position, ancestry.getTop().position(), false, 1).stream()
        .map(Ancestry.Step::id)
        .findFirst()
        .orElse(null);
  }
}
