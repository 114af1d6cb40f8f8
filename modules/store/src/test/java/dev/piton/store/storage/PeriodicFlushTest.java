package dev.piton.store.storage;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeriodicFlushTest {
  private static final int VALUE_BYTES = 64 << 10;

  @TempDir Path directory;
  private int recordCount;

  @Test
  void flushesOnlyALargeAmountAndOnlyAfterAnIntervalWithoutAFlush() throws IOException {
    try (Database database = new Database(directory, _ -> {});
        PeriodicFlush flush = new PeriodicFlush(database)) {
      flush.flushIfDue();
      writeRecords(database, PeriodicFlush.MIN_FLUSH_BYTES / 3);
      flush.flushIfDue();
      assertThat(countBlobFiles()).isZero();

      writeRecords(database, PeriodicFlush.MIN_FLUSH_BYTES);
      flush.flushIfDue();
      assertThat(countBlobFiles()).isEqualTo(1);

      writeRecords(database, VALUE_BYTES);
      database.flushWrites();
      writeRecords(database, PeriodicFlush.MIN_FLUSH_BYTES);
      flush.flushIfDue();
      assertThat(countBlobFiles()).isEqualTo(2);

      flush.flushIfDue();
      assertThat(countBlobFiles()).isEqualTo(3);
    }
  }

  @Test
  void openStorageFlushesByItself() throws IOException {
    try (Storage storage = Storage.open(directory, _ -> {})) {
      writeRecords(storage.getDatabase(), PeriodicFlush.MIN_FLUSH_BYTES);
      waitUntil(() -> countBlobFiles() > 0);
    }
  }

  private void writeRecords(Database database, long sizeBytes) {
    for (long writtenBytes = 0; writtenBytes < sizeBytes; writtenBytes += VALUE_BYTES) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(recordCount++).array();
      database.writeAtomically(
          List.of(
              new Database.Put(Column.OBJECTS, key, new byte[VALUE_BYTES]),
              new Database.Put(Column.MAIN, key, key)));
    }
  }

  private long countBlobFiles() {
    try (Stream<Path> files = Files.list(directory.resolve("current"))) {
      return files.filter(file -> file.toString().endsWith(".blob")).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
