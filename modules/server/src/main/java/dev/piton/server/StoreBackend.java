package dev.piton.server;

import dev.piton.api.Caller;
import dev.piton.api.FeedSource;
import dev.piton.api.Repository;
import dev.piton.client.HttpTransport;
import dev.piton.config.DataDirectory;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.jraft.Replica;
import dev.piton.io.FileOperations;
import dev.piton.merge.RebaseVerifier;
import dev.piton.security.TimeBounds;
import dev.piton.server.access.TokenExchange;
import dev.piton.server.backup.BackupEndpoint;
import dev.piton.server.backup.CompactionEndpoint;
import dev.piton.server.backup.VerificationEndpoint;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import dev.piton.server.observability.NodeMetrics;
import dev.piton.server.store.ConfiguredBucket;
import dev.piton.server.store.LeadershipHandover;
import dev.piton.server.store.MembershipEndpoints;
import dev.piton.server.store.SpaceRecovery;
import dev.piton.server.store.StoreHistory;
import dev.piton.server.store.StorePeers;
import dev.piton.server.store.StoreSettings;
import dev.piton.server.store.StoreStatusReader;
import dev.piton.store.Store;
import dev.piton.store.StoreOptions;
import dev.piton.store.StoreStatus;
import dev.piton.store.archive.Archiver;
import dev.piton.store.archive.BucketOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** A store with its Raft replica. */
final class StoreBackend implements Backend {

  /** A few round trips between regions. */
  private static final long MAX_CURRENT_LAG_MILLIS = 300;

  private final NodeConfig config;
  private final Store store;
  private final StorePeers peers;
  private final Path checkpointsDirectory;
  private final StoreHistory history;
  private final PolicyRecord policyRecord;
  private final TokenExchange tokenExchange;
  private final StoreStatusReader status;
  private final LeadershipHandover handover;
  private final SpaceRecovery spaceRecovery;

  private StoreBackend(
      NodeConfig config,
      Store store,
      StorePeers peers,
      Path checkpointsDirectory,
      SpaceRecovery spaceRecovery,
      AtomicBoolean mayBeginLog,
      BooleanSupplier hasTokenKey) {
    this.checkpointsDirectory = checkpointsDirectory;
    this.config = config;
    this.store = store;
    this.peers = peers;
    this.spaceRecovery = spaceRecovery;
    history = new StoreHistory(config, store, mayBeginLog);
    policyRecord = new PolicyRecord(config, history, store.getPolicies());
    tokenExchange =
        new TokenExchange(config, store::getPolicy, this::getTimeBounds, null, store.getServices());
    status = new StoreStatusReader(config, store, history, hasTokenKey);
    store.getLog().setUnreachablePeerSource(peers::getUnreachableNames);
    handover = new LeadershipHandover(store.getLog(), peers, status::readNodeStatus);
  }

  static StoreBackend open(
      NodeConfig config,
      Path stateDirectory,
      HttpTransport transport,
      BooleanSupplier hasTokenKey,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    StoreOptions options =
        new StoreOptions(
            StoreSettings.getDatabaseDirectory(stateDirectory),
            config.name(),
            config.getDiskReserveBytes(),
            fatalErrorHandler,
            config.bucket() == null
                ? null
                : new BucketOptions(
                    new ConfiguredBucket(config.bucket(), stateDirectory),
                    config.epoch(),
                    config.bucket().evicts(),
                    config.bucket().findRetention()),
            RebaseVerifier::hasSameEdits);
    AtomicBoolean mayBeginLog = new AtomicBoolean();
    ReplicatedLogOptions logOptions =
        StoreSettings.createLogOptions(config, stateDirectory, mayBeginLog::get);
    DataDirectory.createStateDirectory(stateDirectory);
    Path checkpointsDirectory = StoreSettings.getCheckpointsDirectory(stateDirectory);
    FileOperations.deleteRecursively(checkpointsDirectory); // Left by a crash.
    Files.createDirectories(checkpointsDirectory);
    StorePeers peers = new StorePeers(config, transport);
    try {
      StoreBackend backend =
          new StoreBackend(
              config,
              Store.open(options, machine -> Replica.open(logOptions, machine), peers::getClient),
              peers,
              checkpointsDirectory,
              new SpaceRecovery(stateDirectory, config.getDiskReserveBytes(), peers),
              mayBeginLog,
              hasTokenKey);
      backend.spaceRecovery.startMonitor(backend.store.getLog(), fatalErrorHandler);
      return backend;
    } catch (IOException | RuntimeException e) {
      peers.close();
      throw e;
    }
  }

