package dev.piton.io;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OffloadedReadTest {
  @Test
  void firstHungReadTimesOutOnPlatformThread() {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    try (DiskReads reads = new DiskReads(Duration.ofMillis(100))) {
      assertThatThrownBy(() -> reads.runOffloadedRead(disk::join))
          .isInstanceOf(TimeoutException.class);
    } finally {
      disk.complete(true);
    }
  }
}
