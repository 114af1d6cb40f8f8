package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckoutInspectorTest {
  @Test
  void hashesAndDeletesEverythingButMetadata(@TempDir Path root) throws IOException {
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

    ContentDigest kept = new ContentDigest();
    CheckoutInspector.digestDirectory(root, "", kept);
    ContentDigest consumed = CheckoutInspector.consumeDirectory(root, () -> {});

    assertThat(kept).usingRecursiveComparison().isEqualTo(expected);
    assertThat(consumed).usingRecursiveComparison().isEqualTo(expected);
    assertThat(root.toFile().list()).containsExactly(".piton");
  }
}
