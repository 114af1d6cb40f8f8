package dev.piton.store;

import dev.piton.api.Blame;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Deadline;
import dev.piton.api.DraftService;
import dev.piton.api.FeedEvent;
import dev.piton.api.GitIndex;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryId;
import dev.piton.api.HistoryQuery;
import dev.piton.api.IdPrefixes;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.Policy;
import dev.piton.api.Repository;
import dev.piton.api.RestoreService;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.api.git.ReplicaGitIndex;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.api.policy.PolicyService;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.store.archive.Archiver;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.land.Admission;
import dev.piton.store.land.ChangeLocks;
import dev.piton.store.land.DiskReserve;
import dev.piton.store.land.DraftAttribution;
import dev.piton.store.land.KeyLookupHandlers;
import dev.piton.store.land.ReplicaLander;
import dev.piton.store.land.Uploader;
import dev.piton.store.policy.PolicyWriter;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Wires the parts of a store, limits and counts reads, and routes writes. Thread-safe. */
final class ReplicatedStore implements Store {
  /** Forwarded uploads and drafts end when the leader's connection makes no progress. */
  private static final Duration MAX_FORWARDING_TIME = Duration.ofMinutes(2);

  private static final Duration MAX_READY_LAG = Duration.ofSeconds(2);
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final Storage storage;
  private final StoreStateMachine machine;
  private final ReplicatedLog log;
  private final StoreCounters counters;
  private final LogClient logClient;
  private final LeaderRouter router;

  private final Admission admission;
  private final Uploader uploader;
  private final StoreDrafts drafts;
  private final StoreServices services;
  private final ReplicaLander lander;
  private final ReadOnlyReplica replica;
  private final Thread versionThread;
  private final QueryLimiter historyLimiter;
  private final QueryLimiter blameLimiter;
  private final BlameFollower blameFollower;
  private final GitFollower gitFollower;
  private final GitReplica gitReplica;
  private final ReplicaGitIndex gitIndex;
  private final UploadCollector uploadCollector;
  private final StaleDraftRepair draftRepair;
  private final StorePacks packs;
  private final HistoryResumption resumption;
  private final @Nullable Archiver archiver;

  private ReplicatedStore(
      StoreOptions options,
      Storage storage,
      LogFactory logFactory,
      Function<String, Repository> peers)
      throws IOException {
    this.storage = storage;
    counters = new StoreCounters();
    machine = new StoreStateMachine(storage, counters, options.fatalErrorHandler());
    log = logFactory.openLog(machine);
    // Nothing below may read the storage on this thread. Damage, or a snapshot that the log is
    // loading, would fail the read and leave the log open, so the store could not start again.
    logClient = new LogClient(options.nodeId(), log, machine);
    router = new LeaderRouter(options.nodeId(), logClient, peers);

    admission = new Admission(counters);
    uploader =
        new Uploader(
            logClient,
            new DiskReserve(
                options.dataDirectory(), options.diskReserveBytes(), log::isLogFull, counters),
            counters);
    ChangeLocks changeLocks = new ChangeLocks();
    drafts =
        new StoreDrafts(
            storage,
            logClient,
            router,
            uploader,
            admission,
            changeLocks,
            new DraftAttribution(storage, this, options.rebaseCheck()));
    lander =
        new ReplicaLander(storage, logClient, router, uploader, admission, changeLocks, counters);
    replica = new ReadOnlyReplica(storage, machine.getTips(), logClient, counters);
    historyLimiter = new QueryLimiter("history", Math.max(2, CORE_COUNT / 2), counters);
    blameLimiter = new QueryLimiter("blame", Math.clamp(CORE_COUNT / 2, 2, 8), counters);
    blameFollower = new BlameFollower(storage, machine.getTips(), replica.getBlameService());
    uploadCollector = new UploadCollector(storage, machine, logClient, admission);
    draftRepair = new StaleDraftRepair(storage, logClient);
    services = new StoreServices(logClient, router);
    KeyLookupHandlers.addHandlers(services.getRegistry(), storage, logClient);
    services
        .getRegistry()
        .addHandler(
            IdPrefixes.FIND_CHANGESETS,
            (_, prefix) -> {
              logClient.awaitReadIndex();
              return storage.getObjects().findChangesetIds(prefix.digits());
            });
    PolicyWriter policyWriter = new PolicyWriter(storage, logClient);
    policyWriter.addHandlers(services.getRegistry());
    uploader.setChunkRelease(policyWriter::releaseSharedChunks);
    PolicyService.addFollowerHandlers(services.getRegistry(), machine.getPolicies());
    RefReads.addHandlers(services.getRegistry(), storage.getRefs(), logClient);

    services
        .getRegistry()
        .addHandler(
            RestoreService.READ_SHARED_SEQUENCE,
            (_, _) -> SharedSequences.findLastSharedSequence(storage));
    gitFollower = new GitFollower(storage.getGit(), machine.getTips(), logClient, replica);
    GitIdComparison gitComparison =
        new GitIdComparison(options.nodeId(), storage, gitFollower, log, peers);
    gitComparison.addHandlers(services.getRegistry());
    gitReplica = new GitReplica(storage, logClient, router, gitFollower, gitComparison);
    gitReplica.addHandlers(services.getRegistry());
    gitIndex = new ReplicaGitIndex(replica, gitReplica);
    gitIndex.addHandlers(services.getRegistry(), this);
    lander.addHandlers(services.getRegistry(), gitIndex);
    services.getRegistry().addHandler(ChangeRecord.READ, (_, ids) -> drafts.readChanges(ids));
    archiver =
        options.bucket() == null
            ? null
            : new Archiver(
                options.bucket(),
                options.nodeId(),
                storage,
                machine,
                log,
                logClient,
                options.dataDirectory().resolve("uploading"));
    packs =
        new StorePacks(
            this,
            storage,
            options,
            logClient,
            peers,
            () -> Math.min(blameFollower.getDerivedSequence(), gitFollower.getDerivedSequence()));
    uploader.getThrottle().setRateSource(packs.getImportThrottle()::readLowestRate);
    resumption =
        new HistoryResumption(
            options.nodeId(), storage, log, logClient, peers, services.getRegistry());
    versionThread =
        Thread.ofVirtual()
            .name("piton-cluster-version")
            .start(() -> BackgroundThreads.repeatUntilDone(this::awaitHistoryAndVersion));
  }

