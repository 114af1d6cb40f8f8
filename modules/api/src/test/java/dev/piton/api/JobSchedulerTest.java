package dev.piton.api;

import static dev.piton.api.JobScheduler.MAX_PAUSE_NANOS;
import static dev.piton.api.JobScheduler.MAX_STARVED_STEP_BYTES;
import static dev.piton.api.JobScheduler.START_LEASE_NANOS;
import static dev.piton.api.JobScheduler.STARVATION_NANOS;
import static dev.piton.api.JobScheduler.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.JobScheduler.Job;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The clock moves only when a test sets it, so a wrong pause lasts until the test's timeout. */
@Timeout(120)
class JobSchedulerTest {
  private static final long SMALL_BYTES = 6 << 20;
  private static final long LARGE_JOB_BYTES = 32 << 20;

  private final AtomicLong nowNanos = new AtomicLong();
  private final JobScheduler scheduler = new JobScheduler(1, nowNanos::get);

  private Job beginJob(long sizeBytes) {
    Job job = scheduler.beginJob();
    job.expectWork(sizeBytes);
    return job;
  }

  private static Thread startPausedStep(Job job) throws InterruptedException {
    return startPausedThread(() -> job.beginWork(STEP_BYTES));
  }

  private static Thread startPausedThread(Runnable task) throws InterruptedException {
    Thread thread = Thread.ofPlatform().daemon().start(task);
    assertPaused(thread);
    return thread;
  }

  private static void assertPaused(Thread thread) throws InterruptedException {
    while (!(LockSupport.getBlocker(thread) instanceof Job)) {
      assertThat(thread.isAlive()).as("the thread has paused").isTrue();
      Thread.sleep(1);
    }
  }

  @Test
  void pausesLargerJobUntilSmallerEnds() throws InterruptedException {
    Job large = beginJob(LARGE_JOB_BYTES);
    Job small = beginJob(SMALL_BYTES);
    Thread step = startPausedStep(large);

    small.beginWork(STEP_BYTES);
    small.close();

    step.join();
  }

  @Test
  void runsSmallJobsInOrderOfArrivalBeforeLastStepsOfLargeJob() throws InterruptedException {
    Job large = beginJob(LARGE_JOB_BYTES);
    large.beginWork(LARGE_JOB_BYTES - STEP_BYTES);
    Job first = beginJob(2 * SMALL_BYTES);
    Job second = beginJob(SMALL_BYTES);
    Thread largeStep = startPausedStep(large);
    Thread secondStep = startPausedStep(second);

    first.beginWork(STEP_BYTES);
    first.close();

    secondStep.join();
    assertPaused(largeStep);
    second.close();
    largeStep.join();
  }

  @Test
  void prefersJobThatIsNearlyDone() throws InterruptedException {
    Job first = beginJob(2 * LARGE_JOB_BYTES);
    first.beginWork(2 * LARGE_JOB_BYTES - SMALL_BYTES);
    Job second = beginJob(LARGE_JOB_BYTES);
    Thread step = startPausedStep(second);

    first.beginWork(STEP_BYTES);
    first.close();

    step.join();
  }

  @Test
  void ranksJobOfUnknownSizeByItsWork() throws InterruptedException {
    Job unknown = scheduler.beginJob();
    Job small = beginJob(SMALL_BYTES);
    unknown.beginWork(STEP_BYTES);

    Thread step = startPausedThread(() -> unknown.beginWork(LARGE_JOB_BYTES));

    small.close();
    step.join();
  }

  @Test
  void runsOneCommandForEachTwoCores() throws InterruptedException {
    JobScheduler wide = new JobScheduler(4, nowNanos::get);
    Job first = wide.beginJob();
    wide.beginJob().beginWork(STEP_BYTES);

    Thread step = startPausedStep(wide.beginJob());

    first.close();
    step.join();
  }

