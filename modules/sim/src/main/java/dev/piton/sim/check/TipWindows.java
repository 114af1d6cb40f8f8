package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Merge;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Computes the {@link TipWindow} of one history's jobs. Events of the same history share a clock
 * and are ordered exactly, which is the causal check. Events of other histories count only when
 * they are further apart than the clock error.
 */
final class TipWindows {
  private final ObservedTips localObservations;
  private final ObservedTips allObservations;
  private final long clockErrorMicros;
  private final long importedCount;

  /** The highest sequence that can exist, by local time. */
  private final NavigableMap<Long, Long> maxSequenceByMicros = new TreeMap<>();

  TipWindows(HistoryIndex index, MainModel model, int historyIndex, long clockErrorMicros) {
    this.clockErrorMicros = clockErrorMicros;
    localObservations = index.takeObservations(historyIndex);
    allObservations = index.getAllObservations();
    importedCount = model.getImportedCount();
    long earliestMicros = Long.MIN_VALUE;
    for (Map.Entry<Long, Merge> landed : model.getLandedMerges().entrySet()) {
      Merge merge = landed.getValue();
      long errorMicros = index.isInHistory(merge, historyIndex) ? 0 : clockErrorMicros;
      earliestMicros = Math.max(earliestMicros, merge.call().startMicros() - errorMicros);
      maxSequenceByMicros.put(earliestMicros, landed.getKey());
    }
    index
        .findFirstUndecidedMicros()
        .ifPresent(startMicros -> {
          maxSequenceByMicros.tailMap(startMicros - clockErrorMicros).clear();
          maxSequenceByMicros.put(startMicros - clockErrorMicros, Long.MAX_VALUE);
        });
  }

  TipWindow getWindow(Call call) {
    long seen =
        Math.max(
            localObservations.getHighestBefore(call.startMicros()),
            allObservations.getHighestBefore(call.startMicros() - clockErrorMicros));
    Map.Entry<Long, Long> max = maxSequenceByMicros.floorEntry(call.endMicros());
    return new TipWindow(
        Math.max(seen, importedCount), max == null ? importedCount : max.getValue());
  }
}