  private void awaitHistoryAndVersion() {
    try {
      while (true) {
        try {
          logClient.awaitHistoryAndVersion();
          return;
        } catch (PitonException _) {
          Thread.sleep(Duration.ofMillis(100));
        }
      }
    } catch (InterruptedException _) {

      // The store is closed.
    }
  }

  @Override
  public HistoryId getHistoryId() {
    return machine.getHistoryId();
  }

  @Override
  public boolean isHistoryIdPending() {
    return logClient.isHistoryIdPending();
  }

  @Override
  public StorePacks getPacks() {
    return packs;
  }

  @Override
  public Optional<Archiver> findArchiver() {
    return Optional.ofNullable(archiver);
  }

  UploadCollector getUploadCollector() {
    return uploadCollector;
  }

  static Store open(StoreOptions options, LogFactory logFactory, Function<String, Repository> peers)
      throws IOException {
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Consumer<Throwable> handler =
        cause -> {
          // On a thread of its own, because the handler may close the store.
          if (firstFailure.compareAndSet(null, cause)) {
            BackgroundThreads.startThread(
                Thread.ofPlatform()
                    .name("piton-store-failure")
                    .unstarted(() -> options.fatalErrorHandler().accept(cause)));
          }
        };
    try {
      return openWithStorage(
          new StoreOptions(
              options.dataDirectory(),
              options.nodeId(),
              options.diskReserveBytes(),
              handler,
              options.bucket(),
              options.rebaseCheck()),
          logFactory,
          peers);
    } catch (IOException | RuntimeException e) {
      // A read of a damaged block throws UNAVAILABLE, and reports the damage only to the handler.
      if (firstFailure.get() instanceof CorruptLogException damage) {
        throw damage;
      }
      throw e;
    }
  }

