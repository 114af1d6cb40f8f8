package dev.piton.consensus.jraft.workaround;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.timer.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RaftTimersTest {
  @Test
  void electionTimerExpiresOnlyAfterGrantedCandidateHasHadItsTimeout() throws Exception {
    // Each reading advances the clock by 1 ms.
    var clockMillis = new AtomicLong();
    var elections =
        new Elections(
            "voter",
            Duration.ofMillis(20),
            () -> MILLISECONDS.toNanos(clockMillis.incrementAndGet()));
    elections.endVote(true);
    long voteMillis = clockMillis.get();
    Timer timer =
        ScopedValue.where(RaftTimers.ELECTIONS, elections)
            .call(() -> new RaftTimers().getElectionTimer(false, "election-timer"));
    var expiryMillis = new CompletableFuture<Long>();
    try {
      timer.newTimeout(_ -> expiryMillis.complete(clockMillis.get()), 1, MILLISECONDS);

      assertThat(expiryMillis.get(40, SECONDS)).isEqualTo(voteMillis + 20);
    } finally {
      timer.stop();
    }
  }
}
