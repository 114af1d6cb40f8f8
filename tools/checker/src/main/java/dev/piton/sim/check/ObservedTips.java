package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest sequence seen, as a function of time. It keeps only the steps of that function, so
 * its size is bounded by the number of changesets rather than jobs.
 */
final class ObservedTips {
  private final TreeMap<Long, Long> sequenceByMicros = new TreeMap<>();

  /** Adds the sequences that a client learned in {@code record}. */
  void addRecord(HistoryRecord record) {
    if (record instanceof HistoryRecord.Job job && job.position() != null) {
      addObservation(job.call().endMicros(), job.position().sequence());
    }
    if (record instanceof HistoryRecord.Observation observation) {
      addObservation(observation.endMicros(), observation.sequence());
    }
    if (record instanceof HistoryRecord.Watch watch) {
      watch.events().forEach(event -> addObservation(event.atMicros(), event.sequence()));
    }
  }

  private void addObservation(long atMicros, long sequence) {
    if (getHighestBefore(atMicros + 1) >= sequence) {
      return;
    }
    sequenceByMicros.put(atMicros, sequence);
    for (Map.Entry<Long, Long> later = sequenceByMicros.higherEntry(atMicros);
        later != null && later.getValue() <= sequence;
        later = sequenceByMicros.higherEntry(atMicros)) {
      sequenceByMicros.remove(later.getKey());
    }
  }

  /** Returns -1 if nothing was seen strictly before {@code atMicros}. */
  long getHighestBefore(long atMicros) {
    Map.Entry<Long, Long> step = sequenceByMicros.lowerEntry(atMicros);
    return step == null ? -1 : step.getValue();
  }
}
