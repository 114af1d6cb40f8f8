package dev.piton.query.blame;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.Encoder;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.RepositoryPath;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BlameRecordsTest {
  @Test
  void recordIsChargedBeforeItsRunsAreDecoded() {
    // A snapshot of text whose runs are malformed, which only decoding them would show.
    byte[] runs = new byte[2000];
    Arrays.fill(runs, (byte) 0xff);
    byte[] record =
        new Encoder().writeRaw(new byte[] {2, 1, 0}).writeVarint(1000).writeRaw(runs).toByteArray();
    BlameRecords records =
        new BlameRecords(
            new BlameStorage() {
              @Override
              public byte[] readRecord(RepositoryPath path, long sequence) {
                return record;
              }

              @Override
              public void writeRecord(RepositoryPath path, long sequence, byte[] value) {}
            });
    RequestContext smallHeap =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void holdMemory(long sizeBytes) {
            MemoryLimitException.checkLimit("size_bytes", sizeBytes, 10_000);
          }
        };

    assertThatThrownBy(() ->
            ScopedValue.where(RequestContext.CURRENT, smallHeap)
                .run(() -> records.readState(new LandedFile(RepositoryPath.of("a"), 1))))
        .isInstanceOf(MemoryLimitException.class);
  }
}
