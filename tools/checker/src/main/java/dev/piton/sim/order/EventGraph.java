package dev.piton.sim.order;

import static java.util.Objects.requireNonNull;

import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.order.Event.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Linearizability as difference constraints. The variables are the true time, in nanoseconds, of
 * each event and of each changeset's commit. Consecutive events of a clock are as far apart as it
 * measured, give or take the drift, so its offset is unknown and may change slowly. Not
 * thread-safe.
 */
final class EventGraph {
  private static final long NANOS_PER_MICRO = 1000;

  private final DifferenceConstraints constraints = new DifferenceConstraints();
  private final ClockAssumptions bounds;

  /** By variable; null for a commit and for the epoch. */
  private final List<@Nullable Event> events = new ArrayList<>();

  private final NavigableMap<Long, Integer> commitBySequence = new TreeMap<>();
  private final IdentityHashMap<Event, Integer> variableByUnorderedEvent = new IdentityHashMap<>();

  /** By the probe's index. */
  private final Map<Long, Integer> variableByProbe = new HashMap<>();

  private final List<Integer> middleVariables = new ArrayList<>();

  /** True time is the reading of the clock that is furthest behind, counted from this variable. */
  private final int epoch = addVariable(null, 0);

  private int origin = epoch;

  EventGraph(List<Timeline> histories, ClockAssumptions bounds) {
    this.bounds = bounds;
    List<Timeline> references = createReferences(histories);
    references.forEach(reference -> addTimeline(reference, null));
    int longestSize = 0;
    for (Timeline history : histories) {
      int size = addTimeline(history, bounds.maxError());
      if (size > longestSize) {
        longestSize = size;
        origin = references.isEmpty() ? middleVariables.getLast() : middleVariables.getFirst();
      }
    }
    Integer later = null;
    for (int commit : commitBySequence.descendingMap().values()) {
      if (later != null) {
        requireOrder(commit, later);
      }
      later = commit;
    }
  }

  /** Turns each probe into two events of its history, and one of its reference. */
  private static List<Timeline> createReferences(List<Timeline> histories) {
    Map<Long, Timeline> referenceById = new LinkedHashMap<>();
    long index = 0;
    for (Timeline history : histories) {
      for (ClockProbe probe : history.getProbes()) {
        Timeline reference =
            referenceById.computeIfAbsent(probe.clockId(), _ -> new Timeline(probe.reference()));
        addProbeEvent(history, Kind.PROBE_SENT, probe.sendMicros(), index);
        addProbeEvent(reference, Kind.PROBE_RESPONDED, probe.referenceMicros(), index);
        addProbeEvent(history, Kind.PROBE_RECEIVED, probe.receiveMicros(), index++);
      }
    }
    return List.copyOf(referenceById.values());
  }

  private static void addProbeEvent(Timeline timeline, Kind kind, long micros, long index) {
    timeline.addEvent(new Event(timeline, kind, "clock_probe", micros, index));
  }

  /**
   * Adds the constraints in the order in which bounds propagate: into the timeline, along it in
   * both directions, and out of it. Returns the number of events.
   */
  private int addTimeline(Timeline timeline, @Nullable Duration maxError) {
    List<Event> ordered = timeline.compactEvents();
    int first = events.size();
    ordered.forEach(event -> addVariable(event, toNanos(event.micros())));
    int end = events.size();
    for (int variable = first; variable < end; variable++) {
      addUpperBounds(variable, maxError);
    }
    for (int variable = first + 1; variable < end; variable++) {
      long micros = getEvent(variable).micros() - getEvent(variable - 1).micros();
      constraints.addConstraint(variable - 1, variable, toNanos(micros) + getDriftNanos(micros));
    }
    for (int variable = end - 1; variable > first; variable--) {
      long micros = getEvent(variable).micros() - getEvent(variable - 1).micros();
      constraints.addConstraint(variable, variable - 1, getDriftNanos(micros) - toNanos(micros));
    }
    for (int variable = first; variable < end; variable++) {
      addLowerBounds(variable, maxError);
    }
    for (Timeline.AmbiguousRead read : timeline.getAmbiguousReads()) {
      for (SequenceRange range : read.ranges()) {
        getCommit(range.first());
        getCommit(range.end());
      }
    }
    if (end > first) {
      middleVariables.add(first + (end - first) / 2);
    }
    return end - first;
  }

