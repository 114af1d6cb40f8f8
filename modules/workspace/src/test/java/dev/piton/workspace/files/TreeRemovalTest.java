package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeRemovalTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesADeepTreeWithSiblingsOnASmallStack(boolean hasFiles, @TempDir Path path) {
    try (Directory root = requireNonNull(Directory.findPath(SystemCalls.getNative(), path))) {
      Directory directory = root.ensureDirectory("tree");
      for (int depth = 0; depth < 2047; depth++) {
        try (Directory parent = directory) {
          parent.createDirectory("sibling" + depth, 0777);
          if (hasFiles) {
            parent.createFile("file", false).close();
          }
          directory = parent.ensureDirectory("child" + depth);
        }
      }
      directory.close();

      Runnable removal =
          hasFiles
              ? () -> root.removeTree("tree")
              : () -> assertThat(root.removeEmptyTree("tree")).isTrue();
      CompletableFuture.runAsync(removal, Thread.ofPlatform().stackSize(256 << 10)::start).join();
    }
    assertThat(path).isEmptyDirectory();
  }
}
