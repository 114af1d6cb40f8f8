package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that start with an empty data directory and the token keys from before a revocation. */
class StaleTokenKeysTest {
  @AutoClose private final TestCluster cluster = TestCluster.startSmall();
  private String revokedToken;
  private String staleKeys;
  private String target;

  @BeforeEach
  void revokeKey() throws IOException {
    revokedToken = cluster.getToken();
    staleKeys = Files.readString(getKeysFile(cluster.getFirstHost()));
    target = "/v1/file?path=a&rev=" + cluster.getApi().landFiles("Add a", Map.of("a", "text"));
    for (String subcommand : List.of("rotate", "revoke")) {
      cluster.createCommand("token", subcommand, cluster.getDirectory()).runSuccessfully();
    }
    for (String role : List.of("store", "central", "region", "host")) {
      for (TestNode node : cluster.getNodes(role)) {
        Polling.waitUntil("the revocation at " + node.name(), () -> readStatus(node) == 401);
      }
    }
  }

  @Test
  void cachesLearnTheRevocationThroughEveryTierAndKeepIt() throws IOException {
    for (String role : List.of("central", "region", "host")) {
      for (TestNode node : cluster.getNodes(role)) {
        restartWithStaleKeys(node);
        assertThat(readStatus(node)).as(node.name()).isEqualTo(401);
        assertNotReady(node);
      }
    }

    TestNode host = cluster.getFirstHost();
    cluster.getNodes("region").forEach(region -> cluster.stopNode(region, Signal.KILL));
    cluster.stopNode(host, Signal.TERM);
    cluster.startNode(host);
    assertThat(readStatus(host)).as("in an outage").isEqualTo(401);
  }

  @Test
  void storeLearnsTheRevocationFromItsPeers() throws IOException {
    TestNode store = cluster.getNodes("store").getFirst();

    String currentKeys = Files.readString(getKeysFile(store));
    restartWithStaleKeys(store);

    Polling.waitUntil("the first probe of a peer", () -> readStatus(store) == 401);
    cluster.waitForLogMessage(store, "every token key is revoked");
    assertNotReady(store);

    Files.writeString(getKeysFile(store), currentKeys);
    cluster.waitUntilReady(store);
  }

  private void assertNotReady(TestNode node) {
    assertThat(cluster.getApi(node).sendRequest("GET", "/healthz", new byte[0]).statusCode())
        .as(node.name())
        .isEqualTo(503);
  }

  private void restartWithStaleKeys(TestNode node) throws IOException {
    cluster.stopNode(node, Signal.TERM);
    FileOperations.deleteRecursively(node.dataDirectory());
    Files.writeString(getKeysFile(node), staleKeys);
    cluster.startNode(node);
  }

  private Path getKeysFile(TestNode node) {
    return cluster.getDirectory().resolve("nodes/" + node.name() + "/token-keys.json");
  }

  private int readStatus(TestNode node) {
    HttpApi api = new HttpApi(node.url(), revokedToken);
    return Polling.waitForValue(
        "a response",
        Polling.DEFAULT_TIMEOUT,
        () -> Optional.of(api.sendRequest("GET", target, new byte[0]).statusCode()));
  }
}