  @Override
  public Repository getRepository() {
    return store;
  }

  @Override
  public FeedSource getFeedSource() {
    return store;
  }

  @Override
  public StoreHistory getHistory() {
    return history;
  }

  @Override
  public NodeStatus getStatus() {
    return status.readNodeStatus();
  }

  /** A central cache then reads from a more distant store that is current. */
  @Override
  public boolean isIsolated() {
    LogStatus log = status.readLogStatus();
    return log.role() == LogStatus.Role.FOLLOWER && log.lagMillis() >= MAX_CURRENT_LAG_MILLIS;
  }

  @Override
  public Duration getDiskStallTime() {
    return store.getReadStallTime();
  }

  @Override
  public Optional<Instant> findClusterTime() {
    return store.getLog().findMajorityTime();
  }

  /** Without a majority's time, any of the known clocks may be the right one. */
  @Override
  public TimeBounds getTimeBounds() {
    return findClusterTime()
        .map(TimeBounds::of)
        .orElseGet(() ->
            new TimeBounds(Instant.MIN, store.getLog().findLatestTime().orElseGet(Instant::now)));
  }

  @Override
  public void setTokenCheck(Consumer<Caller> check) {
    store.getPolicies().setTokenCheck(check);
  }

  @Override
  public void runPeriodicTasks() {
    peers.probePeers();
    var _ = policyRecord.startWriteIfOutdated();
    history.recordStartedEpoch();
  }

  @Override
  public List<Route> getRoutes() {
    List<Route> routes =
        new ArrayList<>(MembershipEndpoints.createStoreRoutes(config, store, peers));
    routes.add(history.createInitRoute());
    routes.add(tokenExchange.createRoute());
    routes.add(CompactionEndpoint.createStoreRoute(store, config.name(), peers::getNamedClient));
    routes.add(
        BackupEndpoint.createStoreRoute(
            store, config.epoch(), checkpointsDirectory.resolve("backup")));
    routes.add(
        VerificationEndpoint.createStoreRoute(
            store, config.name(), peers::getNamedClient, checkpointsDirectory.resolve("verify")));
    return routes;
  }

