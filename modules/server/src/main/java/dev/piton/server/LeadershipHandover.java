package dev.piton.server;

import dev.piton.server.endpoint.NodeStatus;
import dev.piton.store.Store;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a store that is stopping, or that refuses every write because its disk
 * is below the reserve. Thread-safe.
 */
final class LeadershipHandover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipHandover.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final Store store;
  private final StorePeers peers;
  private final Thread diskMonitor;

  LeadershipHandover(Store store, StorePeers peers, BooleanSupplier isBelowDiskReserve) {
    this.store = store;
    this.peers = peers;
    diskMonitor = Thread.startVirtualThread(() -> monitorDisk(isBelowDiskReserve));
  }

  /** Does nothing unless this store leads. A null {@code storeName} lets Raft choose. */
  void transferLeadership(@Nullable String storeName) throws InterruptedException {
    if (store.getStatus().isLeader() && !peers.getNames().isEmpty()) {
      try {
        store.getLog().transferLeadership(storeName).get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        LOG.warn("no other store took over leadership: {}", e.toString());
      }
    }
  }

  private void monitorDisk(BooleanSupplier isBelowDiskReserve) {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        if (store.getStatus().isLeader() && isBelowDiskReserve.getAsBoolean()) {
          transferToStoreWithSpace();
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("the store is closing");
    }
  }

  private void transferToStoreWithSpace() throws InterruptedException {
    for (NodeStatus peer : peers.readStatuses(peers.getNames())) {
      if (peer.ready() && !peer.belowDiskReserve() && store.getStatus().isLeader()) {
        LOG.warn("the disk is below its reserve; handing leadership to store={}", peer.name());
        transferLeadership(peer.name());
      }
    }
  }

  @Override
  public void close() {
    diskMonitor.interrupt();
  }
}
