package dev.piton.systemtests.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the shell blocks of each guide as one script. */
class GuidesTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?ms)^```sh\n(.*?)^```");

  @Test
  void commandsOfBothGuidesSucceed() throws IOException {
    try (TestCluster cluster = TestCluster.startSmall()) {
      cluster.getApi().landFiles("Add the server", Map.of("services/api/server.txt", "server\n"));
      cluster
          .getApi()
          .landFiles("Add the limits", Map.of("libs/core/limits.txt", "timeout = 30\n"));

      assertThat(runGuide(cluster, "ci-guide.md")).contains("timeout = 30", "libs/core/limits.txt");
      assertThat(runGuide(cluster, "agent-guide.md"))
          .contains(
              "+timeout = 60",
              "<<<<<<< local\ntimeout = 60\n=======\ntimeout = 45\n",
              "Raise the timeout");

      assertThat(cluster.getApi().getJson("/v1/main").get("sequence").asLong()).isEqualTo(5);
      assertThat(cluster.createCommand("cat", "libs/core/limits.txt").runSuccessfully().getStdout())
          .isEqualTo("timeout = 45\n");
    }
  }

  private static String runGuide(TestCluster cluster, String name) throws IOException {
    String script =
        SHELL_BLOCK
            .matcher(Files.readString(Distribution.getCheckout().resolve("docs").resolve(name)))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    return TestCommand.of("bash", "-euo", "pipefail", "-c", script)
        .inDirectory(Files.createDirectory(cluster.allocatePath()))
        .withVariables(cluster.getClientVariables())
        .withVariable("PITON_URL", cluster.getFirstHost().url())
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"))
        .runSuccessfully()
        .getStdout();
  }
}
