package dev.piton.server;

import dev.piton.api.Repository;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import java.util.List;

/** What differs between a store and a cache. Thread-safe. */
interface Backend extends AutoCloseable {
  Repository getRepository();

  /** Must not block, because health checks call it on an I/O thread. */
  NodeStatus getStatus();

  /** Returns the operations that only this role has. */
  default List<Route> getRoutes() {
    return List.of();
  }

  void addMetrics(Meters meters);

  /** Hands this node's duties to others, while it still serves. */
  default void prepareShutdown() throws InterruptedException {}

  @Override
  void close();
}
