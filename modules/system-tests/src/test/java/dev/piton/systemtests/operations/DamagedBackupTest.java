package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DamagedBackupTest {
  @Test
  void keepsTheBackupIfTheStoreIsDamagedOrHasLostChangesets() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode store = cluster.getNodes("store").getFirst();
      // Binary content has no blame, so the store never reads it again.
      String content = "\0" + new Random(1).longs(10_000).boxed().toList();
      cluster.getApi().landFiles("large", Map.of("large", content));
      Path backup = cluster.allocatePath();
      cluster.createCommand("backup", backup).runSuccessfully();
      String manifest = Files.readString(backup.resolve("manifest"));
      cluster.stopNode(store, Signal.TERM);
      cluster.startNode(store);
      cluster.waitUntilReady(store);

      damageLargestBlobFile(store);
      assertRejected(cluster, store, backup, "is damaged");
      Path firstBackup = cluster.allocatePath();
      cluster
          .createCommand("backup", firstBackup)
          .withVariable("PITON_URL", store.url())
          .run()
          .assertExitCode(1);
      Path restored = cluster.allocatePath();
      assertThat(
              cluster.createCommand("restore", firstBackup, "--cluster", restored).run().stderr())
          .contains("is damaged, as its store was");
      assertThat(restored).doesNotExist();

      cluster.runClusterCommand("down");
      FileOperations.deleteRecursively(store.dataDirectory());
      cluster.beginSecondHistory(store);
      assertRejected(cluster, store, backup, "main lacks changeset=");

      assertThat(backup.resolve("manifest")).hasContent(manifest);
      cluster.createCommand("backup", "--verify", backup).runSuccessfully();
    }
  }

  @Test
  void backupRepairsTheDamageThatAVerificationReported() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      String content = new Random(1).longs(10_000).boxed().toList().toString();
      cluster.getApi().landFiles("large", Map.of("large", content));
      Path backup = cluster.allocatePath();
      cluster.createCommand("backup", backup).runSuccessfully();
      Path largest =
          Collections.max(
              FileOperations.listDirectory(backup.resolve("files")),
              Comparator.comparingLong(file -> file.toFile().length()));
      Files.write(largest, new byte[(int) Files.size(largest)]);
      Files.setLastModifiedTime(largest, FileTime.fromMillis(0));
      cluster.createCommand("backup", "--verify", backup).run().assertExitCode(1);

      cluster.createCommand("backup", backup).runSuccessfully();

      cluster.createCommand("backup", "--verify", backup).runSuccessfully();
    }
  }

  private static void assertRejected(
      TestCluster cluster, TestNode store, Path backup, String expectedMessage) {
    CommandResult result =
        cluster.createCommand("backup", backup).withVariable("PITON_URL", store.url()).run();
    assertThat(result.stderr()).contains(expectedMessage, "previous backup");
    assertThat(result.exitCode()).isNotZero();
  }

  private static void damageLargestBlobFile(TestNode store) throws IOException {
    try (Stream<Path> paths = Files.walk(store.dataDirectory().resolve("store/database"))) {
      Path path =
          paths
              .filter(file -> file.toString().endsWith(".blob"))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(file.length() / 2);
        file.write(new byte[16]);
      }
    }
  }
}
