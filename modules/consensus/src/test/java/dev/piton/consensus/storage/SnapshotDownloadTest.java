package dev.piton.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.SnapshotVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDownloadTest {
  private static final int FILE_BYTES = 8 << 20;

  @TempDir Path directory;

  private static void downloadSnapshot(SnapshotStore leader, SnapshotStore follower, long freeBytes)
      throws IOException {
    new SnapshotDownload(
            follower,
            1,
            request -> {
              try {
                return CompletableFuture.completedFuture(
                    SnapshotRequest.decode(request).readResponse(leader));
              } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
              }
            },
            () -> freeBytes)
        .run(_ -> Stream.empty());
  }

  @Test
  void snapshotIsOversizedUnlessItsManifestAndItsLoadFitToo() throws IOException {
    try (var leader = new SnapshotStore(directory.resolve("leader"));
        var follower = new SnapshotStore(directory.resolve("follower"))) {
      Path file = Files.createDirectory(leader.resetStaging()).resolve("file");
      Files.write(file, new byte[FILE_BYTES]);
      leader.publishStaging(
          new SnapshotManifest(
              new LogPosition(1, 1),
              1,
              RaftConfiguration.EMPTY,
              List.of(SnapshotFile.describeFile(file))));

      assertThatThrownBy(() -> downloadSnapshot(leader, follower, FILE_BYTES))
          .hasMessageContaining("no space");
      assertThat(follower.getOversizedBytes()).isEqualTo(FILE_BYTES);

      follower.setVerifier(
          new SnapshotVerifier() {
            @Override
            public boolean isCopiedByLoad(String name) {
              return true;
            }
          });
      assertThatThrownBy(() -> downloadSnapshot(leader, follower, 2L * FILE_BYTES))
          .hasMessageContaining("no space");

      downloadSnapshot(leader, follower, 3L * FILE_BYTES);
      assertThat(follower.getOversizedBytes()).isZero();
    }
  }
}
