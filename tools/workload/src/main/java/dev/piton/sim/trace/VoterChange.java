package dev.piton.sim.trace;

import dev.piton.sim.trace.TraceEvent.FaultAction;
import java.util.List;

/**
 * The parameters of the fault {@code change-voters}.
 *
 * @param absence how the target misses the change: one of {@link #ABSENCES}
 * @param aftermath what hits the other voters as the target returns: one of {@link #AFTERMATHS}
 */
public record VoterChange(
    FaultAction absence, int addedCount, int removedCount, FaultAction aftermath) {
  /** The limit of {@code addedCount} and of {@code removedCount}. */
  public static final int MAX_CHANGE_COUNT = 2;

  public static final List<FaultAction> ABSENCES = List.of(FaultAction.KILL, FaultAction.PARTITION);
  public static final List<FaultAction> AFTERMATHS =
      List.of(FaultAction.KILL, FaultAction.WIPE, FaultAction.ROLLBACK);
}
