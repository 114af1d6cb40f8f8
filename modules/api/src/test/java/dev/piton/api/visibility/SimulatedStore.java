package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.Tip;
import dev.piton.api.VisibilityPolicy;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives a {@link VisibilityScheduler} as a store does. */
final class SimulatedStore implements SimulatedNode {
  private static final long RETRY_NANOS = convertMillis(5);
  private static final long NO_TERM = 0;

  private final SimulationContext context;
  private final SimulatedRaft raft;
  private final SimulatedMachine machine;
  private VisibilityScheduler scheduler;
  private VisibilityPolicy configuredPolicy = VisibilityPolicy.OFF;
  private Tip appliedTip = Tip.GENESIS;
  private int appliedCount;
  private long leaderTerm = NO_TERM;
  private long rejoinNanos;

  /** The terms of the entries before this index ended with this store's restart. */
  private int restartIndex;

  SimulatedStore(SimulationContext context, SimulatedRaft raft) {
    this.context = context;
    this.raft = raft;
    machine = context.createMachine(0);
    scheduler = createScheduler(context, machine, PolicyRecord.INITIAL, appliedTip);
  }

  @Override
  public SimulatedMachine getMachine() {
    return machine;
  }

  void setConfiguredPolicy(VisibilityPolicy policy) {
    configuredPolicy = policy;
    machine.runAfter(0, () -> scheduler.setConfiguredPolicy(configuredPolicy));
  }

  @Override
  public void restartNode() {
    machine.restartMachine();
    leaderTerm = NO_TERM;
    restartIndex = raft.getEntryCount();
    scheduler = createScheduler(context, machine, scheduler.getAppliedPolicy(), appliedTip);
    scheduler.setConfiguredPolicy(configuredPolicy);
  }

  void leaveQuorum(long durationNanos) {
    rejoinNanos = context.loop().getNowNanos() + durationNanos;
  }

  /** A handover that fails ends and starts the leadership within one term. */
  void abortHandover() {
    if (leaderTerm != NO_TERM) {
      scheduler.onLeaderStop();
      scheduler.onLeaderStart();
    }
  }

  void proposeBatch() {
    if (leaderTerm != NO_TERM && isInQuorum()) {
      raft.proposeBatch(leaderTerm);
    }
  }

  /** The term is read before the proposal, which may then stall. */
  void proposePolicy() {
    long term = leaderTerm;
    PolicyRecord proposal = scheduler.findProposal();
    if (proposal != null) {
      EventLoop loop = context.loop();
      machine.runAfter(
          loop.drawChance(0.3) ? loop.drawUpTo(convertMillis(600)) : 0,
          () -> raft.proposePolicy(term, proposal));
    }
  }

  void applyEntries(int entryCount) {
    while (isInQuorum() && appliedCount < entryCount) {
      SimulatedRaft.Entry entry = raft.getEntry(appliedCount++);
      if (leaderTerm != NO_TERM && entry.term() > leaderTerm) {
        scheduler.onLeaderStop();
        leaderTerm = NO_TERM;
      }
      if (entry.tip() != null) {
        applyBatch(entry.tip());
      } else if (entry.policy() != null) {
        if (entry.policy().isSuccessorOf(scheduler.getAppliedPolicy())) {
          scheduler.onPolicyApplied(entry.policy());
        }
      } else if (entry.leader().equals(this) && appliedCount > restartIndex) {
        scheduler.onLeaderStart();
        leaderTerm = entry.term();
      }
      if (!isScheduled()) {
        context.checker().recordShownTip(this, appliedTip.sequence());
      }
    }
  }

  @Override
  public void readMain(@Nullable Horizon horizon, Consumer<ReadResult> callback) {
    if (isScheduled()) {
      routeRead(horizon, callback);
      return;
    }
    awaitReadIndex(() -> {
      if (isScheduled() && !context.hasFault(InjectedFault.NO_POLICY_CHECK_AFTER_READ_INDEX)) {
        routeRead(horizon, callback);
      } else {
        callback.accept(new ReadResult(appliedTip, null));
      }
    });
  }

