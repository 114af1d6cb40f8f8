package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Read;

/**
 * {@link Promise#MONOTONIC_MAIN}: reads of main are linearizable. A read includes every changeset
 * that any client saw before it started, and a merge lands after all of them.
 */
record MonotonicMainValidator(MainModel model, ReadModel reads, Violations violations)
    implements Validator {
  @Override
  public void checkRead(Read read, TipWindow window) {
    if (read.pinnedSequence() != null) {
      return;
    }
    if (read.position() != null) {
      checkSequence(read, read.position().sequence(), window.min(), window.max());
    } else if (read.call().outcome().hasKnownResult()
        && model.isKnown(window.max())
        && !reads.isCorrectBetween(read, window.min(), window.max())
        && reads.isCorrectBetween(read, model.getImportedCount(), window.min() - 1)) {
      violations.add(
          Promise.MONOTONIC_MAIN, read, "the result is older than sequence=" + window.min());
    }
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    if (merge.position() != null) {
      checkSequence(merge, merge.position().sequence(), window.min() + 1, window.max());
    }
  }

  @Override
  public void checkObservation(Observation observation, TipWindow window) {
    long min = observation.source().isReadOfMain() ? window.min() : 0;
    if (observation.sequence() < min || observation.sequence() > window.max()) {
      violations.add(
          Promise.MONOTONIC_MAIN,
          "source=%s node=%s start_micros=%d: got sequence=%d; expected %d to %d"
              .formatted(
                  observation.source().getWireName(),
                  observation.node(),
                  observation.startMicros(),
                  observation.sequence(),
                  min,
                  window.max()));
    }
  }

  private void checkSequence(Job job, long sequence, long min, long max) {
    if (sequence < min || sequence > max) {
      violations.add(
          Promise.MONOTONIC_MAIN,
          job,
          "got sequence=%d; expected %d to %d".formatted(sequence, min, max));
    }
  }
}
