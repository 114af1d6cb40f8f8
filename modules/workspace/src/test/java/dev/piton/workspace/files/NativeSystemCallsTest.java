package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeSystemCallsTest {
  @Test
  void worksWithALibraryThatLacksTheNewerFunctions(@TempDir Path root) throws IOException {
    SystemCalls calls =
        new NativeSystemCalls(name ->
            Set.of("getdents64", "renameat2", "statx").contains(name)
                ? Optional.empty()
                : Linker.nativeLinker().defaultLookup().find(name));
    Files.writeString(Files.createDirectory(root.resolve("d")).resolve("a"), "12345");

    try (Directory parent = requireNonNull(Directory.findPath(calls, root));
        Directory directory = parent.openDirectory("d")) {
      directory.renameChild("a", directory, "b", Directory.RenameMode.NO_REPLACE);

      assertThat(directory.listNames()).containsExactly("b");
      assertThat(requireNonNull(directory.findStatus("b")).sizeBytes()).isEqualTo(5);
      assertThat(directory.findStatus("a")).isNull();
    }
  }
}
