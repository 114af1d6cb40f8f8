package dev.piton.sim.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyDiskTest {
  private static final int FILE_BYTES = 10_100;

  @TempDir Path directory;

  /** An event is its name, offset, length and the previous file size. */
  @ParameterizedTest
  @CsvSource({
    "APPENDED_PAGES, write 100 9900 100;sync 0 0 0, 0, 0",
    "APPENDED_PAGES, write 100 9900 100;fail 0 0 0;sync 0 0 0, 100, 10000",
    "APPENDED_PAGES, write 100 9900 100;fail 0 0 0;write 10000 100 10000;sync 0 0 0, 100, 8192",
    "APPENDED_PAGES, write 100 9900 100;fail 0 0 0;write 0 10000 10000;sync 0 0 0, 0, 0",
    "APPENDED_PAGES, write 100 9900 100;fail 0 0 0;write 0 10000 10000;fail 0 0 0, 100, 10000",
    "APPENDED_PAGES, write 100 50 10100;fail 0 0 0, 0, 0",
    "WRITTEN_BYTES, write 100 50 10100;hang 0 0 0;fail 0 0 0, 100, 150",
    "WRITTEN_BYTES, write 100 9900 100;fail 0 0 0;write 10000 100 10000;sync 0 0 0, 100, 10000",
    "WRITTEN_BYTES, write 100 9900 100;fail 0 0 0;write 100 9900 10000;sync 0 0 0, 0, 0"
  })
  void powerLossZeroesBytesThatNoSuccessfulSyncWrote(
      FaultyDisk.LossModel model, String events, int lostStart, int lostEnd) throws IOException {
    byte[] content = new byte[FILE_BYTES];
    Arrays.fill(content, (byte) 1);
    Path file = Files.write(directory.resolve("a log"), content);
    Object inode = Files.getAttribute(file, "unix:ino");
    FaultyDisk disk = FaultyDisk.create(directory.resolve("unused"), directory.resolve("data"));
    Files.writeString(
        disk.journalFile(),
        Arrays.stream(events.split(";", -1))
            .map(event -> event.replaceFirst(" ", " " + inode + " ") + " " + file + "\n")
            .collect(Collectors.joining()));

    disk.dropPageCache(model);

    Arrays.fill(content, lostStart, lostEnd, (byte) 0);
    assertThat(file).hasBinaryContent(content);
  }
}
