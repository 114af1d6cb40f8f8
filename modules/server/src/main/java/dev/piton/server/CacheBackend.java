package dev.piton.server;

import dev.piton.api.Deadline;
import dev.piton.api.FeedSource;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.query.Searches;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.CacheStatus;
import dev.piton.cache.HostCache;
import dev.piton.cache.SharedCache;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.config.NodeConfig;
import dev.piton.remote.GitRemote;
import dev.piton.security.TimeBounds;
import dev.piton.security.TokenVerifier;
import dev.piton.server.access.HostEnrollment;
import dev.piton.server.access.JoinedHosts;
import dev.piton.server.access.PolicyFollower;
import dev.piton.server.access.TokenExchange;
import dev.piton.server.backup.BackupEndpoint;
import dev.piton.server.backup.CompactionEndpoint;
import dev.piton.server.backup.VerificationEndpoint;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import dev.piton.server.store.MembershipEndpoints;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A cache of any tier over the upstream nodes. */
final class CacheBackend implements Backend {
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_POLL_INTERVAL = Duration.ofMillis(10);

  private final ClusterClock clock;
  private final CacheHistory history;

  private final NodeConfig config;
  private final PitonClient upstream;
  private final CacheRepository cache;
  private final CacheSearches searches;
  private final GitRemote gitRemote;
  private final Thread gitTreeWarmer;
  private final BooleanSupplier isNodeReady;
  private final PolicyFollower policyFollower;
  private final PolicyRecord policyRecord;
  private final TokenExchange tokenExchange;
  private final JoinedHosts joinedHosts = new JoinedHosts();

  private CacheBackend(
      NodeConfig config,
      PitonClient upstream,
      CacheRepository cache,
      CacheOptions options,
      ClusterClock clock,
      CacheHistory history,
      BooleanSupplier isNodeReady) {
    this.clock = clock;
    this.history = history;
    this.config = config;
    this.upstream = upstream;
    this.cache = cache;
    searches = new CacheSearches(config, cache, upstream, options);
    this.isNodeReady = isNodeReady;
    policyRecord = new PolicyRecord(config, history, cache.getPolicies());
    tokenExchange =
        new TokenExchange(
            config, cache::getPolicy, this::getTimeBounds, upstream, cache.getServices());
    policyFollower =
        new PolicyFollower(
            config.role(),
            upstream,
            cache.getPolicies(),
            cache.getServices(),
            policyRecord.wasIntact(),
            policyRecord::saveConfirmedPolicy);
    cache.getPolicies().setRefusal(policyFollower::findRefusal);
    gitRemote = new GitRemote(cache);
    gitTreeWarmer =
        Thread.ofPlatform()
            .name("git-tree-warmer")
            .daemon()
            .unstarted(gitRemote.createTreeWarmer());
    if (config.capacity().warmsGitTrees()) {
      gitTreeWarmer.start();
    }
  }

  /** For a region cache. */
  void acceptJoins(TokenVerifier verifier) {
    joinedHosts.addHandler(cache.getServices(), config, verifier);
  }

  /** For a joined host. */
  void reportTo(HostEnrollment enrollment) {
    policyFollower.setRejection(enrollment::findRefusal);
    enrollment.setStatus(this::getStatus);
  }

  @Override
  public Optional<String> findRefusal() {
    return policyFollower.findRefusal();
  }

  /** For a cache whose upstream has no policy, as in a warm-up. */
  void trustEmptyPolicy() {
    policyFollower.confirmPolicy();
  }

  @Override
  public List<JoinedHosts.Entry> listJoinedHosts() {
    return joinedHosts.listHosts();
  }

  static CacheBackend open(
      NodeConfig config,
      @Nullable Path stateDirectory,
      CacheHistory history,
      ClusterClock clock,
      HttpTransport transport,
      BooleanSupplier isNodeReady) {
    CacheOptions options =
        new CacheOptions(config.getCacheMemoryBytes(), stateDirectory, config.getCacheDiskBytes());
    transport.setTimeListener(clock::recordTime);
    transport.setHistoryTracker(history);
    PitonClient upstream = new PitonClient(createUpstreamOptions(config), transport);
    CacheRepository cache =
        switch (config.role()) {
          case CENTRAL -> SharedCache.openCentral(upstream, upstream, options);
          case REGION -> SharedCache.openRegion(upstream, upstream, options);
          default -> HostCache.open(upstream, options);
        };
    return new CacheBackend(config, upstream, cache, options, clock, history, isNodeReady);
  }

  /**
   * Waits until an upstream node has reported the stores' time and its policy, or none can.
   * Otherwise the first requests would read the disk cache with tokens that only the local clock
   * has checked.
   */
  void awaitClusterTime() throws InterruptedException {
    Deadline deadline = Deadline.after(FIRST_PROBE_TIMEOUT);
    while ((clock.findClusterTime(Instant.now()).isEmpty() || !policyFollower.hasFirstOutcome())
        && !upstream.hasEveryProbeFailed()
        && !deadline.isExpired()) {
      Thread.sleep(PROBE_POLL_INTERVAL);
    }
  }

