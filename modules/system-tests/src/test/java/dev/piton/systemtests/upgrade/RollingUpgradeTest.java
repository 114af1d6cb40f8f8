package dev.piton.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.protocol.Json;
import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A cluster of the previous release is upgraded under load, as docs/operations.md describes. */
class RollingUpgradeTest {
  private final Path previousExecutable = Distribution.getPreviousExecutable();
  private final Path currentExecutable = Distribution.getExecutable();

  @AutoClose
  private final TestCluster cluster =
      TestCluster.startFrom(
          previousExecutable, "--centrals", 2, "--regions", 1, "--region-caches", 2, "--hosts", 2);

  @Test
  void keepsEveryLandAndFailsNoJob() throws IOException {
    Path backup = cluster.allocatePath();
    UpgradeLoad load = new UpgradeLoad(cluster, previousExecutable);
    try (load) {
      load.waitForProgress();
      cluster.createCommand("backup", backup).runSuccessfully();
      upgradeStores(load);
      for (String role : List.of("central", "region", "host")) {
        for (TestNode node : cluster.getNodes(role)) {
          upgradeNode(node, load);
        }
      }
    }

    assertThat(listLandedIds()).containsExactlyInAnyOrderElementsOf(load.getLandedIds());
    cluster.createCommand("verify").runSuccessfully();
    cluster.createCommand("backup", backup).runSuccessfully();
    Files.writeString(load.getWorkspace().resolve("command/file"), "upgraded");
    cluster
        .createCommand("land", "-m", "Upgraded", "--author", HttpApi.AUTHOR)
        .inDirectory(load.getWorkspace())
        .runSuccessfully();
    assertThat(cluster.createCommand("cat", "command/file").runSuccessfully().getStdout())
        .isEqualTo("upgraded");
  }

  /** Any store can win an election, so each release leads the other, and refills an empty store. */
  private void upgradeStores(UpgradeLoad load) throws IOException {
    List<TestNode> stores = cluster.getNodes("store");
    transferLeadership(stores.get(2), load);
    upgradeNode(stores.get(0), load);
    transferLeadership(stores.get(0), load);
    refillStore(stores.get(1), previousExecutable, load);
    transferLeadership(stores.get(2), load);
    refillStore(stores.get(1), currentExecutable, load);
    assertThat(readStatus().path("cluster_version").asInt()).isEqualTo(7);
    upgradeNode(stores.get(2), load);
    Polling.waitUntil("cluster_version=8", () -> readStatus().path("cluster_version").asInt() == 8);
    assertThat(readStatus().at("/nodes/0/release").asString()).isEqualTo("0.8.0");
  }

  private JsonNode readStatus() {
    return Json.MAPPER.readTree(
        cluster
            .createCommand("cluster", "status", cluster.getDirectory(), "--json")
            .run()
            .getStdout());
  }

  private void transferLeadership(TestNode store, UpgradeLoad load) {
    cluster.setExecutable(previousExecutable);
    Polling.waitUntil(
        store.name() + " to lead",
        () -> {
          cluster.createCommand("store", "handover", store.name()).run();
          return cluster.findLeader().equals(store);
        });
    load.waitForProgress();
  }

  private void upgradeNode(TestNode node, UpgradeLoad load) {
    cluster.stopNode(node, Signal.TERM);
    startNode(node, currentExecutable, load);
  }

  private void refillStore(TestNode store, Path executable, UpgradeLoad load) throws IOException {
    cluster.stopNode(store, Signal.KILL);
    FileOperations.deleteRecursively(store.dataDirectory());
    startNode(store, executable, load);
  }

  private void startNode(TestNode node, Path executable, UpgradeLoad load) {
    cluster.setExecutable(executable);
    cluster.startNode(node);
    cluster.waitUntilReady(node);
    assertThat(cluster.getProcess(node).info().command().orElseThrow())
        .startsWith(executable.getParent().getParent().toString());
    load.waitForProgress();
  }

  private List<String> listLandedIds() {
    List<String> ids = new ArrayList<>();
    String query = "";
    while (true) {
      JsonNode page = cluster.getApi().getJson("/v1/log" + query);
      for (JsonNode entry : page.get("changesets")) {
        if (entry.get("sequence").asLong() > 0) {
          ids.add(entry.get("changeset").asString());
        }
      }
      if (!page.hasNonNull("next")) {
        return ids;
      }
      query = "?cursor=" + page.get("next").asString();
    }
  }
}
