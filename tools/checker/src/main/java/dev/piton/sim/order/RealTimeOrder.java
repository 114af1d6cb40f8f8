package dev.piton.sim.order;

import dev.piton.sim.order.Timeline.AmbiguousRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * Decides whether any clocks within the {@link ClockAssumptions} make the timelines linearizable.
 *
 * @param contradictions the first few; empty if such clocks exist
 * @param offsets what the timelines imply without the contradictory reads; empty for one clock, and
 *     if the search stopped early
 */
public record RealTimeOrder(List<Contradiction> contradictions, List<ClockOffset> offsets) {
  /** Each costs a new solution. */
  private static final int MAX_CONTRADICTION_COUNT = 20;

  /**
   * Events that no clocks can order.
   *
   * @param operations those that missed or preceded a commit; empty if the probes by themselves
   *     contradict the bounds
   */
  public record Contradiction(List<String> operations, String message) {}

  /** Consumes {@code histories}. */
  public static RealTimeOrder solve(List<Timeline> histories, ClockAssumptions bounds) {
    EventGraph graph = new EventGraph(histories, bounds);
    List<Contradiction> contradictions = new ArrayList<>();
    for (List<Integer> cycle = graph.getConstraints().findNegativeCycle();
        !cycle.isEmpty();
        cycle = graph.getConstraints().findNegativeCycle()) {
      Contradiction contradiction = breakCycle(graph, cycle);
      contradictions.add(contradiction);
      if (contradiction.operations().isEmpty()
          || contradictions.size() == MAX_CONTRADICTION_COUNT) {
        return new RealTimeOrder(contradictions, List.of());
      }
    }
    histories.stream()
        .flatMap(history -> history.getAmbiguousReads().stream())
        .filter(read -> !isExplained(graph, read))
        .limit(MAX_CONTRADICTION_COUNT - contradictions.size())
        .forEach(read ->
            contradictions.add(
                new Contradiction(
                    List.of(read.start().operation()),
                    "%s: the result is correct only in %s, and main was in none of them"
                        .formatted(read.start().describe(), read.ranges()))));
    return new RealTimeOrder(contradictions, graph.computeOffsets());
  }

  /** Describes {@code cycle}, and disables its constraints that put an event before a commit. */
  private static Contradiction breakCycle(EventGraph graph, List<Integer> cycle) {
    DifferenceConstraints constraints = graph.getConstraints();
    long excessNanos = -cycle.stream().mapToLong(constraints::getWeight).sum();
    List<String> steps = new ArrayList<>();
    List<String> operations = new ArrayList<>();
    for (int constraint : cycle) {
      int laterVariable = constraints.getSource(constraint);
      Event earlier = graph.findEvent(constraints.getTarget(constraint));
      Event later = graph.findEvent(laterVariable);
      if (earlier != null
          && later != null
          && Objects.equals(earlier.timeline(), later.timeline())) {
        continue;
      }
      if (earlier != null) {
        steps.add(earlier.describe());
      }
      if (later != null) {
        steps.add(later.describe());
      } else if (graph.isEpoch(laterVariable)) {
        steps.add("the stated clock error");
      } else if (earlier != null) {
        operations.add(earlier.operation());
        constraints.disableConstraint(constraint);
      }
    }
    return new Contradiction(
        operations,
        String.format(
            Locale.ROOT,
            "no clocks can order this cycle, by excess_ms=%.3f: %s",
            excessNanos / 1e6,
            String.join(" -> ", steps)));
  }

  /** Tries the current solution first, since any other takes a pass over all constraints. */
  private static boolean isExplained(EventGraph graph, AmbiguousRead read) {
    DifferenceConstraints constraints = graph.getConstraints();
    int start = graph.getVariable(read.start());
    int end = graph.getVariable(read.end());
    return read.ranges().stream()
            .anyMatch(range ->
                constraints.getValue(graph.getCommit(range.first())) <= constraints.getValue(end)
                    && constraints.getValue(start)
                        <= constraints.getValue(graph.getCommit(range.end())))
        || read.ranges().stream()
            .anyMatch(range ->
                constraints.isSolvableWith(() -> {
                  graph.requireOrder(graph.getCommit(range.first()), end);
                  graph.requireOrder(start, graph.getCommit(range.end()));
                }));
  }
}
