package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;

/** Checks one {@link Promise} against the model, one job at a time. */
interface Validator {
  /** Checks what concerns main as a whole. Called once, before any job. */
  default void checkMain() {}

  void checkRead(Read read, TipWindow window);

  void checkMerge(Merge merge, TipWindow window);
}