  @Override
  public String toString() {
    return "store";
  }

  private static VisibilityScheduler createScheduler(
      SimulationContext context, SimulatedMachine machine, PolicyRecord policy, Tip tip) {
    return new VisibilityScheduler(
        machine::readClock, () -> context.loop().drawUpTo(Long.MAX_VALUE - 1), policy, tip);
  }

  private boolean isInQuorum() {
    return machine.isConnected() && context.loop().getNowNanos() >= rejoinNanos;
  }

  private boolean isScheduled() {
    return scheduler.getAppliedPolicy().policy().isEnabled();
  }

  private void applyBatch(Tip tip) {
    appliedTip = tip;
    scheduler.onBatchApplied(tip);
    if (leaderTerm != NO_TERM) {
      acknowledgeBatch(tip.sequence());
    }
  }

  /** A conflict and a replay are held like the land itself, so this stands for all three. */
  private void acknowledgeBatch(long sequence) {
    Runnable acknowledgement = () -> context.checker().recordAcknowledgement(sequence);
    if (!isScheduled()) {
      acknowledgement.run();
      return;
    }
    OptionalLong nanos = scheduler.findAcknowledgementNanos(sequence);
    if (nanos.isPresent()) {
      long omittedNanos =
          context.hasFault(InjectedFault.NO_ACKNOWLEDGEMENT_CREDIT)
              ? scheduler.getAppliedPolicy().policy().getMaxCreditNanos()
              : 0;
      machine.runAtClock(nanos.getAsLong() - omittedNanos, acknowledgement);
    } else if (leaderTerm != NO_TERM) {
      machine.runAfter(RETRY_NANOS, () -> acknowledgeBatch(sequence));
    }
  }

  private void routeRead(@Nullable Horizon horizon, Consumer<ReadResult> callback) {
    SimulatedStore leader = raft.getLeader();
    if (leaderTerm != NO_TERM) {
      readAsLeader(horizon, callback);
    } else {
      context
          .network()
          .callServer(
              machine, leader.machine, reply -> leader.readAsLeader(horizon, reply), callback);
    }
  }

  private void readAsLeader(@Nullable Horizon horizon, Consumer<ReadResult> callback) {
    if (context.hasFault(InjectedFault.START_AFTER_READ_INDEX)) {
      awaitReadIndex(() -> finishRead(scheduler.beginRead(), horizon, callback));
      return;
    }
    VisibilityScheduler.Read read = scheduler.beginRead();
    if (context.hasFault(InjectedFault.NO_READ_INDEX)) {
      finishRead(read, horizon, callback);
    } else {
      awaitReadIndex(() -> finishRead(read, horizon, callback));
    }
  }

  private void finishRead(
      VisibilityScheduler.@Nullable Read read,
      @Nullable Horizon horizon,
      Consumer<ReadResult> callback) {
    if (read == null) {
      return;
    }
    OptionalLong nanos =
        context.hasFault(InjectedFault.NO_HORIZON_AT_LEADER)
            ? OptionalLong.of(Long.MIN_VALUE)
            : scheduler.findResponseNanos(read, horizon);
    machine.runAtClock(
        nanos.orElse(Long.MIN_VALUE),
        () -> {
          Schedule schedule = scheduler.finishRead(read);
          if (schedule != null) {
            context.checker().recordShownTip(this, schedule.visibleTip().sequence());
            callback.accept(new ReadResult(schedule.visibleTip(), schedule));
          }
        });
  }

  /** As on a follower, a deposed leader's read index succeeds under its successor. */
  private void awaitReadIndex(Runnable task) {
    machine.runAfter(
        raft.drawDelayNanos(),
        () -> {
          int entryCount = raft.getEntryCount();
          machine.runAfter(
              raft.drawDelayNanos(),
              () -> {
                applyEntries(entryCount);
                if (appliedCount >= entryCount) {
                  task.run();
                }
              });
        });
  }
}
