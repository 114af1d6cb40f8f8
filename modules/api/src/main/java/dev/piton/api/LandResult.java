package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a land that was not rejected. */
public sealed interface LandResult {
  /**
   * Durable on a quorum, and permanently on main or its branch. For several changesets, the top
   * one.
   *
   * @param sequence {@link #ON_BRANCH} unless it is on main
   * @param isReplayed whether this repeats the result of an earlier request with the same key, so
   *     that later changesets may have undone it. After a failover, the earlier request can be an
   *     attempt of the same call
   */
  record Landed(ChangesetId changeset, long sequence, boolean isReplayed) implements LandResult {
    /** No land on main has this sequence. */
    public static final long ON_BRANCH = 0;

    public Landed(ChangesetId changeset, long sequence) {
      this(changeset, sequence, false);
    }

    /** Returns null for a land on a branch. */
    public @Nullable Long findSequence() {
      return sequence == ON_BRANCH ? null : sequence;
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
