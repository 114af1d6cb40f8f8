package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodeLifecycleTest {
  @AutoClose private final TestCluster cluster = TestCluster.startSmall();

  @Test
  void storeWithDamagedFilesRecoversFromItsPeers() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.KILL);
    Files.writeString(findFile(store, "CURRENT"), "damaged");
    cluster.startNode(store);
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
    assertThat(store.dataDirectory().resolve("damaged")).isDirectory();
  }

  @Test
  void clusterWhoseStoresAreAllDamagedDiscardsNothing() throws IOException {
    cluster.getApi().landFiles("add", Map.of("file", "content"));
    List<TestNode> stores = cluster.getNodes("store");
    for (TestNode store : stores) {
      cluster.stopNode(store, Signal.KILL);
      Files.writeString(findFile(store, "CURRENT"), "damaged");
    }
    stores.forEach(cluster::startNode);
    stores.forEach(store -> cluster.waitForLogMessage(store, "is damaged; waiting"));
    assertThat(cluster.getApi().sendRequest("GET", "/v1/main", new byte[0]).statusCode())
        .isEqualTo(503);
    assertThat(stores).noneMatch(store -> Files.exists(store.dataDirectory().resolve("damaged")));
  }

  @Test
  void rollingRestartOfStoresFailsNoLand() {
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Integer> landCount =
        CompletableFuture.supplyAsync(() -> {
          int count = 0;
          while (!isDone.get()) {
            cluster.getApi().landFiles("edit", Map.of("file", "version " + ++count));
          }
          return count;
        });
    try {
      for (TestNode store : cluster.getNodes("store")) {
        cluster.stopNode(store, Signal.TERM);
        cluster.startNode(store);
        cluster.waitUntilReady(store);
      }
    } finally {
      isDone.set(true);
    }
    assertThat(landCount.join())
        .isEqualTo(cluster.getApi().getJson("/v1/main").get("sequence").asInt());
  }

  private static Path findFile(TestNode store, String name) throws IOException {
    try (Stream<Path> paths = Files.walk(store.dataDirectory().resolve("store/database"))) {
      return paths.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
    }
  }
}
