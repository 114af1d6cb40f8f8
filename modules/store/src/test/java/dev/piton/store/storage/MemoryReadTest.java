package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.store.storage.Database.Put;
import dev.piton.testing.Conditions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While the disk stalls, a read first asks RocksDB's memory alone, which must never be wrong. */
class MemoryReadTest {
  private static final int FILE_COUNT = 40;

  @Test
  void readsTheSameValuesDuringAStall(@TempDir Path directory) throws Exception {
    List<Put> puts = new ArrayList<>();
    try (Database database = new Database(directory, _ -> {})) {
      // Disjoint files are never merged, and RocksDB opens only a few of them at its start.
      for (int index = 0; index < FILE_COUNT; index++) {
        byte[] key = {(byte) index};
        byte[] value = new byte[index % 2 == 0 ? 8 : 1000];
        Arrays.fill(value, (byte) (index + 1));
        List<Put> batch =
            List.of(new Put(Column.OBJECTS, key, value), new Put(Column.LOOKUPS, key, value, true));
        database.writeAtomically(batch);
        database.flushWrites();
        puts.addAll(batch);
      }
    }
    CompletableFuture<Boolean> diskRecovery = new CompletableFuture<>();
    try (Database database = new Database(directory, _ -> {});
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Put put : puts.stream().filter(Put::keepsMaximum).toList()) {
        database.writeAtomically(List.of(new Put(put.column(), put.key(), new byte[1], true)));
      }
      try {
        threads.execute(() -> database.scanColumn(Column.MAIN, _ -> diskRecovery.join()));
        Conditions.waitUntil(() -> !database.getReadStallTime().isZero());
        for (Put put : puts) {
          assertThat(threads.submit(() -> database.readValue(put.column(), put.key())).get())
              .isEqualTo(put.value());
        }
      } finally {
        diskRecovery.complete(true);
      }
    }
  }
}
