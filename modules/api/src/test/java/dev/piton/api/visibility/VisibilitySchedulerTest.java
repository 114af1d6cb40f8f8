package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.createTip;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.Tip;
import dev.piton.api.VisibilityPolicy;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class VisibilitySchedulerTest {
  /** The delay is 100 and the largest credit 40, so a schedule expires within 141. */
  private static final VisibilityPolicy POLICY = new VisibilityPolicy(100, Map.of(1, 80L, 2, 20L));

  private static final long EXPIRY_NANOS = 141;

  private long nowNanos;
  private long nextId;
  private final VisibilityScheduler scheduler =
      new VisibilityScheduler(
          () -> nowNanos, () -> nextId++, new PolicyRecord(1, POLICY), createTip(1));

  @Test
  void readsNoClockWhileThePolicyIsOff() {
    VisibilityScheduler unscheduled =
        new VisibilityScheduler(
            () -> {
              throw new AssertionError("the clock was read");
            },
            () -> 0,
            PolicyRecord.INITIAL,
            Tip.GENESIS);
    unscheduled.setConfiguredPolicy(VisibilityPolicy.OFF);
    unscheduled.onLeaderStart();
    unscheduled.onBatchApplied(createTip(1));

    assertThat(unscheduled.beginRead()).isNull();
    assertThat(unscheduled.findProposal()).isNull();
    assertThat(unscheduled.findAcknowledgementNanos(1)).isEmpty();
  }

  @Test
  void namesNoBatchUntilEarlierSchedulesExpire() {
    scheduler.setConfiguredPolicy(POLICY);
    scheduler.onLeaderStart();
    scheduler.onBatchApplied(createTip(2));
    nowNanos = EXPIRY_NANOS - 1;
    assertThat(scheduler.beginRead()).isNull();
    assertThat(scheduler.findAcknowledgementNanos(1)).isEmpty();

    nowNanos++;
    assertThat(readSchedule().visibleTip()).isEqualTo(createTip(2));
    assertThat(scheduler.findAcknowledgementNanos(2)).hasValue(nowNanos);
  }

  @Test
  void showsABatchAfterTheDelayAndAcknowledgesItAfterTheLargestCredit() {
    startSchedule();
    scheduler.onBatchApplied(createTip(3));
    assertThat(scheduler.findAcknowledgementNanos(2)).hasValue(140);
    assertThat(scheduler.findAcknowledgementNanos(4)).isEmpty();

    nowNanos = 99;
    assertThat(readSchedule().visibleTip()).isEqualTo(createTip(1));
    assertThat(readSchedule().pendingTips()).containsExactly(new TimedTip(createTip(3), 100));
    nowNanos = 100;
    assertThat(readSchedule().visibleTip()).isEqualTo(createTip(3));
    assertThat(readSchedule().pendingTips()).isEmpty();
  }

  @Test
  void holdsTheAcknowledgementOfABatchThatALaterOneFollows() {
    startSchedule();
    scheduler.onBatchApplied(createTip(2));
    nowNanos = 10;
    scheduler.onBatchApplied(createTip(3));
    nowNanos = 120;
    scheduler.onBatchApplied(createTip(4));

    assertThat(scheduler.findAcknowledgementNanos(2)).hasValue(140);
  }

  @Test
  void waitsForTheBatchesWithinAReadsHorizon() {
    startSchedule();
    scheduler.onBatchApplied(createTip(2));
    nowNanos = 30;
    scheduler.onBatchApplied(createTip(3));
    nowNanos = 105;
    VisibilityScheduler.Read read = requireNonNull(scheduler.beginRead());
    long id = read.scheduleId();
    nowNanos = 106;
    scheduler.onBatchApplied(createTip(4));

    assertThat(scheduler.findResponseNanos(read, new Horizon(id, Long.MIN_VALUE))).hasValue(100);
    assertThat(scheduler.findResponseNanos(read, new Horizon(id, 129))).hasValue(100);
    assertThat(scheduler.findResponseNanos(read, new Horizon(id, 130))).hasValue(130);
    assertThat(scheduler.findResponseNanos(read, new Horizon(id, Long.MAX_VALUE))).hasValue(130);
    assertThat(scheduler.findResponseNanos(read, new Horizon(id + 1, 0))).hasValue(130);
    assertThat(scheduler.findResponseNanos(read, null)).hasValue(130);
  }

  @Test
  void failsAReadThatBeganInAnEarlierLeadership() {
    startSchedule();
    VisibilityScheduler.Read read = requireNonNull(scheduler.beginRead());
    scheduler.onLeaderStop();
    assertThat(scheduler.finishRead(read)).isNull();
    assertThat(scheduler.beginRead()).isNull();

    startSchedule();
    assertThat(scheduler.findResponseNanos(read, null)).isEmpty();
    assertThat(scheduler.finishRead(read)).isNull();
  }

  @Test
  void proposesAnotherPolicyOnlyAfterItsScheduleExpires() {
    startSchedule();
    scheduler.setConfiguredPolicy(VisibilityPolicy.OFF);
    assertThat(scheduler.beginRead()).isNull();
    nowNanos = EXPIRY_NANOS - 1;
    assertThat(scheduler.findProposal()).isNull();

    nowNanos++;
    assertThat(scheduler.findProposal()).isEqualTo(new PolicyRecord(2, VisibilityPolicy.OFF));
  }

  @Test
  void startsNoScheduleWhileAProposalCanTakeEffect() {
    proposeAndRevertPolicy();
    assertThat(scheduler.beginRead()).isNull();

    scheduler.onPolicyApplied(requireNonNull(scheduler.findProposal()));
    assertThat(readSchedule().policy()).isEqualTo(POLICY);
    assertThat(scheduler.findProposal()).isNull();
  }

  /** A failed handover restarts the leadership in the same term, so the proposal stays valid. */
  @Test
  void remembersAProposalAcrossAFailedHandover() {
    proposeAndRevertPolicy();
    scheduler.onLeaderStop();
    scheduler.onLeaderStart();
    nowNanos += EXPIRY_NANOS;

    assertThat(scheduler.beginRead()).isNull();
    assertThat(scheduler.findProposal()).isEqualTo(new PolicyRecord(2, POLICY));
  }

  private void proposeAndRevertPolicy() {
    startSchedule();
    scheduler.setConfiguredPolicy(VisibilityPolicy.OFF);
    nowNanos = EXPIRY_NANOS;
    assertThat(scheduler.findProposal()).isNotNull();
    scheduler.setConfiguredPolicy(POLICY);
  }

  /** Leaves the clock at 0. */
  private void startSchedule() {
    nowNanos = -EXPIRY_NANOS;
    scheduler.setConfiguredPolicy(POLICY);
    scheduler.onLeaderStart();
    nowNanos = 0;
    assertThat(scheduler.beginRead()).isNotNull();
  }

  private Schedule readSchedule() {
    return requireNonNull(scheduler.finishRead(requireNonNull(scheduler.beginRead())));
  }
}
