package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.LandRejections;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Policy;
import dev.piton.api.Ref;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.query.read.DraftStack;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lands a request on the leader. Thread-safe.
 *
 * <p>One attempt per idempotency key runs at a time, and holds the key until the sequencer has
 * finished with it. A rejection is reported only from committed state after a read index, with the
 * key unused in that state. It therefore also holds for any earlier attempt that is still on its
 * way.
 */
final class LeaderLander implements AutoCloseable {
  private static final class Attempt {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile long checkedSequence = Long.MAX_VALUE;
    private @Nullable Ref checkedBranch;
    private OptionalLong checkedTerm = OptionalLong.empty();
    private CompletableFuture<?> lastSubmission = CompletableFuture.completedFuture(null);
  }

  private record LargeConflict(Digest key, Digest fingerprint, LandResult result) {}

  private final Storage storage;
  private final MainTable main;
  private final BranchWriter branchWriter;
  private final LogClient logClient;
  private final Admission admission;
  private final ObjectTable objects;
  private final DraftIndex drafts;
  private final ChangeLocks changeLocks;
  private final StoreCounters counters;
  private final LandPreparer preparer;
  private final Uploader uploader;
  private final TreeStager stager;
  private final Map<Digest, Attempt> attempts = new ConcurrentHashMap<>();
  private final Sequencer sequencer;

  /**
   * Caches the conflict of the last large land for its retry, because detection may exceed the
   * caller's timeout in every attempt. A conflict is permanent, and only one large land runs at a
   * time.
   */
  private volatile SoftReference<LargeConflict> lastLargeConflict = new SoftReference<>(null);

  LeaderLander(
      Storage storage,
      LogClient logClient,
      LandPreparer preparer,
      BranchWriter branchWriter,
      Uploader uploader,
      Admission admission,
      ChangeLocks changeLocks,
      StoreCounters counters) {
    this.storage = storage;
    this.main = storage.getMain();
    this.branchWriter = branchWriter;
    this.logClient = logClient;
    this.admission = admission;
    this.objects = storage.getObjects();
    this.drafts = storage.getDrafts();
    this.changeLocks = changeLocks;
    this.counters = counters;
    this.preparer = preparer;
    this.uploader = uploader;
    this.stager = new TreeStager(storage, uploader);
    this.sequencer = new Sequencer(storage, logClient, this::findOldestCheckedSequence);
  }

  LandResult land(Caller caller, LandRequest request, long weight, Deadline deadline) {
    Digest key = RequestDigests.computeKey(caller, request);
    EvictedContent evicted = new EvictedContent(storage, uploader);
    if (evicted.hasEvictedSets() && main.findKeyRecord(key) == null) {
      evicted.uploadForLand(caller, request);
    }
    Attempt attempt = new Attempt();
    for (Attempt earlier = attempts.putIfAbsent(key, attempt);
        earlier != null;
        earlier = attempts.putIfAbsent(key, attempt)) {
      if (!deadline.awaitCompletion(earlier.completion)) {
        return new LandResult.Unknown("an earlier request with the same key is still in progress");
      }
    }
    try {
      // Another leader ignores this one's locks and attempts, so the land is tied to this term.
      attempt.checkedTerm = logClient.getLeaderTerm();
      // The lands that wait for a branch must not hold the permits of all others.
      if (request instanceof LandRequest.OnBranch land) {
        var _ = attempt.completion.thenRun(branchWriter.lockBranch(land.branch(), deadline));
      }
      var _ = attempt.completion.thenRun(admission.admitWrite(weight));
      if (request.withoutBranch() instanceof LandRequest.OfDraft land) {
        lockChanges(land, attempt);
      }
      return runAttempt(caller, request, key, attempt, Admission.isLarge(weight), deadline);
    } finally {
      var _ =
          attempt.lastSubmission.thenRun(() -> {
            attempts.remove(key);
            attempt.completion.complete(null);
          });
    }
  }

  /**
   * Applies every earlier update and land of the changes of {@code requireOpen}, and excludes later
   * ones until {@code attempt} ends. The same holds for amendments, moves and other lands of the
   * land's own changes.
   */
  private void lockChanges(LandRequest.OfDraft land, Attempt attempt) {
    Map<ChangesetId, ChangesetId> landedDrafts =
        logClient
            .readConfirmingAbsence(() -> DraftStack.readStack(objects::readChangeset, land.draft()))
            .drafts()
            .stream()
            .map(draft -> drafts.findRow(draft.id()))
            .filter(Objects::nonNull)
            .collect(
                Collectors.toMap(DraftIndex.Row::change, DraftIndex.Row::id, (_, upper) -> upper));
    Runnable release =
        changeLocks.acquireLandLock(
            logClient.readConfirmingAbsence(() -> drafts.readChanges(land.requireOpen())),
            landedDrafts,
            land.squashMessage() != null,
            Deadline.after(LogClient.LEADER_TIMEOUT));
    var _ = attempt.completion.thenRun(release);
    if (!land.requireOpen().isEmpty()) {
      logClient.awaitReadIndex();
    }
  }

