package dev.piton.sim.generate;

import dev.piton.sim.trace.FaultTarget;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceEvent.Direction;
import dev.piton.sim.trace.TraceEvent.FaultAction;
import dev.piton.sim.trace.VoterChange;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Draws one random fault after another. Each stays within the guarantees for 3 or more stores. */
final class FaultSchedule {
  private static final int FIRST_FAULT_SECOND = 3;
  private static final int FAULT_PERIOD_SECONDS = 12;

  /** A change to either list changes the trace of every seed. */
  static final List<FaultAction> ACTIONS =
      List.copyOf(EnumSet.range(FaultAction.KILL, FaultAction.CHANGE_VOTERS));

  private static final List<FaultTarget.Kind> TARGET_KINDS =
      List.copyOf(EnumSet.range(FaultTarget.Kind.STORE_LEADER, FaultTarget.Kind.HOST));

  private final SplittableRandom random;
  private final int hostCount;
  private int nextFaultSecond = FIRST_FAULT_SECOND;

  FaultSchedule(SplittableRandom random, int hostCount) {
    this.random = random;
    this.hostCount = hostCount;
  }

  /** Returns the fault that is due at {@code second}, in a segment that ends at endSecond. */
  Optional<TraceEvent.Fault> drawFault(int second, int endSecond) {
    if (second < nextFaultSecond || second + FAULT_PERIOD_SECONDS / 2 >= endSecond) {
      return Optional.empty();
    }
    FaultAction action = pickUniform(ACTIONS);
    // These two restart stores several times.
    int periodCount =
        switch (action) {
          case CHANGE_VOTERS -> 5;
          case FAIL_WRITEBACK -> 3;
          default -> 1;
        };
    nextFaultSecond = second + periodCount * FAULT_PERIOD_SECONDS;
    return Optional.of(
        new TraceEvent.Fault(
            second * 1_000_000L,
            action,
            drawTarget(action),
            // A leader hands over only after its disk has hung for seconds. Some hangs outlast a
            // request.
            action == FaultAction.HANG_DISK
                ? random.nextInt(3000, 9000)
                : random.nextInt(1000, 5000),
            action == FaultAction.PARTITION
                ? pickUniform(List.of(Direction.values()))
                : Direction.BOTH,
            action == FaultAction.SLOW ? random.nextInt(20, 1000) : 0,
            0,
            action == FaultAction.CHANGE_VOTERS ? drawVoterChange() : null));
  }

  private FaultTarget drawTarget(FaultAction action) {
    FaultTarget leader = new FaultTarget(FaultTarget.Kind.STORE_LEADER, 0);
    FaultTarget follower = new FaultTarget(FaultTarget.Kind.STORE_FOLLOWER, 0);
    return switch (action) {
      case CHANGE_VOTERS -> pickUniform(List.of(leader, follower));
      case FAIL_WRITEBACK ->
          pickUniform(List.of(leader, follower, new FaultTarget(FaultTarget.Kind.REGION, 0)));
      case HANG_DISK -> random.nextBoolean() ? leader : drawAnyTarget();
      default -> drawAnyTarget();
    };
  }

  private FaultTarget drawAnyTarget() {
    FaultTarget.Kind kind = pickUniform(TARGET_KINDS);
    // Region 0 holds every store, and no system survives the loss of all its disks.
    return new FaultTarget(
        kind,
        switch (kind) {
          case HOST -> random.nextInt(hostCount);
          case REGION -> random.nextInt(1, TraceEvent.REGION_COUNT);
          case REGION_CACHE -> random.nextInt(TraceEvent.REGION_COUNT);
          case STORE_LEADER, STORE_FOLLOWER, CENTRAL_CACHE -> 0;
        });
  }

  private VoterChange drawVoterChange() {
    int addedCount = 1 + random.nextInt(VoterChange.MAX_CHANGE_COUNT);
    // With one of three voters absent, more removals than additions leave no healthy majority.
    return new VoterChange(
        pickUniform(VoterChange.ABSENCES),
        addedCount,
        random.nextInt(addedCount + 1),
        pickUniform(VoterChange.AFTERMATHS));
  }

  private <T> T pickUniform(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
