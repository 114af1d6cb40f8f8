package dev.piton.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateCopyTest {
  @TempDir Path directory;

  private Path writeFile(String path, int sizeBytes) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    return Files.write(directory.resolve(path), new byte[sizeBytes]);
  }

  private void writeSegment(long firstIndex) throws IOException {
    writeFile("store/raft/log/%019d".formatted(firstIndex), 10);
  }

  @Test
  void keepsTheLogAfterTheComparedIndexAndCountsOnlyFreedFiles() throws IOException {
    for (long firstIndex : List.of(1L, 11L, 21L)) {
      writeSegment(firstIndex);
    }
    writeFile("store/raft/identity", 1);
    writeFile("store/raft/identity-copy", 1);
    writeFile("store/database/retained/entry", 1);
    Files.createLink(directory.resolve("store/raft/link"), writeFile("store/database/a", 100));
    Files.createLink(directory.resolve("outside"), writeFile("store/database/b", 1000));
    StateCopy copy = StateCopy.ofCurrentState(directory.resolve("store"));

    assertThat(copy.measureFreedBytes(9)).isEqualTo(100);
    assertThat(copy.measureFreedBytes(10)).isEqualTo(110);
    copy.deleteThrough(10);

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("outside", "unapplied");
    assertThat(directory.resolve("unapplied/1").toFile().list())
        .containsExactlyInAnyOrder(
            "identity", "identity-copy", "entry", "%019d".formatted(11), "%019d".formatted(21));
  }

  @Test
  void unreadableCopyIsReplaceableOnlyWithItsWholeLog() throws IOException {
    writeFile("store/database/current/CURRENT", 1);
    writeSegment(11);
    StateCopy copy = StateCopy.ofCurrentState(directory.resolve("store"));
    InMemoryRepository peer = new InMemoryRepository();

    assertThatThrownBy(() -> copy.compareWithPeer(peer, "b")).hasMessageContaining("readable");
    writeSegment(1);
    assertThat(copy.compareWithPeer(peer, "b")).isZero();
  }
}
