package dev.piton.server.store;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UnreachablePeersTest {
  @Test
  void peerIsUnreachableUntilItsPortKeepsAConnection() throws IOException {
    var peers = new UnreachablePeers();
    var isRefusing = new AtomicBoolean(true);
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        while (isRefusing.get()) {
          try (var _ = listener.accept()) {
            // As a proxy without a target.
          } catch (IOException _) {
            return;
          }
        }
      });

      peers.startCheck("a", URI.create("https://127.0.0.1:" + listener.getLocalPort()), () -> true);
      waitUntil(() -> !peers.getNames().isEmpty());
      assertThat(peers.getNames()).containsExactly("a");

      // The peer is now too busy to accept, so its probes still fail.
      isRefusing.set(false);
      waitUntil(() -> peers.getNames().isEmpty());
    }
  }
}
