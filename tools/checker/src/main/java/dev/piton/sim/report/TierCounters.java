package dev.piton.sim.report;

import dev.piton.sim.history.Counters;
import dev.piton.sim.history.HistoryRecord.Sample;
import java.util.Map;
import java.util.TreeMap;

/** How much each tier's counters grew during one period. Not thread-safe. */
final class TierCounters {
  private final Map<String, Map<String, Double>> totalsByTier = new TreeMap<>();

  /** Adds {@code fraction} of the growth between two samples of one node. */
  void addIncrease(Sample previous, Sample sample, double fraction) {
    Map<String, Double> totals = totalsByTier.computeIfAbsent(sample.tier(), _ -> new TreeMap<>());
    sample
        .counters()
        .forEach((counter, value) -> {
          double before = previous.counters().getOrDefault(counter, value);
          // A counter that went down belongs to a restarted node.
          totals.merge(counter, fraction * (value >= before ? value - before : value), Double::sum);
        });
  }

  double getTotal(String tier, String counter) {
    return totalsByTier.getOrDefault(tier, Map.of()).getOrDefault(counter, 0.0);
  }

  /** Returns each counter as a rate, CPU time as cores, and the hit rate of cache tiers. */
  Map<String, Map<String, Double>> toRates(double seconds) {
    Map<String, Map<String, Double>> ratesByTier = new TreeMap<>();
    totalsByTier.forEach((tier, totals) -> {
      Map<String, Double> rates = new TreeMap<>();
      totals.forEach((counter, total) ->
          rates.put(
              counter.equals(Counters.CPU_SECONDS) ? "cpu_cores" : counter + "_per_second",
              round(total / seconds)));
      double hits = totals.getOrDefault(Counters.OBJECT_HITS, 0.0);
      // One miss can bring a whole subtree. A host has no feed, so all that it received was missed.
      String missed = tier.equals("host") ? Counters.UPSTREAM_OBJECTS : Counters.OBJECT_MISSES;
      double lookups = hits + totals.getOrDefault(missed, 0.0);
      if (lookups > 0) {
        rates.put("hit_rate", round(hits / lookups));
      }
      ratesByTier.put(tier, rates);
    });
    return ratesByTier;
  }

  static double round(double value) {
    return Math.round(value * 10_000) / 10_000.0;
  }
}
