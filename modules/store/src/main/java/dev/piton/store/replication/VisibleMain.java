package dev.piton.store.replication;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Horizon;
import dev.piton.api.MainRequest;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.VisibilityPolicy;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.api.visibility.PolicyTerminator;
import dev.piton.model.PitonException;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Main as this store shows it. Every response that names a changeset of main, or depends on one,
 * passes through here. Without local reads that is the applied state, and nothing waits. With them,
 * only the leader knows when a batch is visible, so a follower asks it. Thread-safe.
 */
public final class VisibleMain implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VisibleMain.class);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);

  private static final Duration SCHEDULE_RETRY_INTERVAL = Duration.ofMillis(5);

  private final MainTable main;
  private final Visibility visibility;
  private final PolicyTerminator terminator;
  private final LogClient logClient;
  private final LeaderRouter router;
  private final long startSequence;
  private final List<Thread> threads;
  private volatile boolean hasRecovered;

  public VisibleMain(
      Storage storage, StoreStateMachine machine, LogClient logClient, LeaderRouter router) {
    main = storage.getMain();
    visibility = machine.getVisibility();
    terminator = visibility.getTerminator();
    this.logClient = logClient;
    this.router = router;
    startSequence = logClient.getTip().sequence();
    threads =
        List.of(
            startLoop("piton-visibility-policy", this::replicatePolicy),
            startLoop("piton-visible-tip", this::confirmAppliedTip));
  }

  /** Reads main linearizably. Everything that was committed before the call is applied here. */
  public TipBundle readMain(@Nullable Horizon horizon) {
    try {
      if (!visibility.isScheduled() || !logClient.isLeader()) {
        logClient.awaitReadIndex();
        if (!visibility.isScheduled()) {
          return TipBundle.of(getTip());
        }
      }
      return router.routeRepeatable(
          this::readAsLeader,
          leader -> leader.readMain(MainRequest.TIP_ONLY.withHorizon(horizon)),
          Deadline.after(LogClient.LEADER_TIMEOUT));
    } catch (PitonException e) {
      Tip known = getTip();
      throw new MainUnavailableException(
          requireNonNull(e.getMessage()),
          known.sequence() < startSequence || !hasRecovered() ? null : known.changeset(),
          e);
    }
  }

  private TipBundle readAsLeader() {
    logClient.awaitReadIndex();
    if (!visibility.isScheduled()) {
      return TipBundle.of(getTip());
    }
    throw PitonException.unavailable("the leader is waiting for earlier local reads to expire");
  }

  /**
   * Throws UNAVAILABLE until the replica has recovered once. Before that its order of main may be
   * of another history, as after a restore from another backup.
   */
  public void checkRecovered() {
    if (!hasRecovered()) {
      throw PitonException.unavailable("the store is recovering");
    }
  }

  private boolean hasRecovered() {
    if (!hasRecovered && logClient.isParticipating()) {
      hasRecovered = true;
    }
    return hasRecovered;
  }

  /** Returns the newest tip that this store may show. It may be stale. */
  public Tip getTip() {
    return visibility.getVisibleTips().getTip();
  }

  /** As {@link #getTip}, but no older than the state with which the store started. */
  public Tip readRecentTip() {
    awaitVisible(startSequence);
    return getTip();
  }

  public Tip awaitTip(long afterSequence, Deadline deadline) {
    return visibility.getVisibleTips().awaitTip(afterSequence, deadline);
  }

  /** Returns once the applied {@code sequence} may be shown. */
  public void awaitVisible(long sequence) {
    if (getTip().sequence() < sequence
        && awaitTip(sequence - 1, Deadline.after(LogClient.LEADER_TIMEOUT)).sequence() < sequence) {
      throw PitonException.unavailable("no leader confirmed the requested state of main");
    }
  }

  /** Returns once whatever the caller has read from the database may be shown. */
  public void awaitStoredStateVisible() {
    awaitVisible(main.readTip().sequence());
  }

  /** Runs a write on the leader. A final rejection may reveal a batch, and so waits for it. */
  public <T> T holdRejection(Supplier<T> write) {
    try {
      return write.get();
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        awaitStoredStateAcknowledgeable();
      }
      throw e;
    }
  }

  /**
   * On the leader, returns once a response to a write may depend on what the database holds. Throws
   * UNAVAILABLE if the leadership ends first.
   */
  public void awaitStoredStateAcknowledgeable() {
    Deadline deadline = Deadline.after(LogClient.LEADER_TIMEOUT);
    while (visibility.isScheduled()) {
      if (!logClient.isLeader() || deadline.isExpired()) {
        throw PitonException.unavailable("the leader changed before the write became visible");
      }
      Deadline.after(SCHEDULE_RETRY_INTERVAL).sleepUntilExpired();
    }
  }

  public VisibilityPolicy getAppliedPolicy() {
    return terminator.getAppliedPolicy().policy();
  }

  private void replicatePolicy() {
    // Read first: in a later term, another leader's schedule may not have expired yet.
    OptionalLong term = logClient.getLeaderTerm();
    PolicyRecord proposal = terminator.findProposal();
    if (proposal == null || !logClient.listOutdatedVoters().isEmpty()) {
      Deadline.after(visibility.isScheduled() ? LogClient.RETRY_INTERVAL : IDLE_INTERVAL)
          .sleepUntilExpired();
      return;
    }
    LogClient.awaitApplied(
        logClient.proposeEntry(term, new StoreCommand.SetVisibility(proposal), null),
        LogClient.COMMIT_TIMEOUT);
    LOG.info("local reads are off");
  }

  /** A read with no horizon returns only once everything committed before it is visible. */
  private void confirmAppliedTip() {
    if (!visibility.isScheduled()) {
      Deadline.after(IDLE_INTERVAL).sleepUntilExpired();
      return;
    }
    long visibleSequence = getTip().sequence();
    Tip applied =
        visibility.getAppliedTips().awaitTip(visibleSequence, Deadline.after(IDLE_INTERVAL));
    if (applied.sequence() > visibleSequence) {
      Tip confirmed = readMain(null).tip();
      Tip current = logClient.getTip();
      visibility.publishVisibleTip(
          confirmed.sequence() <= current.sequence() ? confirmed : current);
    }
  }

  private static Thread startLoop(String name, Runnable step) {
    return Thread.ofVirtual()
        .name(name)
        .start(() -> {
          while (!Thread.currentThread().isInterrupted()) {
            try {
              step.run();
            } catch (PitonException _) {
              // There is no leader, which requests and the status report.
              LockSupport.parkNanos(LogClient.RETRY_INTERVAL.toNanos());
            }
          }
        });
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
