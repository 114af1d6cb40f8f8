package dev.piton.server;

import dev.piton.api.Caller;
import dev.piton.api.FeedSource;
import dev.piton.api.HistoryId;
import dev.piton.api.Repository;
import dev.piton.api.query.Searches;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.query.TreeSearches;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.remote.GitRemote;
import dev.piton.security.TimeBounds;
import dev.piton.server.access.JoinedHosts;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.http.ServedHistory;
import dev.piton.server.observability.Meters;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What differs between a store and a cache. Thread-safe. */
interface Backend extends AutoCloseable {
  Repository getRepository();

  default Searches createSearches(String epoch) {
    return new TreeSearches(getRepository(), epoch, SearchAccelerator.NONE);
  }

  default GitRemote getGitRemote() {
    return new GitRemote(getRepository());
  }

  default FeedSource getFeedSource() {
    return FeedSource.NONE;
  }

  default ServedHistory getHistory() {
    return () -> HistoryId.LEGACY;
  }

  /** Returns why this node must serve no one, if it must not. */
  default Optional<String> findRefusal() {
    return Optional.empty();
  }

  /** Returns the hosts that report to this node. */
  default List<JoinedHosts.Entry> listJoinedHosts() {
    return List.of();
  }

  /** Contacts no other node. */
  NodeStatus getStatus();

  /** Returns the age of the oldest disk read that has no timeout. It never blocks. */
  default Duration getDiskStallTime() {
    return Duration.ZERO;
  }

  /** Returns whether this is a cache that reaches none of its upstream nodes. */
  default boolean isIsolated() {
    return false;
  }

  /** Returns the time of a majority of the stores, or nothing while it is in doubt. */
  default Optional<Instant> findClusterTime() {
    return Optional.of(Instant.now());
  }

  /** Returns the time by which tokens expire. The local clock alone is no proof of an expiry. */
  default TimeBounds getTimeBounds() {
    return TimeBounds.of(Instant.now());
  }

  /** Gives a store the check of a writer's token, which it repeats as it orders each write. */
  default void setTokenCheck(Consumer<Caller> check) {}

  /** Returns the client of the next tier, or null on a store. */
  default @Nullable PitonClient findUpstream() {
    return null;
  }

  /** Frees cached memory for one very large request. */
  default void evictMemory() {}

  /** Returns the operations that only this role has. */
  default List<Route> getRoutes() {
    return List.of();
  }

  void addMetrics(Meters meters);

  /** Starts using the upstreams or the stores of {@code config}. */
  void updatePeers(NodeConfig config);

  /** Keeps the node's records and what the check of tokens needs current. It never blocks. */
  default void runPeriodicTasks() {}

  /** Hands this node's duties to others, while it still serves. */
  default void prepareShutdown() throws InterruptedException {}

  @Override
  void close();
}
