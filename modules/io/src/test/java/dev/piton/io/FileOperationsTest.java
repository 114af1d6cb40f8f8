package dev.piton.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOperationsTest {
  @TempDir Path directory;

  @Test
  void deletesSymlinksButNotTheirTargets() throws IOException {
    Path target = Files.createDirectory(directory.resolve("target"));
    Path file = Files.createFile(target.resolve("file"));
    Path root = directory.resolve("root");
    Files.createSymbolicLink(Files.createDirectories(root.resolve("a")).resolve("link"), target);
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);
    Path brokenLink = Files.createSymbolicLink(directory.resolve("broken"), root);

    for (Path path : new Path[] {root, link, brokenLink, directory.resolve("absent")}) {
      FileOperations.deleteRecursively(path);
    }

    assertThat(FileOperations.listDirectory(directory)).containsExactly(target);
    assertThat(file).exists();
  }
}
