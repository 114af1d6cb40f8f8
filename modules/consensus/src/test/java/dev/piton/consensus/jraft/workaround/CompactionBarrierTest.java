package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CompactionBarrierTest {
  @Test
  void compactionWaitsForAReadThatHasBegun() throws InterruptedException {
    CompactionBarrier barrier = new CompactionBarrier();
    Thread compaction = Thread.ofPlatform().unstarted(barrier::awaitReads);
    LogManager log =
        barrier.trackReads(
            new LogManagerImpl() {
              @Override
              public LogEntry getEntry(long index) {
                compaction.start();
                while (compaction.isAlive() && compaction.getState() != Thread.State.WAITING) {
                  Thread.onSpinWait();
                }
                return compaction.isAlive() ? new LogEntry() : null;
              }
            });

    assertThat(log.getEntry(1)).isNotNull();
    compaction.join();
  }
}
