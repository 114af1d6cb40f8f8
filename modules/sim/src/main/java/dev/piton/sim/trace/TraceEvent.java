package dev.piton.sim.trace;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One line of a trace. */
public sealed interface TraceEvent {
  /** Host N is in region N mod {@code REGION_COUNT}. */
  int REGION_COUNT = 3;

  /** When the event is due, in microseconds from the start of the replay. */
  long atMicros();

  /** Work that one host does. */
  sealed interface Job extends TraceEvent {
    int host();

    Operation operation();

    /** A group that the report lists separately, such as {@code stampede}. */
    @Nullable String label();
  }

  /**
   * A checkout, cat or blame.
   *
   * @param paths exactly one for cat and blame; for a checkout, none means everything
   * @param lag null reads main; otherwise the distance behind the last tip that the host saw
   */
  record Read(
      long atMicros,
      int host,
      Operation operation,
      List<String> paths,
      @Nullable Integer lag,
      @Nullable String label)
      implements Job {
    public Read {
      paths = List.copyOf(paths);
    }
  }

  /** A change whose base is {@code baseLag} behind the last tip that the host saw. */
  record Merge(
      long atMicros, int host, int baseLag, List<ScriptedEdit> files, @Nullable String label)
      implements Job {
    public Merge {
      files = List.copyOf(files);
    }

    @Override
    public Operation operation() {
      return Operation.MERGE;
    }
  }

  /** A fault that is undone after {@code durationMillis}. */
  record Fault(
      long atMicros,
      FaultAction action,
      FaultTarget target,
      long durationMillis,
      Direction direction)
      implements TraceEvent {
    /** Returns the action, with the direction of a one-way partition. */
    public String describeAction() {
      return (action + (direction == Direction.BOTH ? "" : " " + direction))
          .toLowerCase(Locale.ROOT);
    }
  }

  /** What a fault does to its target. */
  enum FaultAction {
    KILL,
    PAUSE,
    PARTITION,
    WIPE,
    ROLLBACK
  }

  /** Which traffic a partition blocks, as seen from its target. */
  enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }
}
