package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;

/** Checks one {@link Promise} against the model, one job at a time. */
interface Validator {
  /** Checks what concerns main as a whole. Called once, before any job. */
  default void checkMain() {}

  default void checkRead(Read read, TipWindow window) {}

  default void checkMerge(Merge merge, TipWindow window) {}

  default void checkDraftRead(DraftRead read) {}

  default void checkObservation(Observation observation, TipWindow window) {}

  default void checkWatch(Watch watch) {}
}
