package dev.piton.server;

import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Clients of the other stores. Thread-safe. */
final class StorePeers implements AutoCloseable {
  /**
   * Below the time that a central cache waits for a store, so that the store's own error arrives.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Map<String, PitonClient> clients = new HashMap<>();

  StorePeers(NodeConfig config, HttpTransport transport) {
    for (NodeConfig.StorePeer peer : config.getRaft().stores()) {
      if (!peer.name().equals(config.name())) {
        ClientOptions options =
            ClientOptions.ofNode(
                config.name(),
                List.of(peer.url().toString()),
                config.epoch(),
                ClientOptions.RetryPolicy.NONE,
                TIMEOUT);
        clients.put(peer.name(), new PitonClient(options, transport));
      }
    }
  }

  Set<String> getNames() {
    return Collections.unmodifiableSet(clients.keySet());
  }

  PitonClient getClient(String name) {
    PitonClient client = clients.get(name);
    if (client == null) {
      throw PitonException.unavailable("store=" + name + " is not in this node's configuration");
    }
    return client;
  }

  @Override
  public void close() {
    clients.values().forEach(PitonClient::close);
  }
}
