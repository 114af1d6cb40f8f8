package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;

/** The outcome of a land that was not rejected. */
public sealed interface LandResult {
  /**
   * Durable on a quorum and on main permanently. For several changesets, the top one.
   *
   * @param isReplayed whether this repeats the result of an earlier request with the same key, so
   *     that later changesets may have undone it. After a failover, the earlier request can be an
   *     attempt of the same call
   */
  record Landed(ChangesetId changeset, long sequence, boolean isReplayed) implements LandResult {
    public Landed(ChangesetId changeset, long sequence) {
      this(changeset, sequence, false);
    }

    /** Returns the response to a repetition of the request. */
    public Landed toReplay() {
      return new Landed(changeset, sequence, true);
    }
  }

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
