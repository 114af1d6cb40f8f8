package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.LocalCluster;
import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stores that begin another history under the same node files, beside the first one's caches. */
class HistoryIdentityTest {
  @Test
  void emptiedStoreServesNothingUntilItsDiskReturns() throws IOException {
    try (TestCluster cluster = startCluster(1)) {
      String tip = cluster.getApi().landFiles("first", Map.of("a", "first"));
      expectStatus(cluster.getApi(), "/v1/file?path=a&rev=" + tip, 200);
      TestNode store = cluster.getNodes("store").getFirst();
      Path disk = cluster.allocatePath();
      // Only the host's record remains, so the new caches must pass it upstream.
      cluster.runClusterCommand("down");
      Files.move(store.dataDirectory(), disk);
      cluster.deleteStartedEpochs(store);
      for (String role : List.of("central", "region")) {
        FileOperations.deleteRecursively(cluster.getNodes(role).getFirst().dataDirectory());
      }
      assertThat(runClusterCommand(cluster, "up").assertExitCode(1).stderr())
          .contains("every store is empty, but authority/ has history=");
      for (String role : List.of("store", "central", "region", "host")) {
        cluster.startNode(cluster.getNodes(role).getFirst());
      }
      Polling.waitUntil(
          "the host and the store to listen",
          () ->
              cluster.getApi().getJson("/v1/status").has("name")
                  && cluster.getApi(store).getJson("/v1/status").has("name"));

      expectStatus(cluster.getApi(), "/v1/main", 503);
      assertThat(expectStatus(cluster.getApi(store), "/v1/main", 503)).contains("store is empty");
      expectStatus(cluster.getApi(store), "/healthz", 503);
      expectStatus(cluster.getApi(), "/v1/file?path=a&rev=" + tip, 200);
      runClusterCommand(cluster, "init").assertExitCode(1);

      // The caches reject a history that an operator begins by force.
      TestNode central = cluster.getNodes("central").getFirst();
      cluster.stopNode(central, Signal.KILL);
      cluster.stopNode(cluster.getNodes("region").getFirst(), Signal.KILL);
      cluster.stopNode(store, Signal.KILL);
      byte[] historyRecord = Files.readAllBytes(getHistoryFile(cluster));
      cluster.beginSecondHistory(store);
      Files.write(getHistoryFile(cluster), historyRecord);
      assertThat(runClusterCommand(cluster, "init").assertExitCode(1).stderr())
          .contains("the stores have history=");
      cluster.startNode(cluster.getNodes("region").getFirst());
      String foreignTip = cluster.getApi(store).landFiles("second", Map.of("a", "second"));
      cluster.startNode(central);
      cluster.waitUntilReady(central);
      Stream.of("/v1/main", "/v1/file?path=a&rev=" + foreignTip)
          .parallel()
          .forEach(target -> expectStatus(cluster.getApi(), target, 503));
      assertThat(cluster.runClusterCommand("status").getStdout())
          .contains("but the leader has history=");

      cluster.stopNode(central, Signal.KILL);
      cluster.stopNode(store, Signal.KILL);
      FileOperations.deleteRecursively(central.dataDirectory());
      FileOperations.deleteRecursively(store.dataDirectory());
      Files.move(disk, store.dataDirectory());
      cluster.runClusterCommand("up");
      assertThat(cluster.getApi().readTip()).isEqualTo(tip);
    }
  }

  @Test
  void initThatOneStoreRefusesPermitsNoOther() throws IOException {
    try (TestCluster cluster = startCluster(3)) {
      List<TestNode> stores = cluster.getNodes("store");
      for (String role : List.of("host", "region", "central")) {
        cluster.getNodes(role).forEach(cache -> cluster.stopNode(cache, Signal.KILL));
      }
      Path markers = getMarkerDirectory(cluster, stores.getLast());
      Polling.waitUntil("the marker", () -> !FileOperations.listDirectory(markers).isEmpty());
      stores.forEach(store -> cluster.stopNode(store, Signal.KILL));
      // As after an upgrade that skipped the record, and the replacement of two machines.
      Files.delete(getHistoryFile(cluster));
      cluster.deleteStartedEpochs(stores.get(0));
      cluster.deleteStartedEpochs(stores.get(1));
      for (TestNode store : stores) {
        FileOperations.deleteRecursively(store.dataDirectory());
        cluster.startNode(store);
      }
      assertThat(runClusterCommand(cluster, "init").assertExitCode(1).stderr())
          .contains("store=store-2 has had a history");

      // A store that has a permit no longer looks for its marker.
      TestNode marked = stores.getLast();
      for (TestNode store : stores.subList(0, 2)) {
        Files.move(
            getMarkerDirectory(cluster, marked),
            getMarkerDirectory(cluster, store),
            REPLACE_EXISTING);
        marked = store;
        assertThat(runClusterCommand(cluster, "init").assertExitCode(1).stderr())
            .contains("store=" + store.name() + " has had a history");
      }
    }
  }

