package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Commands with a large output, on a host that exits if its heap fills. */
class HostedMemoryTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--host-heap", "128MiB");

  private final HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());

  @Test
  void logListsEveryFileOfLargeChangeset() {
    Map<String, String> files = new HashMap<>();
    String directory = "long/" + ("d".repeat(249) + "/").repeat(15);
    for (int index = 0; index < 10_000; index++) {
      files.put(directory + index, "");
    }
    store.landFiles("long", files);

    assertThat(
            createCommand("log", "--oneline", "--name-status", "long")
                .runSuccessfully()
                .getStdout()
                .lines()
                .count())
        .isEqualTo(1L + files.size());
    assertThat(
            createCommand("log", "--json", "--name-status", "long")
                .runSuccessfully()
                .parseJson()
                .at("/changesets/0/files")
                .size())
        .isEqualTo(files.size());
  }

  @Test
  void concurrentJsonOfEscapedFileIsExact() {
    String content = ("\1".repeat(2047) + "😀€").repeat(500);
    store.landFiles("control", Map.of("control", content));

    assertThat(runConcurrently(48, "cat", "--json", "control"))
        .allMatch(result -> result.parseJson().get("content").asString().equals(content));
  }

  @Test
  void concurrentBlamesWaitForMemoryAndKeepEveryByte() {
    String line = "café".repeat(500_000) + "\n";
    store.postJson(
        "/v1/land",
        Changes.createChange(
            store.readTip(),
            List.of(
                Map.of(
                    "path",
                    "latin1",
                    "content_base64",
                    Base64.getEncoder().encodeToString(line.getBytes(ISO_8859_1))))));

    assertThat(runConcurrently(8, "blame", "latin1"))
        .allMatch(result -> new String(result.stdoutBytes(), ISO_8859_1).endsWith("1) " + line));
  }

  private static List<CommandResult> runConcurrently(int commandCount, Object... arguments) {
    return Stream.generate(() -> createCommand(arguments).start())
        .limit(commandCount)
        .toList()
        .stream()
        .map(command -> command.waitForExit().assertExitCode(0))
        .toList();
  }

  private static TestCommand createCommand(Object... arguments) {
    return CLUSTER
        .createCommand(arguments)
        .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl());
  }
}