  private static Store openWithStorage(
      StoreOptions options, LogFactory logFactory, Function<String, Repository> peers)
      throws IOException {
    Storage storage = Storage.open(options.dataDirectory(), options.fatalErrorHandler());
    try {
      return new ReplicatedStore(options, storage, logFactory, peers);
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
  }

  @Override
  public TipBundle readMain(MainRequest request) {
    checkNotDiverged();
    return replica.readMain(request);
  }

  @Override
  public Tip readRecentTip() {
    checkNotDiverged();
    return replica.readRecentTip();
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    checkNotDiverged();
    return replica.awaitTip(afterSequence, timeout);
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    checkNotDiverged();
    return replica.resolveSequence(sequence);
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    checkNotDiverged();
    return replica.resolveGitCommit(commit);
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    replica.fetch(
        wants,
        getPolicies()
            .guardSink(object -> {
              counters.fetchedObjects.increment();
              sink.accept(object);
            }));
  }

  @Override
  public Tree readTree(TreeId id) {
    return replica.readTree(id);
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    return replica.findBlob(id);
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    checkNotDiverged();
    replica.requireSequence(query.throughSequence());
    return historyLimiter.runQuery(() -> replica.readHistory(query));
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    return blameLimiter.runQuery(() -> replica.readBlame(changeset, path));
  }

  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    replica.streamFeed(
        afterSequence,
        event -> {
          checkNotDiverged();
          sink.accept(event);
        });
  }

  /** A read by id needs no check: an id determines its content in every history. */
  private void checkNotDiverged() {
    if (log.isDiverged()) {
      throw PitonException.unavailable(
          "this store's main differs from that of other stores; see `piton cluster status`");
    }
  }

  @Override
  public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    caller.checkCanWrite();
    return router.routeOnce(
        () -> uploader.putBlob(id, content), leader -> leader.putBlob(caller, id, content));
  }

  @Override
  public void putObjects(Caller caller, List<StoredObject> objects) {
    caller.checkCanWrite();
    router.routeRepeatable(
        () -> {
          uploader.putObjects(caller, objects);
          return objects;
        },
        leader -> {
          leader.putObjects(caller, objects);
          return objects;
        },
        Deadline.after(MAX_FORWARDING_TIME));
  }

  @Override
  public LandResult land(Caller caller, LandRequest request) {
    caller.checkCanLand();
    checkNotDiverged();
    if (request instanceof LandRequest.OfImport) {
      packs.getImportThrottle().awaitSpace();
    }
    return lander.land(caller, request);
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    return drafts.createDraft(caller, change);
  }

  @Override
  public GitIndex getGitIndex() {
    return gitIndex;
  }

  @Override
  public Policy getPolicy() {
    return machine.getPolicies().getPolicy();
  }

  @Override
  public PolicyHolder getPolicies() {
    return machine.getPolicies();
  }

  @Override
  public DraftService getDrafts() {
    return drafts;
  }

  @Override
  public ServiceRegistry getServices() {
    return services.getRegistry();
  }

  @Override
  public byte[] callService(Caller caller, ServiceCall call) {
    checkNotDiverged();
    return services.callService(caller, call);
  }

  @Override
  public Tip saveCheckpoint(Path directory) throws IOException {
    return machine.saveCheckpoint(directory);
  }

  @Override
  public void commitEmptyEntry() {
    LogClient.awaitApplied(
        logClient.proposeEntry(new UploadCommand(0, List.of()), null), LogClient.COMMIT_TIMEOUT);
  }

  @Override
  public StoreStatus getStatus() {
    LogStatus status = log.getStatus();
    boolean isReady =
        logClient.isLeader()
            || (status.role() == LogStatus.Role.FOLLOWER
                && status.leaderId() != null
                && !log.isLeaderUnreachable()
                && status.lagMillis() < MAX_READY_LAG.toMillis());
    long sequence = logClient.getTip().sequence();
    return new StoreStatus(
        isReady && !log.isDiverged(),
        logClient.isLeader(),
        sequence,
        Math.min(blameFollower.getDerivedSequence(), sequence),
        gitFollower.getDerivedSequence(),
        gitReplica.isDiverged(),
        admission.getWriteCount(),
        counters.batches.sum(),
        counters.compareAndSwaps.sum(),
        counters.changesets.sum(),
        counters.conflicts.sum(),
        counters.shedRequests.sum(),
        counters.fetchedObjects.sum(),
        counters.feedObjects.sum(),
        logClient.getClusterVersion());
  }

  @Override
  public Duration getReadStallTime() {
    return storage.getReadStallTime();
  }

  @Override
  public ReplicatedLog getLog() {
    return log;
  }

  @Override
  public void close() {
    versionThread.interrupt();
    resumption.close();

    uploadCollector.close();
    draftRepair.close();
    blameFollower.close();
    gitReplica.comparison().close();
    gitFollower.close();
    lander.close();
    if (archiver != null) {
      archiver.close();
    }
    packs.stopAround(() -> {
      log.close();
      storage.close();
    });
  }
}
