package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CompactionTest {
  private static final int VERSION_COUNT = 40;

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 3, "--regions", 1, "--hosts", 1);

  /** Returns each changeset with its content of {@code path}, of which only a little changes. */
  private static Map<String, String> landVersions(String path) {
    String text = new Random(path.hashCode()).longs(10_000).boxed().toList().toString();
    Map<String, String> contents = new LinkedHashMap<>();
    for (int version = 0; version < VERSION_COUNT; version++) {
      contents.put(CLUSTER.getApi().landFiles(path, Map.of(path, text + version)), text + version);
    }
    return contents;
  }

  private static void assertServed(TestNode store, String path, Map<String, String> contents) {
    contents.forEach((changeset, content) ->
        assertThat(
                CLUSTER
                    .getApi(store)
                    .sendRequest("GET", "/v1/file?path=" + path + "&rev=" + changeset, new byte[0])
                    .body())
            .isEqualTo(content.getBytes(UTF_8)));
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    return FileOperations.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  private static Path getDatabase(TestNode store) {
    return store.dataDirectory().resolve("store/database/current");
  }

  private static TestNode findFollower() {
    TestNode leader = CLUSTER.findLeader();
    return CLUSTER.getNodes("store").stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void freesTheSpaceAndServesEveryRevisionAfterAKillAndAReplacement() throws IOException {
    Map<String, String> contents = landVersions("first");

    JsonNode result =
        CLUSTER.createCommand("store", "compact", "--json").runSuccessfully().parseJson();

    assertThat(result.get("stores").valueStream())
        .hasSize(3)
        .allMatch(store -> store.get("sealed_sequence").equals(result.get("sequence")));
    for (TestNode store : CLUSTER.getNodes("store")) {
      assertThat(
              listFiles(getDatabase(store), ".blob").stream()
                  .mapToLong(file -> file.toFile().length())
                  .sum())
          .as("a version takes 90 KB")
          .isLessThan(500_000);
      assertThat(CLUSTER.getApi(store).readMetric("packs_bytes")).isBetween(1.0, 1e6);
      assertServed(store, "first", contents);
    }
    TestNode follower = findFollower();
    CLUSTER.stopNode(follower, Signal.KILL);
    CLUSTER.createCommand("store", "compact").run().assertExitCode(4);
    FileOperations.deleteRecursively(follower.dataDirectory());
    CLUSTER.startNode(follower);
    CLUSTER.waitUntilReady(follower);
    assertThat(listFiles(getDatabase(follower), ".pack")).isNotEmpty();
    assertServed(follower, "first", contents);
    CLUSTER.createCommand("verify").runSuccessfully();
    CLUSTER.createCommand("verify", "--full").runSuccessfully();
  }

  @Test
  void storeWithADamagedPackRecoversFromItsPeers() throws IOException {
    Map<String, String> contents = landVersions("second");
    CLUSTER.createCommand("store", "compact").runSuccessfully();
    TestNode follower = findFollower();
    for (Path pack : listFiles(getDatabase(follower), ".pack")) {
      try (var file = new RandomAccessFile(pack.toFile(), "rw")) {
        file.write(new byte[16]);
      }
    }
    CLUSTER.stopNode(follower, Signal.TERM); // Empties its cache of frames.
    CLUSTER.startNode(follower);
    CLUSTER.waitUntilReady(follower);

    String target = "/v1/file?path=second&rev=" + contents.keySet().iterator().next();
    Polling.waitUntil(
        "a read that moves the damaged state aside",
        () -> {
          try {
            assertThat(
                    CLUSTER.getApi(follower).sendRequest("GET", target, new byte[0]).statusCode())
                .isIn(200, 503);
          } catch (UncheckedIOException _) {
            // The store restarts.
          }
          return Files.exists(follower.dataDirectory().resolve("damaged"));
        });

    CLUSTER.waitUntilReady(follower);
    assertServed(follower, "second", contents);
  }

  @Test
  void backupCarriesThePacksAndKeepsThemInLaterRuns() throws IOException {
    landVersions("third");
    CLUSTER.createCommand("store", "compact").runSuccessfully();
    Path backup = CLUSTER.allocatePath();
    TestCommand command =
        CLUSTER
            .createCommand("backup", backup, "--json")
            .withVariable("PITON_URL", findFollower().url());
    command.runSuccessfully();
    String manifest = Files.readString(backup.resolve("manifest"));
    CLUSTER.getApi().landFiles("small", Map.of("small", "1"));

    JsonNode second = command.runSuccessfully().parseJson();

    assertThat(manifest).contains(".pack", ".index");
    assertThat(second.get("size_bytes").asLong() - second.get("transferred_bytes").asLong())
        .isGreaterThan((long) CLUSTER.getApi(findFollower()).readMetric("packs_bytes"));
    CLUSTER.createCommand("restore", backup, "--cluster", CLUSTER.allocatePath()).runSuccessfully();
  }
}
