package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.HistoryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheHistoryTest {
  private static final String EPOCH = "0123456789abcdef".repeat(2);
  private static final HistoryId ID = new HistoryId(0x1234, 0x5678);

  @TempDir Path directory;

  @Test
  void recordOfAnEarlierReleaseIsKeptAndNoLaterBitFlipPinsAnotherHistory() throws IOException {
    Path file = Files.writeString(directory.resolve("history"), EPOCH + " " + ID + "\n");
    assertThat(readHistoryId()).isEqualTo(ID);
    assertThat(readHistoryId()).isEqualTo(ID);
    byte[] content = Files.readAllBytes(file);

    for (int bitIndex = 0; bitIndex < 8 * content.length; bitIndex++) {
      byte[] damaged = content.clone();
      damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      Files.write(file, damaged);

      assertThat(readHistoryId()).as("bitIndex=" + bitIndex).isIn(ID, HistoryId.NONE);
    }
  }

  private HistoryId readHistoryId() throws IOException {
    Path stateDirectory = Files.createDirectories(directory.resolve("cache"));
    return CacheHistory.open(stateDirectory, EPOCH, HistoryId.NONE).getHistoryId();
  }
}
