package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.HistoryInitializer;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.NodeConfig.StorePeer;
import dev.piton.model.Changeset;
import dev.piton.model.PitonException;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Follows both procedures of docs/regions.md while merges land. Store N is in region N mod 3. */
class RegionMigrationTest {
  private static final NodeLauncher LAUNCHER = Distribution.createLauncher();

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();
  private final LocalCluster cluster =
      LocalCluster.create(
          scratch.getPath().resolve("cluster"),
          new ClusterShape(7, 1, 0, 1, 0, 256L << 20, 512L << 20, 3, null));
  private final List<StorePeer> allStores = cluster.readConfig("store-0").getRaft().stores();
  private final Set<String> deployedNames = new TreeSet<>(Set.of("store-0", "store-3", "store-6"));
  private final PitonClient client =
      PitonClient.connect(cluster.getNode("central-0").url().toString(), cluster.getToken());
  private final List<LandResult.Landed> lands = new CopyOnWriteArrayList<>();
  private Integer leaderRegion;
  private volatile boolean isStopping;

  RegionMigrationTest() throws IOException {}

  @AfterEach
  void killCluster() throws Exception {
    isStopping = true;
    client.close();
    cluster.kill();
  }

  @Test
  void movesToThreeRegionsAndThenOutlivesTheFirst() throws Exception {
    deployStores();
    for (String name : List.of("store-0", "store-3", "store-6", "central-0")) {
      cluster.startNode(name, LAUNCHER);
    }
    HistoryInitializer.initializeCluster(cluster.getDirectory());
    waitUntilReady("central-0");
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(this::landUntilStopped, Thread::startVirtualThread);
    assertThat(changeMembership("list").get("layout").asString())
        .contains("The loss of region 0 stops main, and can lose");

    for (String name : List.of("store-1", "store-4", "store-2")) {
      addStore(name);
    }
    leaderRegion = 1;
    deployStores();
    Polling.waitUntil(
        "a leader in region 1",
        () -> changeMembership("list").get("leader").asString().matches("store-[14]"));
    assertThat(runStoreCommand("remove", "store-2").assertExitCode(1).stderr())
        .contains("region 0 would have 3 of 5 voters", "--allow-region-majority");
    assertThat(removeStore("store-6").get("layout").asString())
        .contains("2+2+1", "or of any one region");

    assertThat(cluster.readStatus().layout()).contains("2+2+1");

    cluster.killNode("store-0");
    cluster.killNode("store-3");
    waitForLands();
    addStore("store-5");
    removeStore("store-0");
    assertThat(removeStore("store-3").get("layout").asString())
        .contains("2+2 in regions 1 and 2", "loses no acknowledged land");
    // With the dead voters still counted, this restart would have stopped main.
    cluster.killNode("store-2");
    cluster.startNode("store-2", LAUNCHER);
    waitUntilReady("store-2");
    waitForLands();
    runStoreCommand("remove", "store-5").assertExitCode(1);
    assertThat(changeMembership("remove", "store-5", "--allow-region-majority").get("voters"))
        .hasSize(3);

    isStopping = true;
    load.join();
    assertThat(client.readMain().sequence()).isEqualTo(lands.size());
    for (LandResult.Landed land : lands) {
      assertThat(client.resolveSequence(land.sequence())).isEqualTo(land.changeset());
    }
  }

  private void addStore(String name) throws Exception {
    deployedNames.add(name);
    deployStores();
    cluster.startNode(name, LAUNCHER);
    // The command is rejected until the leader has reloaded its file, and the store listens.
    Polling.waitUntil(
        "the addition of " + name, () -> runStoreCommand("add", name).exitCode() == 0);
    waitUntilReady(name);
  }

  private JsonNode removeStore(String name) throws Exception {
    JsonNode membership = changeMembership("remove", name);
    cluster.killNode(name);
    deployedNames.remove(name);
    deployStores();
    return membership;
  }

  private void deployStores() throws IOException {
    List<StorePeer> stores =
        allStores.stream().filter(store -> deployedNames.contains(store.name())).toList();
    for (String name : deployedNames) {
      cluster.updateConfig(
          name, config -> config.withStores(stores).withLeaderRegion(leaderRegion));
    }
    cluster.updateConfig(
        "central-0", config -> config.withUpstreams(stores.stream().map(StorePeer::url).toList()));
  }

  private void waitUntilReady(String name) throws Exception {
    cluster.waitUntilReady(name, Polling.DEFAULT_TIMEOUT);
  }

  private void waitForLands() {
    int expectedCount = lands.size() + 5;
    Polling.waitUntil("more lands", () -> lands.size() >= expectedCount);
  }

  /** Repeats each land under its key until it is acknowledged. */
  private void landUntilStopped() {
    while (!isStopping) {
      String key = "file-" + lands.size();
      LandRequest request =
          new LandRequest.OfChange(
              key,
              Change.of(
                  Changeset.GENESIS_ID,
                  HttpApi.AUTHOR,
                  key,
                  List.of(FileEdit.writeText(key, "text"))));
      Polling.waitUntil(
          "the land of " + key,
          () ->
              isSuccessful(() -> {
                if (client.land(client.getCaller(), request) instanceof LandResult.Landed landed) {
                  lands.add(landed);
                } else {
                  throw PitonException.unavailable("the outcome is unknown");
                }
              }));
      isSuccessful(() -> assertThat(client.readMain().sequence()).isEqualTo(lands.size()));
    }
  }

  private static boolean isSuccessful(Runnable request) {
    try {
      request.run();
      return true;
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
      return false;
    }
  }

  private JsonNode changeMembership(String... arguments) {
    return runStoreCommand(arguments).assertExitCode(0).parseJson();
  }

  private CommandResult runStoreCommand(String... arguments) {
    List<String> words = new ArrayList<>(List.of("store"));
    words.addAll(List.of(arguments));
    words.add("--json");
    return TestCommand.of(Distribution.getExecutable(), words.toArray())
        .withVariable("PITON_URL", cluster.getNode("central-0").url())
        .withVariable("PITON_TOKEN", cluster.getToken())
        .withVariable("XDG_RUNTIME_DIR", scratch.getPath())
        .run();
  }
}