  @Test
  void resumesLargerJobWhileSmallerWaitsForUpstreamButNotForItsClient()
      throws InterruptedException {
    Job large = beginJob(LARGE_JOB_BYTES);
    ScopedValue.where(JobScheduler.CURRENT, beginJob(SMALL_BYTES))
        .where(RequestWaits.CURRENT, new RequestWaits())
        .call(() -> {
          Thread step;
          try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.CLIENT)) {
            step = startPausedStep(large);
          }
          try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.MAIN)) {
            step.join();
          }
          step = startPausedStep(large);
          JobScheduler.CURRENT.get().close();
          step.join();
          return true;
        });
  }

  @Test
  void resumesLargerJobWhenSmallerStalls() throws InterruptedException {
    Job large = beginJob(LARGE_JOB_BYTES);
    var _ = beginJob(SMALL_BYTES);
    Thread step = startPausedStep(large);

    nowNanos.set(START_LEASE_NANOS);

    step.join();
  }

  @Test
  void runsOneStepAfterLongestPause() throws InterruptedException {
    Job large = beginJob(LARGE_JOB_BYTES);
    Job small = beginJob(SMALL_BYTES);
    Thread step = startPausedStep(large);

    // The lock hides the moment between the clock's step and the new lease.
    synchronized (scheduler) {
      nowNanos.set(MAX_PAUSE_NANOS);
      small.setBlocked(false);
    }

    step.join();
    step = startPausedStep(large);
    small.close();
    step.join();
  }

  @Test
  void starvedJobsShareOneLongerStepForEachLongestPause() throws InterruptedException {
    Job first = beginJob(2 * LARGE_JOB_BYTES);
    Job second = beginJob(2 * LARGE_JOB_BYTES);
    Job small = beginJob(SMALL_BYTES);
    List<Thread> steps = List.of(startPausedStep(first), startPausedStep(second));
    synchronized (scheduler) {
      nowNanos.set(STARVATION_NANOS);
      small.setBlocked(false);
    }
    for (Thread step : steps) {
      step.join();
    }

    steps = Stream.of(first, second).map(JobSchedulerTest::startLongerStep).toList();

    while (steps.stream()
        .anyMatch(step -> step.isAlive() && !(LockSupport.getBlocker(step) instanceof Job))) {
      Thread.sleep(1);
    }
    assertThat(steps).filteredOn(Thread::isAlive).hasSize(1);
    List.of(small, first, second).forEach(Job::close);
  }

  private static Thread startLongerStep(Job job) {
    return Thread.ofPlatform().daemon().start(() -> job.beginWork(MAX_STARVED_STEP_BYTES));
  }

  @Test
  void runsOneMountForEachCore() {
    JobScheduler wide = new JobScheduler(4, nowNanos::get);

    assertThat(
            Stream.generate(() -> wide.beginMountJob(LARGE_JOB_BYTES).tryBeginWork(STEP_BYTES))
                .limit(5))
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void ordersMountsAndCommandsByRemainingWork() throws InterruptedException {
    Job command = beginJob(2 * LARGE_JOB_BYTES);
    assertThat(scheduler.beginMountJob(3 * LARGE_JOB_BYTES).tryBeginWork(STEP_BYTES)).isFalse();
    Job mount = scheduler.beginMountJob(LARGE_JOB_BYTES);
    assertThat(mount.tryBeginWork(STEP_BYTES)).isTrue();
    Thread step = startPausedStep(command);

    mount.setBlocked(true);

    step.join();
  }

  @Test
  void mountWithExpiredLeaseDelaysNoJobUntilItReadsAgain() {
    Job first = scheduler.beginMountJob(LARGE_JOB_BYTES);
    Job second = scheduler.beginMountJob(2 * LARGE_JOB_BYTES);
    assertThat(first.tryBeginWork(LARGE_JOB_BYTES / 2)).isTrue();

    nowNanos.set(START_LEASE_NANOS);

    assertThat(second.tryBeginWork(STEP_BYTES)).isTrue();
    assertThat(first.tryBeginWork(STEP_BYTES)).isTrue();
    assertThat(second.tryBeginWork(STEP_BYTES)).isFalse();
  }

  @Test
  void resumesEveryThreadOfMountAfterLongestPause() throws InterruptedException {
    Job mount = scheduler.beginMountJob(STEP_BYTES);
    Job small = beginJob(SMALL_BYTES);
    Thread batch = startPausedThread(mount::awaitTurn);
    Thread request = startPausedThread(mount::awaitTurn);

    synchronized (scheduler) {
      nowNanos.set(MAX_PAUSE_NANOS);
      small.setBlocked(false);
    }

    batch.join();
    request.join();
  }
}