  private static ClientOptions createUpstreamOptions(NodeConfig config) {
    RoutingPolicy policy =
        switch (config.role()) {
          case HOST -> RoutingPolicy.HOST;
          case REGION -> RoutingPolicy.REGION;
          case CENTRAL -> RoutingPolicy.CENTRAL;
          case STORE -> throw new IllegalArgumentException("role=store is not a cache");
        };
    return ClientOptions.ofNode(
        config.name(), listUpstreamUrls(config), config.epoch(), policy, RequestContext.TIMEOUT);
  }

  private static List<String> listUpstreamUrls(NodeConfig config) {
    return config.upstreams().stream().map(Object::toString).toList();
  }

  @Override
  public void updatePeers(NodeConfig newConfig) {
    upstream.replaceUrls(listUpstreamUrls(newConfig));
  }

  @Override
  public Repository getRepository() {
    return cache;
  }

  @Override
  public Searches createSearches(String epoch) {
    return searches.getSearches();
  }

  @Override
  public GitRemote getGitRemote() {
    return gitRemote;
  }

  @Override
  public FeedSource getFeedSource() {
    return cache.getFeedSource();
  }

  @Override
  public CacheHistory getHistory() {
    return history;
  }

  @Override
  public NodeStatus getStatus() {
    CacheStatus status = cache.getStatus();
    return NodeStatus.of(
        config,
        status.isReady()
            && isNodeReady.getAsBoolean()
            && history.findRejectionReason().isEmpty()
            && findRefusal().isEmpty(),
        false,
        false,
        status.sequence(),
        status.upstreamRequests(),
        status.upstreamObjects(),
        null);
  }

  @Override
  public TimeBounds getTimeBounds() {
    return clock.getTimeBounds(Instant.now());
  }

  @Override
  public Optional<Instant> findClusterTime() {
    return clock.findClusterTime(Instant.now());
  }

  @Override
  public void runPeriodicTasks() {
    clock.saveEstimate();
    if (policyFollower.findRefusal().isEmpty()) {
      policyRecord.saveConfirmedPolicy();
    }
    if (clock.isInDoubt(Instant.now())) {
      upstream.probeNodes();
    }
  }

  @Override
  public PitonClient findUpstream() {
    return upstream;
  }

  @Override
  public void evictMemory() {
    cache.evictMemory();
  }

  @Override
  public boolean isIsolated() {
    return upstream.isIsolated();
  }

  @Override
  public List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>(MembershipEndpoints.createCacheRoutes(upstream));
    routes.add(BackupEndpoint.createCacheRoute(upstream));
    routes.add(tokenExchange.createRoute());
    routes.add(VerificationEndpoint.createCacheRoute(upstream));
    routes.add(CompactionEndpoint.createCacheRoute(upstream));
    return routes;
  }

  @Override
  public void addMetrics(Meters meters) {
    searches.addMetrics(meters);
    meters.addGauge(
        "upstream.isolated",
        "1 if every upstream node is down or itself isolated",
        () -> isIsolated() ? 1 : 0);
    String description = "Object lookups, by where the object was found";
    meters.addCounter(
        "cache.lookups",
        description,
        () -> (double) cache.getStatus().memoryHits(),
        "result",
        "memory");
    meters.addCounter(
        "cache.lookups",
        description,
        () -> (double) cache.getStatus().diskHits(),
        "result",
        "disk");
    meters.addCounter(
        "cache.lookups", description, () -> (double) cache.getStatus().misses(), "result", "miss");
    meters.addCounter(
        "upstream.bytes",
        "Bytes of objects received from the upstream",
        () -> (double) cache.getStatus().upstreamBytes());
    meters.addGauge(
        "cache.memory.bytes",
        "Size of the objects in memory",
        () -> cache.getStatus().memoryBytes());
    meters.addCounter(
        "feed.requests",
        "Requests to the upstream that start or resume the feed",
        () -> (double) cache.getStatus().feedRequests());
    meters.addCounter(
        "blame.misses",
        "Blames for which a request waited for the upstream",
        () -> (double) cache.getStatus().blameMisses());
    meters.addCounter(
        "blame.batches",
        "Requests to the upstream that warm blames",
        () -> (double) cache.getStatus().blameBatches());
    meters.addGauge(
        "feed.lag",
        "Changesets between the newest known tip and the feed",
        () -> cache.getStatus().feedLag());
  }

  @Override
  public void close() {
    gitTreeWarmer.interrupt();
    policyFollower.close();
    if (policyFollower.findRefusal().isEmpty()) {
      policyRecord.saveConfirmedPolicy();
    }
    policyRecord.awaitWrite();
    searches.close();
    cache.close();
    upstream.close();
  }
}
