package dev.piton.sim.trace;

import java.util.Locale;

/** The kinds of job. */
public enum Operation {
  CHECKOUT,
  CAT,
  BLAME,
  MERGE,
  WATCH,
  /** A job that gets thousands of files and reads them, as its {@link ReadPlan} says. */
  LARGE;

  /** Whether a read names a list of paths rather than one file. */
  public boolean selectsPaths() {
    return this == CHECKOUT || this == LARGE;
  }

  /** Returns the name in traces, histories and reports. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
