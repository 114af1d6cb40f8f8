package dev.piton.sim.check;

import java.util.Locale;

/** Piton's promises. Each has one validator, and the same name in reports and documentation. */
public enum Promise {
  DURABILITY,
  LINEAR_HISTORY,
  EXACT_CONTENT,
  MONOTONIC_MAIN,
  EXPLICIT_FAILURE,
  ATOMIC_STACK,
  COMPLETE_WATCH;

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
