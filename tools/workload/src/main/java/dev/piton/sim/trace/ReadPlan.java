package dev.piton.sim.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a large job gets its selection, and which of the files it then reads.
 *
 * @param sample below {@link #SAMPLE_COUNT}: which tenth the job reads, unless it reads all
 */
public record ReadPlan(Pattern reads, Access via, int sample) {
  public static final int SAMPLE_COUNT = 10;

  /** Every job lists all directories of its selection. */
  public enum Pattern {
    ALL,
    TENTH,
    /** The files of {@link #TENTH}, in an order in which each content selects the next path. */
    CHAIN;

    public String getWireName() {
      return TraceFields.formatKeyword(this);
    }
  }

  /** The command that makes the selection appear. */
  public enum Access {
    CHECKOUT,
    /** A mount that names the selection, which is then fetched ahead. */
    MOUNT,
    /** A mount that names no path. */
    LAZY_MOUNT,
    /** A sparse clone by stock Git, from a URL that names the selection. */
    GIT_HINT,
    /** A clone of a view that has only the selection. */
    GIT_VIEW,
    /** A sparse clone from the repository's URL. */
    GIT_PLAIN;

    public static final List<Access> GIT_CHOICES = List.of(GIT_HINT, GIT_VIEW, GIT_PLAIN);

    public boolean isGit() {
      return GIT_CHOICES.contains(this);
    }

    public boolean isMount() {
      return this == MOUNT || this == LAZY_MOUNT;
    }

    public String getWireName() {
      return TraceFields.formatKeyword(this);
    }
  }

  /** Returns null if the job reads every file. */
  public @Nullable Integer findSample() {
    return reads == Pattern.ALL ? null : sample;
  }

  /** Returns {@code READS/VIA}. */
  public String describeKind() {
    return reads.getWireName() + "/" + via.getWireName();
  }

  public ReadPlan withAccess(Access access) {
    return new ReadPlan(reads, access, sample);
  }
}