  private void addUpperBounds(int variable, @Nullable Duration maxError) {
    Event event = getEvent(variable);
    switch (event.kind()) {
      case MISSED, SENT -> requireOrder(variable, getCommit(event.operand()));
      case PROBE_SENT -> requireOrder(variable, getProbeResult(event));
      case PROBE_RESPONDED -> variableByProbe.put(event.operand(), variable);
      case UNORDERED -> variableByUnorderedEvent.put(event, variable);
      case SAW, PROBE_RECEIVED -> {}
    }
    if (maxError != null) {
      constraints.addConstraint(epoch, variable, toNanos(event.micros()));
    }
  }

  private void addLowerBounds(int variable, @Nullable Duration maxError) {
    Event event = getEvent(variable);
    if (event.kind() == Kind.SAW) {
      requireOrder(getCommit(event.operand()), variable);
    } else if (event.kind() == Kind.PROBE_RECEIVED) {
      requireOrder(getProbeResult(event), variable);
    }
    if (maxError != null) {
      constraints.addConstraint(variable, epoch, maxError.toNanos() - toNanos(event.micros()));
    }
  }

  private static long toNanos(long micros) {
    return Math.multiplyExact(micros, NANOS_PER_MICRO);
  }

  private long getDriftNanos(long micros) {
    return Math.ceilDiv(Math.multiplyExact(micros, bounds.maxDriftPpm()), NANOS_PER_MICRO);
  }

  private int addVariable(@Nullable Event event, long initialNanos) {
    events.add(event);
    return constraints.addVariable(initialNanos);
  }

  private int getProbeResult(Event event) {
    return requireNonNull(variableByProbe.get(event.operand()));
  }

  /** States that the variable {@code earlier} is at most {@code later}. */
  void requireOrder(int earlier, int later) {
    constraints.addConstraint(later, earlier, 0);
  }

  /** After construction, {@code sequence} must be a limit of an ambiguous read's range. */
  int getCommit(long sequence) {
    return commitBySequence.computeIfAbsent(
        sequence, _ -> addVariable(null, DifferenceConstraints.UNBOUNDED));
  }

  int getVariable(Event unorderedEvent) {
    return requireNonNull(variableByUnorderedEvent.get(unorderedEvent));
  }

  @Nullable Event findEvent(int variable) {
    return events.get(variable);
  }

  Event getEvent(int variable) {
    return requireNonNull(findEvent(variable));
  }

  boolean isEpoch(int variable) {
    return variable == epoch;
  }

  DifferenceConstraints getConstraints() {
    return constraints;
  }

  /**
   * Returns each clock's offset from the first reference, or else from the history with the most
   * events. Requires that there is no negative cycle.
   */
  List<ClockOffset> computeOffsets() {
    if (middleVariables.size() < 2) {
      return List.of();
    }
    long[] after = constraints.computeDistances(origin, false);
    long[] before = constraints.computeDistances(origin, true);
    List<ClockOffset> offsets = new ArrayList<>();
    for (int variable : middleVariables) {
      Event event = getEvent(variable);
      long nanos = toNanos(event.micros() - getEvent(origin).micros());
      offsets.add(
          new ClockOffset(
              event.timeline().getMachine(),
              after[variable] == DifferenceConstraints.UNBOUNDED
                  ? null
                  : (nanos - after[variable]) / 1e6,
              before[variable] == DifferenceConstraints.UNBOUNDED
                  ? null
                  : (nanos + before[variable]) / 1e6));
    }
    return offsets;
  }
}