  @Override
  public void addMetrics(Meters meters) {
    meters.addGauge(
        "land.queue.depth",
        "Lands that wait for the sequencer or for their commit",
        () -> status.readStoreStatus().queueDepth());
    meters.addGauge(
        "blame.sequence",
        "The sequence through which blame is derived",
        () -> status.readStoreStatus().blameSequence());
    meters.addGauge(
        "git.sequence",
        "The sequence through which Git ids are derived",
        () -> status.readStoreStatus().gitSequence());
    meters.addGauge(
        "git.diverged",
        "1 while the store refuses Git ids, because they differ from those of other stores",
        () -> status.readStoreStatus().hasDivergedGitIds() ? 1 : 0);
    meters.addGauge(
        "packs.sequence",
        "The sequence through which history is sealed",
        () -> store.getPacks().getStatus().sealedSequence());
    meters.addGauge(
        "bucket.lag.seconds",
        "On a leader with a bucket, the time whose writes a restore from it may lack",
        () -> store.findArchiver().map(Archiver::getLagSeconds).orElse(0.0));
    meters.addGauge(
        "bucket.stalled.seconds",
        "On a leader with a bucket, the time in which it has not caught up",
        () -> store.findArchiver().map(Archiver::getStalledSeconds).orElse(0.0));
    meters.addGauge(
        "bucket.damaged.segments",
        "The damaged or missing parts of the bucket's older log",
        () -> store.findArchiver().map(Archiver::getDamagedSegmentCount).orElse(0));
    meters.addGauge(
        "bucket.unreachable",
        "1 if the store's last check of its bucket failed",
        () -> store.findArchiver().map(Archiver::isReachable).orElse(true) ? 0 : 1);
    meters.addGauge(
        "packs.evicted.bytes",
        "The size of the packs that only the bucket has",
        () -> store.getPacks().getStatus().evictedBytes());
    meters.addGauge(
        "packs.bytes",
        "The size of the packs and their indexes",
        () -> store.getPacks().getStatus().sizeBytes());
    meters.addGauge(
        "packs.damaged.files",
        "Packs and indexes that failed the last scrub",
        () -> store.getPacks().getStatus().damagedFileCount());
    meters.addGauge(
        "cluster.version",
        "The replicated version, which gates new entry types and formats",
        () -> status.readStoreStatus().clusterVersion());
    addCounter(meters, "land.batches", "Batches that moved main", StoreStatus::batchCount);
    addCounter(
        meters,
        "land.changesets",
        "Changesets in the batches that moved main",
        StoreStatus::changesetCount);
    addCounter(
        meters,
        "land.swaps",
        "Compare-and-swap attempts on main",
        StoreStatus::compareAndSwapCount);
    addCounter(
        meters,
        "land.conflicts",
        "Lands that this store rejected with a conflict",
        StoreStatus::conflictCount);
    addCounter(
        meters,
        "store.fetched.objects",
        "Objects served by fetches",
        StoreStatus::fetchedObjectCount);
    addCounter(
        meters, "store.feed.objects", "Objects served by the feed", StoreStatus::feedObjectCount);
    ReplicatedLog log = store.getLog();
    for (LogStatus.Role role : LogStatus.Role.values()) {
      meters.addGauge(
          "raft.state",
          "1 for the replica's current state",
          () -> status.readLogStatus().role() == role ? 1 : 0,
          "state",
          role.name().toLowerCase(Locale.ROOT));
    }
    meters.addGauge("raft.term", "The replica's Raft term", () -> status.readLogStatus().term());
    meters.addGauge(
        "raft.commit.index",
        "The last committed log index",
        () -> status.readLogStatus().commitIndex());
    meters.addGauge(
        "raft.applied.index",
        "The last applied log index",
        () -> status.readLogStatus().appliedIndex());
    meters.addGauge(
        "raft.voters",
        "Voters in the replica's configuration",
        () -> status.readLogStatus().voters().size());
    meters.addGauge(
        "raft.lag.seconds",
        "The longest that a committed entry waited for the local log write or apply, in the last 10 s",
        () -> status.readLogStatus().peakLagMillis() / 1e3);
    meters.addGauge(
        "clock.skew.seconds",
        "How far the clock is ahead of a majority of the stores; 0 if they agree, NaN if unknown",
        () -> log.findClockSkew().map(skew -> skew.toMillis() / 1e3).orElse(Double.NaN));
    meters.addGauge(
        "disk.reserve.bytes",
        "The free space below which the store rejects writes",
        config::getDiskReserveBytes);
    NodeMetrics.addCertificateExpiry(meters, "raft", config.getRaft().keyStore());
  }

  private void addCounter(
      Meters meters, String name, String description, ToLongFunction<StoreStatus> field) {
    meters.addCounter(
        name, description, () -> (double) field.applyAsLong(status.readStoreStatus()));
  }

  @Override
  public void updatePeers(NodeConfig newConfig) {
    store.getLog().updateAddresses(StoreSettings.listConfiguredVoters(newConfig));
    peers.updatePeers(newConfig);
    status.updateConfig(newConfig);
  }

  @Override
  public void prepareShutdown() throws InterruptedException {
    handover.prepareShutdown();
  }

  @Override
  public void close() {
    spaceRecovery.close();
    handover.close();
    store.close();
    peers.close();
  }
}
