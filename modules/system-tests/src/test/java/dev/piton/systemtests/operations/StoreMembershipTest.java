package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.HistoryInitializer;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.NodeConfig;
import dev.piton.model.Changeset;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Follows docs/operations.md, with every request sent through a central cache. */
class StoreMembershipTest {
  private static final NodeLauncher LAUNCHER = Distribution.createLauncher();

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();
  private LocalCluster cluster;
  private PitonClient client;

  @BeforeEach
  void createCluster() throws IOException {
    cluster =
        LocalCluster.create(scratch.getPath().resolve("cluster"), ClusterShape.of(3, 1, 0, 1, 0));
    client = PitonClient.connect(cluster.getNode("central-0").url().toString(), cluster.getToken());
  }

  @AfterEach
  void killCluster() throws Exception {
    client.close();
    cluster.kill();
  }

  @Test
  void addsAStoreHandsItLeadershipAndRemovesAnotherWhileMergesLand() throws Exception {
    NodeConfig finalConfig = cluster.readConfig("store-0");
    NodeConfig otherFinalConfig = cluster.readConfig("store-1");
    NodeConfig finalCentralConfig = cluster.readConfig("central-0");
    cluster.updateConfig(
        "central-0", config -> config.withUpstreams(config.upstreams().subList(0, 1)));
    cluster.updateConfig("store-0", StoreMembershipTest::omitLastStore);
    cluster.updateConfig("store-1", StoreMembershipTest::omitLastStore);
    startNodes("store-0", "store-1", "central-0");
    assertThat(runStoreCommand("add", "store-2").stderr()).contains("is not in the configuration");
    for (NodeConfig config : List.of(finalConfig, otherFinalConfig, finalCentralConfig)) {
      cluster.updateConfig(config.name(), _ -> config);
    }
    cluster.startNode("store-2", LAUNCHER);
    for (String name : List.of("store-0", "store-1", "central-0")) {
      Path log = cluster.getDirectory().resolve("logs/" + name + ".log");
      Polling.waitUntil(
          name + " to reload its file", () -> Files.readString(log).contains("Reloaded"));
    }

    AtomicBoolean isStopping = new AtomicBoolean();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Long> landCount = executor.submit(() -> landUntilStopped(isStopping));
      try {
        assertThat(changeMembership("add", "store-2").get("voters")).hasSize(3);
        assertThat(changeMembership("handover", "store-2").get("leader").asString())
            .isEqualTo("store-2");
        assertThat(runStoreCommand("remove", "store-2").stderr()).contains("is the leader");
        assertThat(runStoreCommand("remove", "store-9").stderr())
            .contains("is not in the configuration");
        changeMembership("remove", "store-0");
        cluster.killNode("store-0");
      } finally {
        isStopping.set(true);
      }
      long expectedSequence = landCount.get();
      assertThat(client.readMain().sequence()).isEqualTo(expectedSequence);
    }
    assertThat(changeMembership("list").get("voters").valueStream().map(JsonNode::asString))
        .containsExactly("store-1", "store-2");
  }

  @Test
  void rejectsRemovalThatLeavesNoHealthyMajority() throws Exception {
    startNodes("store-0", "store-1", "store-2", "central-0");
    changeMembership("handover", "store-0");
    cluster.killNode("store-2");

    assertThat(runStoreCommand("remove", "store-1").assertExitCode(1).stderr())
        .contains("without a healthy majority", "store-2");
    CommandResult removal = runStoreCommand("remove", "store-2").assertExitCode(0);
    assertThat(removal.parseJson().get("voters")).hasSize(2);
    assertThat(removal.stderr()).contains("delete store-2 from the topology");
  }

  @Test
  void rejectsDelayedRemovalAndUnknownField() throws Exception {
    startNodes("store-0", "store-1", "store-2", "central-0");
    String version = changeMembership("handover", "store-0").get("version").asString();
    Map<String, String> removal =
        Map.of(
            "name",
            "store-2",
            "expected_version",
            changeMembership("list").get("version").asString());
    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      assertThat(postOperation("remove", removal).get("voters")).hasSize(2);
    }
    assertThat(changeMembership("add", "store-2").get("version").asString()).isNotEqualTo(version);

    assertThatThrownBy(() -> postOperation("remove", removal))
        .hasMessageContaining("expected_version");
    assertThatThrownBy(() -> postOperation("handover", Map.of("nmae", "store-0")))
        .hasMessageContaining("nmae");
    assertThat(changeMembership("list").get("voters")).hasSize(3);
  }

  private JsonNode postOperation(String operation, Map<String, String> body) {
    return client.postJson(client.getCaller(), "/v1/stores/" + operation, body, JsonNode.class);
  }

  private long landUntilStopped(AtomicBoolean isStopping) {
    long landCount = 0;
    do {
      String name = "file-" + ++landCount;
      Change change =
          Change.of(
              Changeset.GENESIS_ID,
              HttpApi.AUTHOR,
              name,
              List.of(FileEdit.writeText(name, "text")));
      LandRequest request = new LandRequest.OfChange(name, change);
      Polling.waitUntil(
          name + " to land",
          () -> client.land(client.getCaller(), request) instanceof LandResult.Landed);
    } while (!isStopping.get());
    return landCount;
  }

  private void startNodes(String... names) throws Exception {
    for (String name : names) {
      cluster.startNode(name, LAUNCHER);
    }
    HistoryInitializer.initializeCluster(cluster.getDirectory());
    for (String name : names) {
      cluster.waitUntilReady(name, Polling.DEFAULT_TIMEOUT);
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

  private static NodeConfig omitLastStore(NodeConfig config) {
    return config.withStores(config.getRaft().stores().subList(0, 2));
  }
}
