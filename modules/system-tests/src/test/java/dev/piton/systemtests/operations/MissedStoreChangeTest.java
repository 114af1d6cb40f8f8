package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import dev.piton.io.FileOperations;
import dev.piton.model.Changeset;
import dev.piton.server.store.Membership.Operation;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three stores start, and store-2 misses membership changes and the new configuration files. */
class MissedStoreChangeTest {
  private static final NodeLauncher LAUNCHER = Distribution.createLauncher();

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();
  private LocalCluster cluster;
  private List<NodeConfig.StorePeer> stores;

  @BeforeEach
  void startThreeStores() throws Exception {
    cluster =
        LocalCluster.create(scratch.getPath().resolve("cluster"), ClusterShape.of(5, 1, 0, 1, 0));
    stores = cluster.readConfig("store-0").getRaft().stores();
    for (int index = 0; index < 3; index++) {
      configureStores(index, 3);
    }
    startStores(0, 1, 2);
    HistoryInitializer.initializeCluster(cluster.getDirectory());
    waitUntilReady(0, 1, 2);
    changeMembership(Operation.HANDOVER, 0);
    landFile(0, "old");
  }

  @AfterEach
  void killCluster() throws Exception {
    cluster.kill();
  }

  @Test
  void refusesAFifthVoterAndKeepsLandWhenTwoDisksAreLost() throws Exception {
    cluster.killNode("store-2");
    configureStores(0, 5);
    configureStores(1, 5);
    startStores(3, 4);
    changeMembership(Operation.ADD, 3);
    try (PitonClient client = connectStore(0)) {
      assertThatThrownBy(() -> Operation.ADD.sendRequest(client, client.getCaller(), "store-4"))
          .hasMessageContaining("stores=[store-2]");
    }
    LandResult.Landed expected = landFile(0, "acknowledged");
    cluster.kill();
    FileOperations.deleteRecursively(cluster.getNode("store-0").dataDirectory());
    FileOperations.deleteRecursively(cluster.getNode("store-1").dataDirectory());

    startStores(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      waitForLog(index, "awaits [store-3, store-4]");
    }
    try (PitonClient client = connectStore(2)) {
      Polling.waitUntil(
          "a refusal of the recovering store",
          () ->
              String.valueOf(catchThrowable(() -> client.resolveSequence(0)))
                  .contains("is recovering"));
    }
    startStores(3, 4);
    waitUntilReady(0, 1, 2, 3);
    changeMembership(Operation.HANDOVER, 0);
    changeMembership(Operation.ADD, 4);

    try (PitonClient client = connectStore(0)) {
      assertThat(client.readMain().changeset()).isEqualTo(expected.changeset());
    }
  }

  @Test
  void resumesMainWithStaleVoterAndAddedVoter() throws Exception {
    ProcessHandle stale = cluster.getNode("store-2").findProcess().orElseThrow();
    Signal.STOP.sendTo(stale);
    // Fills the leader's window, so that no later entry waits in the paused store's socket.
    for (int count = 0; count < 20; count++) {
      landFile(0, "file-" + count);
    }
    for (int index : List.of(0, 1, 3)) {
      configureStores(index, 4);
    }
    startStores(3);
    changeMembership(Operation.ADD, 3);
    waitUntilReady(3);
    changeMembership(Operation.REMOVE, 1);
    LandResult.Landed previous = landFile(0, "acknowledged");
    cluster.killNode("store-0");
    cluster.killNode("store-1");
    Signal.CONT.sendTo(stale);
    long startNanos = System.nanoTime();

    assertThat(landFile(3, "resumed").sequence()).isEqualTo(previous.sequence() + 1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(5));
  }

  private void configureStores(int index, int storeCount) throws IOException {
    cluster.updateConfig(
        "store-" + index, config -> config.withStores(stores.subList(0, storeCount)));
  }

  private void startStores(int... indexes) throws IOException {
    for (int index : indexes) {
      cluster.startNode("store-" + index, LAUNCHER);
    }
  }

  private void waitUntilReady(int... indexes) throws Exception {
    for (int index : indexes) {
      cluster.waitUntilReady("store-" + index, Polling.DEFAULT_TIMEOUT);
    }
  }

  private void waitForLog(int index, String text) {
    Polling.waitUntil(
        "store-" + index + " to log " + text,
        () -> Files.readString(cluster.getNode("store-" + index).logFile()).contains(text));
  }

  private PitonClient connectStore(int index) {
    return PitonClient.connect(
        cluster.getNode("store-" + index).url().toString(), cluster.getToken());
  }

  /** Retries until store-0 has reloaded its configuration. */
  private void changeMembership(Operation operation, int index) {
    try (PitonClient client = connectStore(0)) {
      Polling.waitUntil(
          operation + " of store-" + index,
          () -> operation.sendRequest(client, client.getCaller(), "store-" + index) != null);
    }
  }

  private LandResult.Landed landFile(int index, String name) {
    Change change =
        Change.of(
            Changeset.GENESIS_ID, HttpApi.AUTHOR, name, List.of(FileEdit.writeText(name, "text")));
    var request = new LandRequest.OfChange(name, change);
    try (PitonClient client = connectStore(index)) {
      return Polling.waitForValue(
          name + " to land",
          Polling.DEFAULT_TIMEOUT,
          () -> Optional.of((LandResult.Landed) client.land(client.getCaller(), request)));
    }
  }
}
