package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Damage of a cache's disk that passes the checksum is a miss for every kind of read. */
class CacheDamageTest {
  /** The generator polynomial of CRC32C. Adding it to a message keeps the checksum. */
  private static final byte[] NEUTRAL_MASK = HexFormat.of().parseHex("f176ec0501");

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  /** Random bytes do not compress, so the cache stores them as they are. */
  private static byte[] createContent(String path) {
    StringBuilder text = new StringBuilder("needle\n");
    new Random(path.hashCode()).ints(3000, 1, 256).forEach(text::appendCodePoint);
    return text.toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  private static void damageBlob(TestNode host, byte[] content) throws IOException {
    String sample = new String(content, 1000, 32, StandardCharsets.ISO_8859_1);
    int damagedCount = 0;
    try (Stream<Path> files = Files.walk(host.dataDirectory())) {
      for (Path path : files.filter(file -> file.toString().endsWith(".frames")).toList()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          byte[] head = new byte[(int) Math.min(file.length(), 1 << 20)];
          file.readFully(head);
          int offset = new String(head, StandardCharsets.ISO_8859_1).indexOf(sample);
          if (offset >= 0) {
            file.seek(offset);
            for (int index = 0; index < NEUTRAL_MASK.length; index++) {
              file.write(head[offset + index] ^ NEUTRAL_MASK[index]);
            }
            damagedCount++;
          }
        }
      }
    }
    assertThat(damagedCount).isOne();
  }

  private void readFiles() {
    TestNode host = cluster.getFirstHost();
    assertThat(
            cluster
                .createCommand("cat", "cat")
                .withVariable("PITON_URL", host.url())
                .runSuccessfully()
                .stdoutBytes())
        .isEqualTo(createContent("cat"));
    for (String target :
        List.of("/v1/grep?path=grep&pattern=needle", "/v1/diff?path=patch&format=patch&from=0")) {
      assertThat(cluster.getApi(host).sendRequest("GET", target, new byte[0]).statusCode())
          .as(target)
          .isEqualTo(200);
    }
  }

  @Test
  void readsReplaceADamagedBlob() throws IOException {
    List<String> paths = List.of("cat", "grep", "patch");
    Path workspace = cluster.allocatePath();
    cluster.createCommand("checkout", workspace).runSuccessfully();
    for (String path : paths) {
      Files.write(workspace.resolve(path), createContent(path));
    }
    cluster.createCommand("land", "-m", "Add files").inDirectory(workspace).runSuccessfully();
    readFiles();
    TestNode host = cluster.getFirstHost();
    cluster.stopNode(host, Signal.TERM);
    for (String path : paths) {
      damageBlob(host, createContent(path));
    }
    cluster.startNode(host);
    cluster.waitUntilReady(host);

    readFiles();
  }
}
