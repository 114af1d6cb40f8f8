package dev.piton.sim.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.git.JgitEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackFileWriterTest {
  static {
    JgitEnvironment.install(1);
  }

  private static final int OBJECT_COUNT_OFFSET = 8;

  @Test
  void storesTreeThatReturnsToEarlierStateOnce(@TempDir Path directory) throws IOException {
    byte[] first = {1, 2, 3};
    byte[] second = {1, 2, 4};
    try (PackFileWriter packs = new PackFileWriter(directory)) {
      ObjectId firstId = packs.writeObject(Constants.OBJ_TREE, first, false);
      ObjectId secondId = packs.writeTreeDelta(second, firstId, first);
      assertThat(packs.writeTreeDelta(first, secondId, second).name()).isEqualTo(firstId.name());
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path pack = files.filter(file -> file.toString().endsWith(".pack")).findFirst().orElseThrow();
      assertThat(ByteBuffer.wrap(Files.readAllBytes(pack)).getInt(OBJECT_COUNT_OFFSET))
          .isEqualTo(2);
    }
  }
}
