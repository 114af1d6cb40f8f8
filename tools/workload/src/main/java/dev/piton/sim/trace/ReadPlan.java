package dev.piton.sim.trace;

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
    LAZY_MOUNT;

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

  public ReadPlan withAccess(Access access) {
    return new ReadPlan(reads, access, sample);
  }
}
