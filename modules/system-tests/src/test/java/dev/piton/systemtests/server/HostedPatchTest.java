package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Patches and searches of extreme files, on a host that exits if its heap fills. */
class HostedPatchTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--host-heap", "128MiB");

  private final HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());

  @Test
  void concurrentPatchesAndTheirSummariesFitInHost() {
    for (String text : List.of("old", "new")) {
      Map<String, String> files = new HashMap<>();
      Random random = new Random(1);
      for (int index = 0; index < 8; index++) {
        byte[] content = new byte[370_000];
        random.nextBytes(content);
        files.put(
            "patched/" + index, text + "\n" + Base64.getMimeEncoder().encodeToString(content));
      }
      store.landFiles(text, files);
    }
    String edit = store.readTip();
    String addition =
        store.landFiles(
            "maps", Map.of("maps/a", "a".repeat(4 << 20), "maps/b", "b".repeat(4 << 20)));

    assertThat(listExitCodes(96, "show", edit)).contains(0).isSubsetOf(0, 4);
    assertThat(listExitCodes(24, "show", "--stat", addition)).isSubsetOf(0, 4);
    assertThat(createCommand("show", "--stat", addition).runSuccessfully().getStdout())
        .contains("2 files changed");
  }

  /** Either took minutes while its time was quadratic. */
  @Test
  void searchesOfLongLineAndOfLongFileEnd() {
    store.landFiles(
        "searched",
        Map.of(
            "minified",
            "function(){return 1}".repeat(100_000),
            "lines",
            "x\n".repeat(12_000_000) + "needle\n"));

    assertThat(
            createCommand("log", "--oneline", "-G", "function.*secret|return", "minified")
                .runSuccessfully()
                .getStdout())
        .contains("searched");
    assertThat(createCommand("grep", "-C1", "needle", "lines").runSuccessfully().getStdout())
        .isEqualTo("lines-12000000-x\nlines:12000001:needle\n");
  }

  private static List<Integer> listExitCodes(int commandCount, Object... arguments) {
    return Stream.generate(() -> createCommand(arguments).start())
        .limit(commandCount)
        .toList()
        .stream()
        .map(command -> command.waitForExit().exitCode())
        .toList();
  }

  private static TestCommand createCommand(Object... arguments) {
    return CLUSTER
        .createCommand(arguments)
        .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl());
  }
}
