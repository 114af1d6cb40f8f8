package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Concurrent downloads of extreme shapes, on a host that exits if its heap fills. */
class CheckoutMemoryTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--host-heap", "96MiB");

  private final HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
  private final HttpApi host = CLUSTER.getApi();
  private final Random random = new Random(1);

  @AfterEach
  void checkThatEverythingIsReleased() {
    assertThat(CLUSTER.isRunning(CLUSTER.getFirstHost())).isTrue();
    Polling.waitUntil("an idle host", () -> host.readMetric("reserved_bytes") == 0);
  }

  @Test
  void checkoutsOfLargeFilesAreExact() {
    List<String> contents = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      contents.add(createText(index < 4 ? 33 << 20 : 8 << 20));
      store.landFiles("asset", Map.of("assets" + index + "/file", contents.getLast()));
    }

    checkOutConcurrently(
        36,
        index -> Map.of("assets" + index % 12 + "/file", contents.get(index % 12)),
        index -> List.of("assets" + index % 12));
  }

  @Test
  void checkoutsThatBecomeLargeAtTheirSecondPathAreExact() {
    Map<String, String> files = new HashMap<>();
    IntStream.range(0, 20).forEach(index -> files.put("config/" + index, createText(20_000)));
    IntStream.range(0, 8).forEach(index -> files.put("source/" + index, "x".repeat(4_200_000)));
    store.landFiles("files", files);

    checkOutConcurrently(32, _ -> files, _ -> List.of("config", "source"));
  }

  @Test
  void archivesOfDeepDirectoryWithSiblingsAtEachLevelSucceed() {
    for (int first = 0; first < 1000; first += 250) {
      Map<String, String> files = new HashMap<>();
      for (int depth = first; depth < first + 250; depth++) {
        for (int sibling = 0; sibling < 20; sibling++) {
          files.put("deep/" + "a/".repeat(depth) + "s" + sibling + "/f", "");
        }
      }
      store.landFiles("deep", files);
    }

    List<CompletableFuture<Integer>> statuses =
        Stream.generate(() ->
                host.startRequest("GET", "/v1/archive?path=deep", new byte[0])
                    .thenApply(HttpResponse::statusCode)
                    .exceptionally(_ -> 429))
            .limit(6)
            .toList();

    assertThat(statuses).map(CompletableFuture::join).isSubsetOf(200, 429);
    Polling.waitUntil("an idle host", () -> host.readMetric("reserved_bytes") == 0);
    assertThat(host.sendRequest("GET", "/v1/archive?path=deep", new byte[0]).statusCode())
        .isEqualTo(200);
  }

  private String createText(int length) {
    byte[] bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** A slow machine may refuse some jobs. */
  private static void checkOutConcurrently(
      int jobCount,
      IntFunction<Map<String, String>> expectedFiles,
      IntFunction<List<String>> paths) {
    List<Path> workspaces = Stream.generate(CLUSTER::allocatePath).limit(jobCount).toList();
    List<RunningCommand> jobs = new ArrayList<>();
    for (Path workspace : workspaces) {
      List<Object> arguments = new ArrayList<>(List.of("checkout", workspace));
      arguments.addAll(paths.apply(jobs.size()));
      jobs.add(
          CLUSTER
              .createCommand(arguments.toArray())
              .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl())
              .start());
    }

    List<Integer> exitCodes =
        jobs.stream().map(RunningCommand::waitForExit).map(CommandResult::exitCode).toList();

    assertThat(exitCodes).contains(0).isSubsetOf(0, 4);
    for (int index = 0; index < jobCount; index++) {
      Path workspace = workspaces.get(index);
      if (exitCodes.get(index) == 0) {
        expectedFiles
            .apply(index)
            .forEach((path, content) ->
                assertThat(workspace.resolve(path)).hasBinaryContent(content.getBytes(UTF_8)));
      } else {
        assertThat(workspace).doesNotExist();
      }
    }
  }
}
