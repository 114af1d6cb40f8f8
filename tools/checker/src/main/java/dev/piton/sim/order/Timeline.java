package dev.piton.sim.order;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.order.Event.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Collects the events of one clock, in any order. It drops those that others imply, so it keeps at
 * most two for each changeset, besides probes and ambiguous reads. Not thread-safe.
 */
public final class Timeline {
  private static final int MIN_COMPACTION_SIZE = 1 << 16;

  /** A read whose result is correct in each of several ranges. */
  record AmbiguousRead(Event start, Event end, List<SequenceRange> ranges) {}

  private final String machine;
  private final List<ClockProbe> probes = new ArrayList<>();
  private final List<AmbiguousRead> ambiguousReads = new ArrayList<>();
  private List<Event> events = new ArrayList<>();
  private int compactionSize = MIN_COMPACTION_SIZE;
  private boolean hasLandedMerge;

  public Timeline(String machine) {
    this.machine = machine;
  }

  /** States that {@code sequence} was committed by {@code micros}. */
  public void addObservation(String operation, long micros, long sequence) {
    addEvent(new Event(this, Kind.SAW, operation, micros, sequence));
  }

  /** States that {@code sequence} was not committed before {@code micros}. */
  public void addMiss(String operation, long micros, long sequence) {
    if (sequence != SequenceRange.NO_END) {
      addEvent(new Event(this, Kind.MISSED, operation, micros, sequence));
    }
  }

  /** States that a merge that started at {@code micros} landed as {@code sequence}. */
  public void addLandedMerge(long micros, long sequence) {
    hasLandedMerge = true;
    addEvent(new Event(this, Kind.SENT, "merge", micros, sequence));
  }

  /** States that main's tip was in one of the ascending {@code ranges} during {@code call}. */
  public void addRead(String operation, Call call, List<SequenceRange> ranges) {
    addObservation(operation, call.endMicros(), ranges.getFirst().first());
    addMiss(operation, call.startMicros(), ranges.getLast().end());
    if (ranges.size() > 1) {
      AmbiguousRead read =
          new AmbiguousRead(
              new Event(this, Kind.UNORDERED, operation, call.startMicros(), 0),
              new Event(this, Kind.UNORDERED, operation, call.endMicros(), 0),
              ranges);
      ambiguousReads.add(read);
      addEvent(read.start());
      addEvent(read.end());
    }
  }

  public void addProbe(ClockProbe probe) {
    probes.add(probe);
  }

  void addEvent(Event event) {
    events.add(event);
    if (events.size() >= compactionSize) {
      compactionSize = Math.max(MIN_COMPACTION_SIZE, 2 * compactEvents().size());
    }
  }

  /** Returns the events that no other implies, in order of time. */
  List<Event> compactEvents() {
    events.sort(Comparator.comparingLong(Event::micros));
    List<Event> ascending = new ArrayList<>();
    long highestSeen = Long.MIN_VALUE;
    for (Event event : events) {
      if (event.kind() != Kind.SAW || event.operand() > highestSeen) {
        ascending.add(event);
        highestSeen = event.kind() == Kind.SAW ? event.operand() : highestSeen;
      }
    }
    List<Event> descending = new ArrayList<>();
    long lowestPending = Long.MAX_VALUE;
    for (Event event : ascending.reversed()) {
      if (!event.precedesCommit() || event.operand() < lowestPending) {
        descending.add(event);
        lowestPending = event.precedesCommit() ? event.operand() : lowestPending;
      }
    }
    events = new ArrayList<>(descending.reversed());
    return events;
  }

  String getMachine() {
    return machine;
  }

  List<ClockProbe> getProbes() {
    return probes;
  }

  List<AmbiguousRead> getAmbiguousReads() {
    return ambiguousReads;
  }

  /**
   * Whether this clock has only reads. If all of them were stale by the same time, they would look
   * like fresh reads on a clock that is ahead.
   */
  public boolean isUnanchored() {
    return !events.isEmpty() && !hasLandedMerge && probes.isEmpty();
  }
}
