package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;

/** The outcome of a land that was not refused. */
public sealed interface LandResult {
  /** Durable on a quorum and on main permanently. For several changesets, the top one. */
  record Landed(ChangesetId changeset, long sequence) implements LandResult {}

  /** Rejected permanently, because a committed changeset after the base touched {@code paths}. */
  record Conflict(List<RepositoryPath> paths) implements LandResult {
    public Conflict {
      paths = List.copyOf(paths);
    }
  }

  /**
   * The request may have landed or may still land. Sending it again with the same key settles the
   * outcome.
   */
  record Unknown(String reason) implements LandResult {}
}
