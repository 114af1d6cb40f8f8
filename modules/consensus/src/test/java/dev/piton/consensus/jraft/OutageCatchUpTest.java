package dev.piton.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutageCatchUpTest {
  private static final long SILENCE_NANOS = OutageCatchUp.MIN_SILENCE.toNanos();

  private final OutageCatchUp catchUp = new OutageCatchUp(0);

  @Test
  void replicaThatKeepsHearingLeaderIsNeverBehind() {
    catchUp.recordAppend(100, SILENCE_NANOS - 1);
    catchUp.recordAppend(200, 2 * SILENCE_NANOS - 2);

    assertThat(catchUp.isBehind(0)).isFalse();
  }

  @Test
  void replicaIsBehindUntilItAppliesFirstCommitIndexAfterSilence() {
    catchUp.recordAppend(500, SILENCE_NANOS);
    catchUp.recordAppend(600, SILENCE_NANOS + 1);

    assertThat(catchUp.isBehind(499)).isTrue();
    assertThat(catchUp.isBehind(500)).isFalse();
  }
}
