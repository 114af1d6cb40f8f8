package dev.piton.systemtests.workspace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Sends SIGKILL to commands that run in their own JVM. Each kill is timed from a visible step of
 * the protocol, since most of such a process's life is the JVM's start.
 */
class WorkspaceKillTest {
  private static final int ROUND_COUNT = 6;
  private static final int FILE_COUNT = 600;
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private final Random random = new Random(1);

  private static void landVersion(String directory, int version) {
    CLUSTER
        .getApi()
        .landFiles(
            "m",
            IntStream.range(0, FILE_COUNT)
                .boxed()
                .collect(
                    Collectors.toMap(
                        index -> directory + "/d" + index % 20 + "/f" + index,
                        _ -> "version " + version)));
  }

  private static List<String> readContents(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readString(path));
      }
    }
    return contents;
  }

  private void killAfter(
      BooleanSupplier hasReachedStep, int maxDelayMillis, Path directory, Object... arguments)
      throws InterruptedException {
    try (RunningCommand command =
        CLUSTER
            .createCommand(arguments)
            .inDirectory(directory)
            .withVariable("PITON_DAEMON", "off")
            .start()) {
      while (command.getHandle().isAlive() && !hasReachedStep.getAsBoolean()) {
        Thread.sleep(1);
      }
      Thread.sleep(random.nextInt(maxDelayMillis));
      command.getHandle().destroyForcibly();
      command.waitForExit();
    }
  }

  @Test
  void killedCheckoutLeavesTheOldFilesOrTheNewOnes() throws Exception {
    Path parent = Files.createDirectory(CLUSTER.allocatePath());
    landVersion("checkout", 0);
    CLUSTER.createCommand("checkout", "job", "checkout").inDirectory(parent).runSuccessfully();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      landVersion("checkout", round);
      killAfter(
          () -> requireNonNull(parent.toFile().list()).length > 1,
          500,
          parent,
          "checkout",
          "job",
          "checkout");
      List<String> contents = readContents(parent.resolve("job/checkout"));
      assertThat(contents).hasSize(FILE_COUNT).containsOnly(contents.getFirst());
      CLUSTER.createCommand("checkout", "job", "checkout").inDirectory(parent).runSuccessfully();
      assertThat(parent.toFile().list()).containsExactly("job");
    }
  }

  @Test
  void killedUpdateNeverMixesChangesetsOrLosesAnEdit() throws Exception {
    Path workspace = CLUSTER.allocatePath();
    landVersion("update", 0);
    CLUSTER.getApi().landFiles("m", Map.of("merged", "top\n1\n2\nversion 0\n"));
    CLUSTER.createCommand("checkout", workspace, "update", "merged").runSuccessfully();
    Files.writeString(workspace.resolve("merged"), "edit\n1\n2\nversion 0\n");
    for (int round = 1; round <= ROUND_COUNT; round++) {
      landVersion("update", round);
      CLUSTER.getApi().landFiles("m", Map.of("merged", "top\n1\n2\nversion " + round + "\n"));
      Path phase = workspace.resolve(round % 2 == 0 ? ".piton/removing" : ".piton/installing");
      killAfter(() -> Files.exists(phase), 20, workspace, "update");
      assertThat(Set.copyOf(readContents(workspace.resolve("update")))).hasSizeLessThan(2);
      CLUSTER.createCommand("update").inDirectory(workspace).runSuccessfully();
      assertThat(readContents(workspace.resolve("update")))
          .hasSize(FILE_COUNT)
          .containsOnly("version " + round);
      assertThat(workspace.resolve("merged")).hasContent("edit\n1\n2\nversion " + round + "\n");
    }
  }

  @Test
  void killedLandLandsOnce() throws Exception {
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.getApi().landFiles("m", Map.of("land/x", "base"));
    CLUSTER.createCommand("checkout", workspace, "land").runSuccessfully();
    Path state = workspace.resolve(".piton/state");
    for (int round = 1; round <= ROUND_COUNT; round++) {
      long sequence = CLUSTER.getApi().getJson("/v1/main").get("sequence").asLong();
      long stateBytes = Files.size(state);
      Files.writeString(workspace.resolve("land/x"), "round " + round);
      killAfter(
          () -> state.toFile().length() != stateBytes,
          100 * round,
          workspace,
          "land",
          "-m",
          "round " + round);
      String landed =
          CLUSTER
              .createCommand("land", "-m", "round " + round)
              .inDirectory(workspace)
              .runSuccessfully()
              .getStdout()
              .strip();
      assertThat(CLUSTER.getApi().readTip()).isEqualTo(landed);
      assertThat(CLUSTER.getApi().getJson("/v1/main").get("sequence").asLong())
          .isEqualTo(sequence + 1);
      assertThat(CLUSTER.createCommand("cat", "land/x").runSuccessfully().getStdout())
          .isEqualTo("round " + round);
    }
  }
}
