package dev.piton.sim.check;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Computes the {@link TipWindow} of one history's jobs. Events of the same history share a clock
 * and are ordered exactly, which is the causal check. Events of other histories count only when
 * they are further apart than the clock error.
 */
final class TipWindows {
  /**
   * What the windows of all histories share: when and where each changeset was sent.
   *
   * @param mayLackLastSends whether a missing history may have landed after all of {@code landed}
   */
  record Sends(List<Send> landed, OptionalLong firstUndecidedMicros, boolean mayLackLastSends) {
    static Sends of(HistoryIndex index, MainModel model) {
      return new Sends(
          model.getLandedMerges().entrySet().stream()
              .map(entry ->
                  new Send(
                      entry.getKey(),
                      index.getHistoryIndex(entry.getValue()),
                      entry.getValue().call().startMicros()))
              .toList(),
          index.findFirstUndecidedMicros(),
          !model.isKnown(Long.MAX_VALUE) && index.findFirstUndecidedMicros().isEmpty());
    }
  }

  record Send(long sequence, int historyIndex, long startMicros) {}

  private final ObservedTips localObservations;
  private final ObservedTips allObservations;
  private final long clockErrorMicros;
  private final long importedCount;

  /** The highest sequence that can exist, by local time. */
  private final NavigableMap<Long, Long> maxSequenceByMicros = new TreeMap<>();

  TipWindows(
      HistoryIndex index,
      long importedCount,
      Sends sends,
      int historyIndex,
      long clockErrorMicros) {
    this.clockErrorMicros = clockErrorMicros;
    this.importedCount = importedCount;
    localObservations = index.takeObservations(historyIndex);
    allObservations = index.getAllObservations();
    long earliestMicros = Long.MIN_VALUE;
    long sequence = importedCount;
    for (Send send : sends.landed()) {
      long sendMicros =
          send.startMicros() - (send.historyIndex() == historyIndex ? 0 : clockErrorMicros);
      if (sendMicros > earliestMicros) {
        // The changesets of a missing history may have been sent at any time.
        maxSequenceByMicros.put(earliestMicros, send.sequence() - 1);
        earliestMicros = sendMicros;
      }
      sequence = send.sequence();
    }
    maxSequenceByMicros.put(earliestMicros, sends.mayLackLastSends() ? Long.MAX_VALUE : sequence);
    sends
        .firstUndecidedMicros()
        .ifPresent(startMicros -> {
          maxSequenceByMicros.tailMap(startMicros - clockErrorMicros).clear();
          maxSequenceByMicros.put(startMicros - clockErrorMicros, Long.MAX_VALUE);
        });
  }

  TipWindow getWindow(long startMicros, long endMicros) {
    long seen =
        Math.max(
            localObservations.getHighestBefore(startMicros),
            allObservations.getHighestBefore(startMicros - clockErrorMicros));
    Map.Entry<Long, Long> max = maxSequenceByMicros.floorEntry(endMicros);
    return new TipWindow(
        Math.max(seen, importedCount), max == null ? importedCount : max.getValue());
  }
}
