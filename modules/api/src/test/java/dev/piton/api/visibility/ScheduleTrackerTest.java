package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;
import static dev.piton.api.visibility.VisibilityFixtures.createTip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.VisibilityPolicy;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The allowance for drift adds 1 to every interval from 1 to 999. */
final class ScheduleTrackerTest {
  private static final long ID = 7;
  private static final VisibilityPolicy POLICY = new VisibilityPolicy(100, Map.of(1, 80L));
  private static final TimedTip PENDING_TIP = new TimedTip(createTip(2), 1090);

  private long nowNanos;
  private final ScheduleTracker tracker = new ScheduleTracker(() -> nowNanos, 1);

  @Test
  void releasesATipHalfARoundTripBeforeItsRemainingTime() {
    receiveResponse(tracker, createSchedule(ID, 1000, PENDING_TIP), 80);

    assertThat(tracker.findLocalTip(new Horizon(ID, 1089)))
        .isEqualTo(new TimedTip(createTip(1), Long.MIN_VALUE));
    assertThat(tracker.findLocalTip(new Horizon(ID, 1090)))
        .isEqualTo(new TimedTip(createTip(2), 131));
    nowNanos = 130;
    assertThat(tracker.getVisibleTip()).isEqualTo(createTip(1));
    nowNanos = 131;
    assertThat(tracker.getVisibleTip()).isEqualTo(createTip(2));
  }

  @Test
  void takesNoCreditWithoutASampleOrForTheStartTip() {
    Schedule schedule = createSchedule(ID, 1000, PENDING_TIP);
    tracker.onResponse(schedule, OptionalLong.empty());

    assertThat(tracker.selectNewestTip(schedule)).isEqualTo(new TimedTip(createTip(2), 91));
    assertThat(tracker.findHorizon()).isNull();
    assertThat(tracker.findLocalTip(new Horizon(ID, 1000))).isNull();
    nowNanos = 90;
    assertThat(tracker.getVisibleTip()).isEqualTo(createTip(1));
  }

  @Test
  void servesOnlyWithinTheNewestResponse() {
    receiveResponse(tracker, createSchedule(ID, 1000), 80);
    assertThat(tracker.findLocalTip(new Horizon(ID, 1100))).isNotNull();
    assertThat(tracker.findLocalTip(new Horizon(ID, 1101))).isNull();

    nowNanos = 10;
    receiveResponse(tracker, createSchedule(ID, 1010), 80);
    tracker.onResponse(createSchedule(ID, 1005), OptionalLong.empty());
    assertThat(tracker.findLocalTip(new Horizon(ID, 1110))).isNotNull();
  }

  @Test
  void coversWhatAStoppedLeaderHadAnnounced() {
    receiveResponse(tracker, createSchedule(ID, 1000), 80);
    assertThat(tracker.findHorizon()).isEqualTo(new Horizon(ID, 1100));

    nowNanos = 200;
    assertThat(tracker.findHorizon()).isEqualTo(new Horizon(ID, 1161));
  }

  @Test
  void takesTheLaterOfTwoHorizonsOfOneSchedule() {
    receiveResponse(tracker, createSchedule(ID, 1000), 80);

    assertThat(tracker.beginLocalRead(new Horizon(ID, 0))).isEqualTo(new Horizon(ID, 1100));
    assertThat(tracker.beginLocalRead(new Horizon(ID, 2000))).isEqualTo(new Horizon(ID, 2000));
    assertThat(tracker.beginLocalRead(new Horizon(ID + 1, 0))).isNull();
    assertThat(tracker.findLocalTip(new Horizon(ID + 1, 0))).isNull();
  }

  @Test
  void servesNoReadOutsideADeclaredRegion() {
    ScheduleTracker central = new ScheduleTracker(() -> nowNanos, ScheduleTracker.NO_REGION);
    receiveResponse(central, createSchedule(ID, 1000), 200);

    assertThat(central.findHorizon()).isEqualTo(new Horizon(ID, 1201));
    assertThat(central.beginLocalRead(new Horizon(ID, 0))).isNull();
  }

  @Test
  void discardsTheTimesOfAnotherSchedule() {
    receiveResponse(tracker, createSchedule(ID, 1000, PENDING_TIP), 80);
    receiveResponse(tracker, createSchedule(ID + 1, 5000), 80);

    assertThat(tracker.getContradictionCount()).isZero();
    assertThat(tracker.findHorizon()).isEqualTo(new Horizon(ID + 1, 5100));
    tracker.onUnscheduledResponse();
    assertThat(tracker.findHorizon()).isNull();
    assertThat(tracker.isScheduled()).isFalse();
  }

  @Test
  void takesNoSampleForSomeTimeAfterARoundTripBelowTheDeclaration() {
    assertThat(receiveResponse(tracker, createSchedule(ID, 1000), 78)).isFalse();
    assertThat(tracker.getContradictionCount()).isOne();
    assertThat(tracker.findHorizon()).isNull();

    nowNanos += convertMillis(500) - 1;
    receiveResponse(tracker, createSchedule(ID, 2000), 80);
    assertThat(tracker.findHorizon()).isNull();
    receiveResponse(tracker, createSchedule(ID, 2080), 80);
    assertThat(tracker.findHorizon()).isNotNull();
  }

  @Test
  void detectsThatItsOwnClockHadStopped() {
    receiveResponse(tracker, createSchedule(ID, 1000), 80);

    assertThat(receiveResponse(tracker, createSchedule(ID, 5000), 80)).isFalse();
    assertThat(tracker.findHorizon()).isNull();
  }

  private boolean receiveResponse(ScheduleTracker target, Schedule schedule, long roundTripNanos) {
    long sentNanos = nowNanos;
    nowNanos += roundTripNanos;
    return target.onResponse(schedule, OptionalLong.of(sentNanos));
  }

  private static Schedule createSchedule(long id, long leaderNanos, TimedTip... pendingTips) {
    return new Schedule(id, POLICY, leaderNanos, leaderNanos, createTip(1), List.of(pendingTips));
  }
}
