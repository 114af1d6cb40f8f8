package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncViewTest {
  @Test
  void syncsBelowADirectoryAlsoReachItsView(@TempDir Path parent) throws IOException {
    Files.createDirectories(parent.resolve("metadata/staging"));
    Files.createDirectories(parent.resolve("view/staging"));
    Files.createFile(parent.resolve("view/staging/state.tmp"));
    List<Path> syncedPaths = new ArrayList<>();
    SystemCalls calls =
        (call, first, second, third, fourth, fifth) -> {
          if (call == SystemCalls.Call.FSYNC) {
            syncedPaths.add(
                assertDoesNotThrow(
                    () -> Files.readSymbolicLink(Path.of("/proc/self/fd/" + first))));
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        };

    try (Directory root = requireNonNull(Directory.findPath(calls, parent));
        Directory metadata = root.openDirectory("metadata");
        Directory staging = metadata.openDirectory("staging")) {
      metadata.setSyncView(root.openDirectory("view"));
      Directories.replaceFile(staging, "state", new byte[1]);
    }

    Path view = parent.toRealPath().resolve("view");
    assertThat(syncedPaths)
        .containsSubsequence(view.resolve("staging/state.tmp"), view.resolve("staging"));
  }
}
