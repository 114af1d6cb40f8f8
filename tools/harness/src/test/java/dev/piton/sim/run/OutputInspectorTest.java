package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import dev.piton.sim.run.OutputInspector.Content;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputInspectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @TempDir static Path toolDirectory;
  @TempDir Path workDirectory;

  @BeforeAll
  static void compileTool() throws Exception {
    Process compiler =
        new ProcessBuilder(
                "sh", "-c", "cc -std=c11 -O2 -o \"$0\" ../native/inspect.c", getTool().toString())
            .start();
    assumeTrue(compiler.waitFor() != 127, "no C compiler is installed");
  }

  private static Path getTool() {
    return toolDirectory.resolve("inspect");
  }

  @Test
  void hashesEverythingButMetadataAndDeletesTheJobDirectory() throws Exception {
    Path root = workDirectory.resolve("1/files");
    ContentDigest expected = new ContentDigest();
    Files.createDirectories(root.resolve("a/b"));
    Files.createFile(Files.createDirectory(root.resolve(".piton")).resolve("state"));
    for (int sizeBytes : new int[] {0, 1, 65_536, 200_001}) {
      byte[] content = new byte[sizeBytes];
      new Random(sizeBytes).nextBytes(content);
      Files.write(root.resolve("a/b/" + sizeBytes), content);
      Mode mode = sizeBytes == 1 ? Mode.EXECUTABLE : Mode.FILE;
      expected.addFile("a/b/" + sizeBytes, mode, ContentDigest.hashContent(content), sizeBytes);
    }
    Files.setPosixFilePermissions(
        root.resolve("a/b/1"), PosixFilePermissions.fromString("rwx------"));
    Files.createSymbolicLink(root.resolve("a/link"), Path.of("b"));
    expected.addFile("a/link", Mode.SYMLINK, ContentDigest.hashContent("b".getBytes(UTF_8)), 1);
    ContentDigest inJava = new ContentDigest();
    CheckoutInspector.digestDirectory(root, "", inJava);
    assertThat(inJava).usingRecursiveComparison().isEqualTo(expected);

    try (OutputInspector inspector = new OutputInspector(getTool(), workDirectory)) {
      CompletableFuture<Content> content =
          inspector.consumeTree(workDirectory.resolve("1"), "files");
      inspector.finishRequests(TIMEOUT);

      assertThat(content)
          .isCompletedWithValue(
              new Content(expected.getSum(), expected.getFileCount(), expected.getSizeBytes()));
    }
    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void reportsAbsentOutputAsAnError() throws Exception {
    try (OutputInspector inspector = new OutputInspector(getTool(), workDirectory)) {
      CompletableFuture<Content> content = inspector.consumeTree(createJob(), "files");
      inspector.finishRequests(TIMEOUT);

      assertThatThrownBy(content::join).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void finishesTheRequestsOfAStarvedProcess() throws Exception {
    Path tool = createScript("[ $1 = idle ] && exec sleep 600; exec " + getTool() + " $1");
    try (OutputInspector inspector = new OutputInspector(tool, workDirectory)) {
      CompletableFuture<Content> content = inspector.consumeFile(createJob(), "output");
      inspector.finishRequests(TIMEOUT);

      assertThat(content)
          .isCompletedWithValue(new Content(ContentDigest.hashContent(new byte[] {'x'}), 1, 1));
    }
  }

  @Test
  void cancelsTheRequestsThatNoProcessServes() throws Exception {
    try (OutputInspector inspector = new OutputInspector(createScript("exit 1"), workDirectory)) {
      CompletableFuture<Content> content = inspector.consumeFile(createJob(), "output");
      inspector.finishRequests(TIMEOUT);

      assertThat(content).isCancelled();
    }
  }

  private Path createJob() throws IOException {
    Path directory = Files.createDirectory(workDirectory.resolve("1"));
    Files.writeString(directory.resolve("output"), "x");
    return directory;
  }

  private Path createScript(String text) throws IOException {
    return Files.setPosixFilePermissions(
        Files.writeString(workDirectory.resolve("script"), "#!/bin/sh\n" + text + "\n"),
        PosixFilePermissions.fromString("rwx------"));
  }
}
