package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.piton.api.Tip;
import dev.piton.model.ErrorCode;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"/v1/main", "/v1/archive", "/v1/file?path=absent"})
  void readThatLearnsOfARevocationRejectsItsToken(String target) throws Exception {
    AtomicReference<NodeTokenKeys> keys = new AtomicReference<>();
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            keys.get().addRevokedKeyIds(keys.get().getKeyIds());
            return super.readMain();
          }
        };
    try (TestServer server = new TestServer(directory, repository)) {
      keys.set(server.tokenKeys);

      TestServer.expectError(server.sendGet(target), ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void hungDiskBlocksNoCallerAndGetsTheLatestIdsOnceItResponds() {
    CompletableFuture<Boolean> diskResponse = new CompletableFuture<>();
    AtomicInteger writeCount = new AtomicInteger();
    RevocationRecord record =
        new RevocationRecord(
            directory,
            (file, text) -> {
              writeCount.incrementAndGet();
              diskResponse.join();
              RecordFile.writeText(file, text);
            });
    List<String> latestIds = List.of("first", "second");

    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> {
          record.saveKeyIds(List.of("first"));
          record.saveKeyIds(latestIds);
          assertThat(writeCount).hasValueLessThan(2);
          diskResponse.complete(true);
          while (!record.getKeyIds().equals(latestIds)) {
            record.saveKeyIds(latestIds);
          }
        });

    assertThat(new RevocationRecord(directory, RecordFile::writeText).getKeyIds())
        .isEqualTo(latestIds);
  }
}
