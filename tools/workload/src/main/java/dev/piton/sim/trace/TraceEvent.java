package dev.piton.sim.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One line of a trace. */
public sealed interface TraceEvent {
  /** Host N is in region N mod {@code REGION_COUNT}. */
  int REGION_COUNT = 3;

  /** When the event is due, in microseconds from the start of the replay. */
  long atMicros();

  /** An event of one host. */
  sealed interface OnHost extends TraceEvent {
    int host();
  }

  /** Work that one host does. */
  sealed interface Job extends OnHost {

    Operation operation();

    /** A group that the report lists separately, such as {@code stampede}. */
    @Nullable String label();
  }

  /**
   * A checkout, cat, blame or large job.
   *
   * @param paths exactly one for cat and blame; for a checkout, none means everything
   * @param lag null reads main; otherwise the distance behind the last tip that the host saw
   * @param plan present for a large job, and for a checkout that says how it gets its files
   */
  record Read(
      long atMicros,
      int host,
      Operation operation,
      List<String> paths,
      @Nullable Integer lag,
      @Nullable String label,
      @Nullable ReadPlan plan)
      implements Job {
    public Read {
      paths = List.copyOf(paths);
    }

    public Read(
        long atMicros,
        int host,
        Operation operation,
        List<String> paths,
        @Nullable Integer lag,
        @Nullable String label) {
      this(atMicros, host, operation, paths, lag, label, null);
    }

    public Read withPlan(ReadPlan newPlan) {
      return new Read(atMicros, host, operation, paths, lag, label, newPlan);
    }
  }

  /**
   * A watch that starts {@code lag} behind the last tip that the host saw.
   *
   * @param paths none means everything
   */
  record Watch(
      long atMicros,
      int host,
      List<String> paths,
      int lag,
      long durationMillis,
      @Nullable String label)
      implements Job {
    public Watch {
      paths = List.copyOf(paths);
    }

    @Override
    public Operation operation() {
      return Operation.WATCH;
    }
  }

  /**
   * A change whose base is {@code baseLag} behind the last tip that the host saw.
   *
   * @param draftCount 0 lands the change directly; otherwise it lands as a stack of drafts
   */
  record Merge(
      long atMicros,
      int host,
      int baseLag,
      List<ScriptedEdit> files,
      int draftCount,
      @Nullable String label)
      implements Job {
    public Merge {
      files = List.copyOf(files);
    }

    public Merge(
        long atMicros, int host, int baseLag, List<ScriptedEdit> files, @Nullable String label) {
      this(atMicros, host, baseLag, files, 0, label);
    }

    /**
     * Returns the edits of each draft, bottom first. Files are assigned round-robin. A draft also
     * edits the first file of its parent again, so its content depends on that draft.
     */
    public List<List<ScriptedEdit>> splitDrafts() {
      int count = Math.min(draftCount, files.size());
      List<List<ScriptedEdit>> drafts = new ArrayList<>();
      for (int draftIndex = 0; draftIndex < count; draftIndex++) {
        List<ScriptedEdit> edits = new ArrayList<>();
        for (int fileIndex = draftIndex; fileIndex < files.size(); fileIndex += count) {
          edits.add(files.get(fileIndex));
        }
        ScriptedEdit parentEdit = draftIndex == 0 ? null : files.get(draftIndex - 1);
        if (parentEdit != null && parentEdit.action() != ScriptedEdit.Action.DELETE) {
          edits.add(
              new ScriptedEdit(
                  parentEdit.path(),
                  ScriptedEdit.Action.EDIT,
                  parentEdit.size(),
                  parentEdit.seed() + 1));
        }
        drafts.add(edits);
      }
      return drafts;
    }

    @Override
    public Operation operation() {
      return Operation.MERGE;
    }
  }

  /**
   * The host finishes its jobs, and a new one with an empty cache takes its number.
   *
   * @param durationMillis for how long the trace gives it no job
   */
  record Replacement(long atMicros, int host, long durationMillis) implements OnHost {}

  /**
   * A fault that is undone after {@code durationMillis}.
   *
   * @param delayMillis what {@link FaultAction#SLOW} adds
   * @param offsetMillis what {@link FaultAction#STEP_CLOCK} adds to the wall clock; may be negative
   * @param voterChange present exactly for {@link FaultAction#CHANGE_VOTERS}
   */
  record Fault(
      long atMicros,
      FaultAction action,
      FaultTarget target,
      long durationMillis,
      Direction direction,
      long delayMillis,
      long offsetMillis,
      @Nullable VoterChange voterChange)
      implements TraceEvent {
    /** Returns the action with its parameters. */
    public String describeAction() {
      String parameters = direction == Direction.BOTH ? "" : " " + direction;
      if (action == FaultAction.SLOW) {
        parameters = " " + delayMillis + " ms";
      } else if (action == FaultAction.STEP_CLOCK) {
        parameters = " " + offsetMillis + " ms";
      } else if (voterChange != null) {
        parameters =
            " %s +%d -%d %s"
                .formatted(
                    voterChange.absence(),
                    voterChange.addedCount(),
                    voterChange.removedCount(),
                    voterChange.aftermath());
      }
      return action.getWireName() + parameters.toLowerCase(Locale.ROOT);
    }

    /** Whether this fault, or a step of it, is {@code step}. */
    public boolean includesAction(FaultAction step) {
      return action == step
          || (voterChange != null
              && (voterChange.absence() == step || voterChange.aftermath() == step));
    }
  }

  /** What a fault does to its target. */
  enum FaultAction {
    KILL,
    PAUSE,
    PARTITION,
    SLOW,
    WIPE,
    ROLLBACK,
    CORRUPT,
    HANG_DISK,
    FAIL_WRITEBACK,
    CHANGE_VOTERS,
    FREEZE,
    STEP_CLOCK;

    public boolean affectsClock() {
      return this == FREEZE || this == STEP_CLOCK;
    }

    public boolean affectsDisk() {
      return this == HANG_DISK || this == FAIL_WRITEBACK;
    }

    String getWireName() {
      return TraceFields.formatKeyword(this);
    }
  }

  /** Which traffic a partition blocks, as seen from its target. */
  enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }
}
