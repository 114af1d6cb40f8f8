package dev.piton.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bytes that an earlier process may have failed to sync are written again before their use. */
class UnconfirmedWriteTest {
  private static final FileTime OLD_TIME = FileTime.fromMillis(0);

  @TempDir Path directory;

  @Test
  void rewritesTheVote() throws IOException {
    Path file = directory.resolve("term");
    TermStorage.createFile(file);
    new TermStorage(file, _ -> {}).writeVote(7, "store-1");
    byte[] content = Files.readAllBytes(file);
    Files.setLastModifiedTime(file, OLD_TIME);

    assertThat(new TermStorage(file, _ -> {}).getTerm()).isEqualTo(7);

    assertThat(Files.getLastModifiedTime(file)).isGreaterThan(OLD_TIME);
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void rewritesFileOfInterruptedDownload() throws IOException {
    byte[] content = new byte[3 << 20];
    content[content.length - 1] = 1;
    SnapshotFile file = SnapshotFile.describeFile(Files.write(directory.resolve("table"), content));
    var manifest =
        new SnapshotManifest(new LogPosition(1, 5), 5, RaftConfiguration.EMPTY, List.of(file));
    try (var store = new SnapshotStore(directory.resolve("snapshots"))) {
      Path leftover =
          Files.createDirectory(store.downloadDirectory)
              .resolve("table." + content.length + "." + Integer.toHexString(file.checksum()));
      Files.setLastModifiedTime(Files.write(leftover, content), OLD_TIME);

      new SnapshotDownload(store, 5, _ -> CompletableFuture.completedFuture(manifest.encode()))
          .run(_ -> Stream.empty());

      Path published = store.peekLatest().resolveFile(file);
      assertThat(Files.getLastModifiedTime(published)).isGreaterThan(OLD_TIME);
      assertThat(published).hasBinaryContent(content);
    }
  }
}
