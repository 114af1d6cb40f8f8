package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** No caller gains rights from a shared daemon, or loses rights or time to another caller. */
class DaemonIsolationTest {
  private static final int EXIT_UNSUPPORTED = 77;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @AutoClose private final DaemonDirectory directory = new DaemonDirectory();

  @BeforeAll
  static void landFiles() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    byte[] noise = new byte[6 << 20];
    new Random(1).nextBytes(noise);
    CLUSTER
        .getApi()
        .landFiles("Add", Map.of("src/a", "a", "large", Base64.getEncoder().encodeToString(noise)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"seccomp", "landlock"})
  void sandboxIsNeitherEscapedNorImposed(String sandbox) throws IOException {
    try (InputStream source = getClass().getResourceAsStream("/launcher/confine.c")) {
      Files.copy(source, directory.getPath().resolve("confine.c"));
    }
    createScript("cc -o confine confine.c").runSuccessfully();
    assumeFalse(
        createScript("./confine " + sandbox + " true").run().exitCode() == EXIT_UNSUPPORTED);

    // Both callers have no_new_privs, so they differ only in the sandbox.
    createScript("./confine none \"$0\" checkout first src").runSuccessfully();
    assertThat(directory.findDaemons()).hasSize(1);
    CommandResult confined =
        createScript("./confine " + sandbox + " \"$0\" checkout out src").run();
    assertThat(confined.assertExitCode(1).stderr()).contains("permission denied");

    createScript("PITON_SANDBOX_ID=job ./confine " + sandbox + " \"$0\" cat src/a")
        .runSuccessfully();
    assertThat(directory.findDaemons()).hasSize(2);
    createScript("./confine none \"$0\" checkout second src").runSuccessfully();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ulimit -n 256", "ulimit -t 600"})
  void limitOfAWholeProcessIsNotDivided(String limit) {
    createScript(limit + "; \"$0\" checkout out src").runSuccessfully();
    assertThat(directory.findDaemons()).isEmpty();
  }

  @Test
  void deletedWorkingDirectoryIsAClearError() {
    CommandResult result = createScript("mkdir gone; cd gone; rmdir ../gone; \"$0\" status").run();
    assertThat(result.assertExitCode(1).stderr())
        .isEqualTo("piton: the working directory was deleted; change to one that exists\n");
  }

  @Test
  void stalledReadersOfOneConnectionDelayNoOtherCommand() throws IOException {
    TestNode host = CLUSTER.getFirstHost();
    JsonNode nodes =
        JsonMapper.shared().readTree(CLUSTER.getDirectory().resolve("cluster.json")).get("nodes");
    // Each reader reports its first byte and then keeps its pipe open without reading.
    String script =
        """
        mkfifo started gate
        exec 3<>started 4<>gate
        "$0" cat src/a >/dev/null
        for index in $(seq 24); do
          "$0" cat large | { head -c 1 >/dev/null; echo >&3; read -r <&4; } &
          read -r -t 10 <&3 || break
        done
        timeout 10 "$0" cat large | wc -c
        seq 24 >&4
        """;
    TestCommand command =
        createScript(script)
            .withVariable("PITON_URL", nodes.get(nodes.size() - 1).get("tls_url").asString())
            .withVariable(
                "PITON_CA_FILE",
                CLUSTER.getDirectory().resolve("nodes/" + host.name() + "/ca.pem"));
    assertThat(command.runSuccessfully().getStdout()).isEqualTo((8 << 20) + "\n");
  }

  @Test
  void runningWatchesDelayNoOtherCommand() {
    String script =
        """
        mkfifo events
        exec 3<>events
        trap 'kill $(jobs -p)' EXIT
        for index in $(seq 520); do
          "$0" watch --after 0 >&3 &
          read -r -t 10 <&3 || exit 1
        done
        timeout 10 "$0" cat src/a
        """;
    assertThat(createScript(script).runSuccessfully().getStdout()).isEqualTo("a");
  }

  private TestCommand createScript(String script) {
    return directory.configureCommand(
        directory.createScript(script).withVariables(CLUSTER.getClientVariables()));
  }
}
