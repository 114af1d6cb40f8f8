package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.HttpTransport;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.security.TlsContexts;
import dev.piton.server.store.SpaceRecovery;
import dev.piton.server.store.StorePeers;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Runs the space monitor of a stopped store in this process, against its real peers. */
class SpaceRecoveryTest {
  @AutoClose private final TestCluster cluster = TestCluster.startSmall();
  private final AtomicInteger sizeReadCount = new AtomicInteger();
  private volatile long snapshotBytes = Long.MAX_VALUE / 2;

  private ReplicatedLog createLaggingLog() {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) -> {
              if (method.getName().equals("isDiverged")) {
                return false;
              }
              sizeReadCount.incrementAndGet();
              return snapshotBytes;
            });
  }

  @Test
  void laggingStoreDeletesItsStateOnlyIfTheSnapshotThenFits() throws Exception {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.getNodes("store").forEach(cluster::waitUntilReady);
    cluster.stopNode(store, Signal.TERM);
    cluster.findLeader();
    NodeConfig config = LocalCluster.open(cluster.getDirectory()).readConfig(store.name());
    Path stateDirectory = store.dataDirectory().resolve("store");
    CompletableFuture<Throwable> stop = new CompletableFuture<>();

    try (HttpTransport transport = new HttpTransport(TlsContexts.createNodeContext(config.keys()));
        StorePeers peers = new StorePeers(config, transport);
        SpaceRecovery recovery = new SpaceRecovery(stateDirectory, 0, peers)) {
      recovery.startMonitor(createLaggingLog(), stop::complete);
      // An attempt reads the size at its start, for each peer, and before it stops the store.
      Polling.waitUntil("a whole attempt", () -> sizeReadCount.get() > 4);
      assertThat(stop).isNotDone();
      snapshotBytes = 1;
      Polling.waitUntil("the proof", stop::isDone);
    }
    ((SpaceRecovery.StateTooLargeException) stop.join()).deleteState(stateDirectory);

    assertThat(stateDirectory).doesNotExist();
    cluster.startNode(store);
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
  }
}
