package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.GitIndex;
import dev.piton.api.LandRejections;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.RefService;
import dev.piton.api.RequestContext;
import dev.piton.api.ServiceRegistry;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.storage.Storage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Lands a request from any replica, and repeats it across a change of leader. Thread-safe. */
public final class ReplicaLander implements AutoCloseable {
  private final LeaderRouter router;

  private final LogClient logClient;
  private final LandWeigher weigher;
  private final LeaderLander leaderLander;
  private final BranchWriter branchWriter;

  public ReplicaLander(
      Storage storage,
      LogClient logClient,
      LeaderRouter router,
      Uploader uploader,
      Admission admission,
      ChangeLocks changeLocks,
      StoreCounters counters) {
    this.router = router;

    this.logClient = logClient;
    this.weigher = new LandWeigher(storage.getObjects());
    LandPreparer preparer = new LandPreparer(storage, logClient, uploader);
    this.branchWriter = new BranchWriter(storage, logClient, uploader, admission, preparer);
    this.leaderLander =
        new LeaderLander(
            storage, logClient, preparer, branchWriter, uploader, admission, changeLocks, counters);
  }

  /** Adds the writes of {@link RefService}. */
  public void addHandlers(ServiceRegistry registry, GitIndex gitIndex) {
    registry.addHandler(
        RefService.CREATE,
        (caller, creation) -> branchWriter.createRef(caller, creation, gitIndex));
    registry.addHandler(RefService.IMPORT, branchWriter::importCommits);
  }

  public LandResult land(Caller caller, LandRequest request) {
    if (request instanceof LandRequest.OnBranch) {
      logClient.requireClusterVersion(ClusterVersion.V7, "a land on a branch");
    }
    if (request instanceof LandRequest.OfDraft land && land.squashMessage() != null) {
      logClient.requireClusterVersion(ClusterVersion.V7, "a squash");
    }
    long weight = estimateWeight(request);
    Deadline deadline = Deadline.after(Admission.computeTimeout(weight));
    // An attempt counts from before its start, since the router may abandon it while it runs.
    AtomicInteger unsettledCount = new AtomicInteger();
    try {
      return router.routeRepeatable(
          () -> runAttempt(() -> landAsLeader(caller, request, weight, deadline), unsettledCount),
          leader -> runAttempt(() -> leader.land(caller, request), unsettledCount),
          deadline);
    } catch (PitonException e) {
      // A forwarded attempt that has not started yet sees the negative count, and does not start.
      boolean isSettled = unsettledCount.getAndSet(Integer.MIN_VALUE) == 0;
      return LandRejections.resolveRejection(e, !isSettled);
    }
  }

  /** Returns 0 if this replica cannot read the draft. The leader then weighs it again. */
  private long estimateWeight(LandRequest request) {
    try {
      return weigher.computeWeight(request);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.OVERLOADED) {
        throw e;
      }
      return 0;
    }
  }

  private long confirmWeight(LandRequest request, long estimatedWeight) {
    if (estimatedWeight > 0 || !(request.withoutBranch() instanceof LandRequest.OfDraft)) {
      return estimatedWeight;
    }
    logClient.awaitReadIndex();
    return weigher.computeWeight(request);
  }

  private LandResult landAsLeader(
      Caller caller, LandRequest request, long weight, Deadline deadline) {
    LandResult result =
        leaderLander.land(caller, request, confirmWeight(request, weight), deadline);
    if (request.withoutBranch() instanceof LandRequest.OfDraft
        && result instanceof LandResult.Conflict conflict) {
      // These paths outlast the admission, and were not part of the request.
      conflict.paths().forEach(RequestContext.getCurrent()::addParsedPath);
    }
    return result;
  }

  private static LandResult runAttempt(Supplier<LandResult> attempt, AtomicInteger unsettledCount) {
    if (unsettledCount.incrementAndGet() < 0) {
      throw PitonException.unavailable("the land was abandoned");
    }
    LandResult result;
    try {
      result = attempt.get();
    } catch (PitonException rejection) {
      // An interrupted call may have been sent, whatever it throws.
      if (!Thread.currentThread().isInterrupted()) {
        unsettledCount.decrementAndGet();
      }
      throw rejection;
    }
    if (result instanceof LandResult.Unknown unknown) {
      throw PitonException.unavailable(unknown.reason());
    }
    return result;
  }

  @Override
  public void close() {
    leaderLander.close();
  }
}