  private LandResult runAttempt(
      Caller caller,
      LandRequest request,
      Digest key,
      Attempt attempt,
      boolean isLarge,
      Deadline deadline) {
    Digest fingerprint = RequestDigests.computeFingerprint(request);
    // A rejection of stale state is evaluated twice, which would cost more than this read index.
    if (isLarge) {
      logClient.awaitReadIndex(deadline);
    }
    boolean isStateCurrent = isLarge;
    do {
      long collectionCount = logClient.getCollectionCount();
      LandPreparer.Verdict verdict = null;
      PreparedLand land = null;
      try {
        verdict = evaluateRequest(caller, request, key, fingerprint, attempt);
        if (verdict instanceof LandPreparer.Accepted(PreparedLand accepted)) {
          // Staging can fail on stale state too: the checked tip may precede the land's base.
          land = attempt.checkedBranch != null ? accepted : stageIfLarge(accepted, key, attempt);
        }
      } catch (PitonException e) {
        if (isStateCurrent || e.getCode().isTransient()) {
          checkTerm(attempt);
          throw LandRejections.markIfSettled(e);
        }
      }
      if (!(verdict instanceof LandPreparer.Settled(LandResult.Landed _))) {
        checkTerm(attempt);
      }
      if (land != null) {
        Policy policy = logClient.getFence().getWritePolicy();
        logClient.getFence().checkWriter(caller, policy);
        land.checkNotRedacted(policy.redactions(), objects);
        QueuedLand queued =
            new QueuedLand(
                key,
                fingerprint,
                collectionCount,
                attempt.checkedTerm,
                policy,
                caller,
                land,
                new CompletableFuture<>());
        if (attempt.checkedBranch == null) {
          sequencer.submitLand(queued);
        } else {
          branchWriter.submitLand(queued, attempt.checkedBranch);
        }
        attempt.lastSubmission = queued.outcome();
        LandResult result = awaitOutcome(queued, deadline);
        if (result != null) {
          return result;
        }
      } else if (verdict instanceof LandPreparer.Settled(LandResult result)
          && (isStateCurrent || result instanceof LandResult.Landed)) {
        if (result instanceof LandResult.Conflict) {
          counters.conflicts.increment();
          if (isLarge && !(request instanceof LandRequest.OfImport)) {
            lastLargeConflict = new SoftReference<>(new LargeConflict(key, fingerprint, result));
          }
        }
        return result;
      }
      if (!isStateCurrent) {
        logClient.awaitReadIndex(deadline);
        isStateCurrent = true;
      }
    } while (!deadline.isExpired());
    throw PitonException.unavailable("the land was not sequenced in time");
  }

  /** After a change of leader, the key may have landed between the reads of one evaluation. */
  private void checkTerm(Attempt attempt) {
    if (attempt.checkedTerm.isEmpty() || !attempt.checkedTerm.equals(logClient.getLeaderTerm())) {
      throw PitonException.unavailable("the leader changed before the land");
    }
  }

  private LandPreparer.Verdict evaluateRequest(
      Caller caller, LandRequest request, Digest key, Digest fingerprint, Attempt attempt) {
    // The tip is read before the key, so a key that is absent below was unused through this tip.
    Tip tip = logClient.getTip();
    attempt.checkedSequence = tip.sequence();
    attempt.checkedBranch =
        request instanceof LandRequest.OnBranch land
            ? storage.getRefs().readBranch(land.branch())
            : null;
    MainTable.KeyRecord landed = main.findKeyRecord(key);
    if (landed == null) {
      LargeConflict conflict = lastLargeConflict.get();
      return conflict != null
              && conflict.key().equals(key)
              && conflict.fingerprint().equals(fingerprint)
          ? new LandPreparer.Settled(conflict.result())
          : preparer.prepareLand(
              caller, request, new LandTarget(storage, tip, attempt.checkedBranch));
    }
    if (!landed.fingerprint().equals(fingerprint)) {
      throw PitonException.invalidRequest(
          "idempotency_key="
              + PitonException.quoteValue(request.idempotencyKey())
              + " was used for another change");
    }
    return new LandPreparer.Settled(main.readReplay(landed));
  }

  /** Returns null if the land must be checked again. */
  private @Nullable PreparedLand stageIfLarge(PreparedLand land, Digest key, Attempt attempt) {
    if (!land.isLarge()) {
      if (!land.requiresCheckedTip()) {
        uploader.yieldToLands();
      }
      return land;
    }
    return stager.stageTrees(
        land,
        checkedTip -> {
          attempt.checkedSequence = checkedTip.sequence();
          Tip tip = logClient.getTip();
          return main.findKeyRecord(key) == null ? tip : null;
        });
  }

  /** Returns null if the land must be checked again. */
  private static @Nullable LandResult awaitOutcome(QueuedLand queued, Deadline deadline) {
    try {
      if (!deadline.awaitCompletion(queued.outcome())) {
        return new LandResult.Unknown("a quorum of stores did not confirm the land in time");
      }
    } catch (PitonException interruption) {
      return new LandResult.Unknown("the request was interrupted");
    }
    return switch (queued.outcome().join()) {
      case QueuedLand.Landed landed -> landed.result();
      case QueuedLand.Recheck _ -> null;
      case QueuedLand.Rejected(RuntimeException error) -> throw error;
      case QueuedLand.Unknown _ -> new LandResult.Unknown("the leader changed during the land");
    };
  }

  private long findOldestCheckedSequence() {
    long appliedSequence = logClient.getTip().sequence();
    return attempts.values().stream()
        .mapToLong(attempt -> attempt.checkedSequence)
        .reduce(appliedSequence, Math::min);
  }

  @Override
  public void close() {
    sequencer.close();
  }
}
