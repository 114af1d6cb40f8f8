package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** An import through every tier outlasts the death of the leader and its own. */
class ImportFailoverTest {
  private static final int COMMIT_COUNT = 6000;

  @Test
  void importsEveryCommitExactlyOnce() {
    try (TestCluster cluster =
        TestCluster.startWithDefaultJvms("--stores", 3, "--regions", 1, "--hosts", 1)) {
      Path source = loadRepository(cluster.allocatePath(), formatHistory());
      TestNode leader = cluster.findLeader();
      try (RunningCommand _ = cluster.createCommand("import", source).start()) {
        Polling.waitUntil("the first batch", () -> readSequence(cluster) > 0);
      }
      long interruptedSequence = readSequence(cluster);
      try (RunningCommand resumed = cluster.createCommand("import", source).start()) {
        Polling.waitUntil(
            "another batch",
            () -> readSequence(cluster) > Math.min(interruptedSequence, COMMIT_COUNT - 1));
        cluster.stopNode(leader, Signal.KILL);
        resumed.waitForExit().assertExitCode(0);
      }

      Polling.waitUntil("the whole history", () -> readSequence(cluster) == COMMIT_COUNT);
      Path exported =
          loadRepository(
              cluster.allocatePath(),
              cluster.createCommand("export").runSuccessfully().getStdout());
      assertThat(readTipId(exported)).isEqualTo(readTipId(source));

      // Unlike the JDK of the unit tests, the distribution has only the charsets that it links.
      loadRepository(
          source,
          """
          commit refs/heads/main
          committer Test <test@example.com> 1700000000 +0000
          encoding ISO-2022-JP
          data 8
          \033$B$"\033(B
          from refs/heads/main^0
          """);
      cluster.createCommand("import", source).runSuccessfully();
      assertThat(cluster.getApi().getJson("/v1/show").get("message").asString()).isEqualTo("あ");
    }
  }

  private static String formatHistory() {
    StringBuilder stream = new StringBuilder();
    for (int index = 0; index < COMMIT_COUNT; index++) {
      String content = "version " + index + "\n";
      stream.append(
          """
          commit refs/heads/main
          committer Test <test@example.com> 1700000000 +0000
          data 0
          M 100644 inline d%d/f%d
          data %d
          %s
          """
              .formatted(index % 13, index % 17, content.length(), content));
    }
    return stream.toString();
  }

  private static Path loadRepository(Path directory, String stream) {
    TestCommand.of("git", "init", "--bare", directory).runSuccessfully();
    TestCommand.of("git", "-C", directory, "fast-import", "--quiet")
        .withInput(stream)
        .runSuccessfully();
    return directory;
  }

  private static String readTipId(Path directory) {
    return TestCommand.of("git", "-C", directory, "rev-parse", "main")
        .runSuccessfully()
        .getStdout();
  }

  private static long readSequence(TestCluster cluster) {
    return cluster.getApi().getJson("/v1/main").get("sequence").asLong();
  }
}
