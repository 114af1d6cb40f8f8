package dev.piton.sim.trace;

import java.util.Locale;

/** The kinds of job. */
public enum Operation {
  CHECKOUT,
  CAT,
  BLAME,
  MERGE,
  WATCH;

  /** Returns the name in traces, histories and reports. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