  @Test
  void emptiedStoreWithItsNodeDirectoryServesNothingWithoutCaches() throws IOException {
    try (TestCluster cluster = startCluster(1)) {
      TestNode store = cluster.getNodes("store").getFirst();
      cluster.stopNode(cluster.getNodes("central").getFirst(), Signal.KILL);
      String tip = cluster.getApi(store).landFiles("first", Map.of("a", "first"));
      Path markers = getMarkerDirectory(cluster, store);
      Polling.waitUntil("the marker", () -> !FileOperations.listDirectory(markers).isEmpty());
      cluster.stopNode(store, Signal.KILL);
      Path disk = Files.move(store.dataDirectory(), cluster.allocatePath());
      cluster.startNode(store);

      cluster.waitForLogMessage(store, "every known store is empty");
      // As after an upgrade that skipped the record.
      Files.delete(getHistoryFile(cluster));
      assertThat(runClusterCommand(cluster, "init").assertExitCode(1).stderr())
          .contains("node=region-0 has history=");
      cluster.stopNode(cluster.getNodes("region").getFirst(), Signal.KILL);
      assertThat(runClusterCommand(cluster, "init").assertExitCode(1).stderr())
          .contains("store=store-0 has had a history");
      expectStatus(cluster.getApi(store), "/v1/main", 503);

      cluster.stopNode(store, Signal.KILL);
      FileOperations.deleteRecursively(store.dataDirectory());
      Files.move(disk, store.dataDirectory());
      cluster.startNode(store);
      cluster.waitUntilReady(store);
      assertThat(cluster.runClusterCommand("init").getStdout()).startsWith("Recorded history");
      assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);

      cluster.runClusterCommand("down");
      for (String role : List.of("store", "central", "region", "host")) {
        FileOperations.deleteRecursively(cluster.getNodes(role).getFirst().dataDirectory());
      }
      cluster.runClusterCommand("up");
      assertThat(cluster.getApi().getJson("/v1/main").get("sequence").asLong()).isZero();
    }
  }

  @Test
  void everyRestoreHasItsOwnEpochAndEmptiesTheCaches() throws IOException {
    try (TestCluster cluster = startCluster(2)) {
      Path backup = cluster.allocatePath();
      String backupTip;
      try (TestCluster source = startCluster(1)) {
        backupTip = source.getApi().landFiles("kept", Map.of("a", "kept"));
        source.createCommand("backup", backup).runSuccessfully();
      }
      HttpApi api = cluster.getApi();
      api.landFiles("lost", Map.of("a", "lost"));
      Set<String> epochs = new HashSet<>(Set.of(readEpoch(api)));
      for (boolean isHostRestarted : List.of(false, true)) {
        String content = "lost " + isHostRestarted;
        String lostTip = api.landFiles("lost", Map.of("a", content));
        assertThat(expectStatus(api, "/v1/file?path=a&rev=2", 200)).isEqualTo(content);
        if (isHostRestarted) {
          cluster.stopNode(cluster.getFirstHost(), Signal.TERM);
        }
        restoreStores(cluster, backup);

        Polling.waitUntil(
            "the host to serve main",
            () -> api.sendRequest("GET", "/v1/main", new byte[0]).statusCode() == 200);
        assertThat(api.readTip()).isEqualTo(backupTip);
        expectStatus(api, "/v1/file?path=a&rev=2", 404);
        expectStatus(api, "/v1/file?path=a&rev=" + lostTip, 404);
        assertThat(epochs.add(readEpoch(api))).isTrue();
        assertThat(cluster.getNodes("store"))
            .allMatch(store -> readEpoch(cluster.getApi(store)).equals(readEpoch(api)));
      }
    }
  }

  private static CommandResult runClusterCommand(TestCluster cluster, String subcommand) {
    return cluster.createCommand("cluster", subcommand, cluster.getDirectory()).run();
  }

  private static Path getMarkerDirectory(TestCluster cluster, TestNode store) {
    return cluster.getDirectory().resolve("nodes/" + store.name() + "/started-epochs");
  }

  private static Path getHistoryFile(TestCluster cluster) {
    return cluster.getDirectory().resolve("authority/history.toml");
  }

  private static TestCluster startCluster(int storeCount) {
    return TestCluster.start("--stores", storeCount, "--regions", 1, "--hosts", 1);
  }

  private static void restoreStores(TestCluster cluster, Path backup) throws IOException {
    cluster.getNodes("store").forEach(store -> cluster.stopNode(store, Signal.KILL));
    for (TestNode store : cluster.getNodes("store")) {
      Path configFile =
          LocalCluster.open(cluster.getDirectory()).getNode(store.name()).configFile();
      FileOperations.deleteRecursively(store.dataDirectory());
      Files.deleteIfExists(configFile.resolveSibling("restored-epochs"));
      TestCommand restore = cluster.createCommand("restore", backup, "--config", configFile);
      assertThat(restore.run().assertExitCode(1).stderr()).contains("has already run on this");
      cluster.deleteStartedEpochs(store);
      restore.runSuccessfully();
      // The first start may lack the restored volume.
      assertThat(configFile.resolveSibling("started-epochs")).isNotEmptyDirectory();
    }
    cluster.runClusterCommand("up");
  }

  private static String readEpoch(HttpApi api) {
    return api.sendRequest("GET", "/v1/main", new byte[0])
        .headers()
        .firstValue("Piton-Epoch")
        .orElseThrow();
  }

  private static String expectStatus(HttpApi api, String target, int status) {
    HttpResponse<byte[]> response = api.sendRequest("GET", target, new byte[0]);
    String body = new String(response.body(), UTF_8);
    assertThat(response.statusCode()).as(target + ": " + body).isEqualTo(status);
    return body;
  }
}
