package dev.piton.store;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.HistoryId;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.Changeset;
import dev.piton.model.Codec;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.ResumeHistoryCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader commit a {@link ResumeHistoryCommand} once this store's recovery gate has seen
 * that committed entries may be lost. Caches may hold what those entries wrote. Thread-safe.
 */
final class HistoryResumption implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryResumption.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Takes the last surviving index, and returns once an entry has covered that loss. */
  private static final ServiceMethod<Long, Boolean> RESUME =
      new ServiceMethod<>("history.resume", ServiceCall.Kind.LONG_POLL, Codec.VARINT, Codec.NONE);

  private final String nodeId;
  private final Storage storage;
  private final ReplicatedLog log;
  private final LogClient logClient;
  private final Function<String, Repository> peers;
  private final Thread thread =
      Thread.ofPlatform().name("piton-resumption").daemon().unstarted(this::reportLoss);

  HistoryResumption(
      String nodeId,
      Storage storage,
      ReplicatedLog log,
      LogClient logClient,
      Function<String, Repository> peers,
      ServiceRegistry registry) {
    this.nodeId = nodeId;
    this.storage = storage;
    this.log = log;
    this.logClient = logClient;
    this.peers = peers;
    registry.addHandler(
        RESUME,
        (caller, survivingIndex) -> {
          checkIsVoter(caller);
          resumeHistory(survivingIndex);
          return true;
        });
    thread.start();
  }

  /** Only a node's certificate gives a caller without a token. */
  private void checkIsVoter(Caller caller) {
    if (!caller.token().isEmpty()
        || log.getStatus().voters().stream()
            .noneMatch(voter -> caller.subject().equals("node:" + voter.nodeId()))) {
      throw new PitonException(ErrorCode.FORBIDDEN, "only a voter may report a loss of entries");
    }
  }

  private void reportLoss() {
    while (!thread.isInterrupted()) {
      try {
        boolean hasRecovered = logClient.isParticipating();
        OptionalLong survivingIndex = log.findIndexBeforeLoss();
        Optional<String> leaderId = log.getLeaderId();
        if (survivingIndex.isEmpty()) {
          if (hasRecovered) {
            return;
          }
        } else if (leaderId.isPresent()) {
          if (leaderId.get().equals(nodeId)) {
            resumeHistory(survivingIndex.getAsLong());
          } else {
            RESUME.call(peers.apply(leaderId.get()), survivingIndex.getAsLong());
          }
          return;
        }
      } catch (RuntimeException e) {
        LOGGER.debug("the loss of entries is not reported yet", e);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private synchronized void resumeHistory(long survivingIndex) {
    logClient.awaitReadIndex();
    HistoryId current = logClient.getHistoryId();
    OptionalLong restoredIndex = storage.getMain().findRestoredIndex();
    // The other stores of a restored cluster may start empty. A restore gives a new id anyway.
    if (current.isNone()
        || survivingIndex <= restoredIndex.orElse(0)
        || storage.getMain().readResumedIndex() > survivingIndex) {
      return;
    }
    logClient.requireClusterVersion(ClusterVersion.V8, "a new history id");
    long timeMillis = logClient.readTime().toInstant().toEpochMilli();
    HistoryId id = HistoryId.create(Math.max(timeMillis, current.restoreTimeMillis() + 1));
    LogClient.awaitApplied(
        logClient.proposeEntry(
            new ResumeHistoryCommand(survivingIndex, findSequenceAt(survivingIndex), id), null),
        LogClient.COMMIT_TIMEOUT);
    LOGGER.warn(
        "a majority of the stores had lost their data, so main continues as history={} after log index={}",
        id,
        survivingIndex);
  }

  /** Lands may have followed {@code index} already. Returns 0 if the log no longer shows them. */
  private long findSequenceAt(long index) {
    long sequence = logClient.getTip().sequence();
    long appliedIndex = storage.getMain().readAppliedIndex();
    for (long afterIndex = index; afterIndex < appliedIndex; ) {
      List<CommittedEntry> entries =
          log.readAppliedEntries(afterIndex, appliedIndex, MAX_READ_BYTES).orElse(null);
      if (entries == null) {
        return 0;
      } else if (entries.isEmpty()) {
        throw PitonException.unavailable("the leader's disk does not have its last entries yet");
      }
      for (CommittedEntry entry : entries) {
        if (StoreCommand.decode(entry.data()) instanceof AdvanceCommand advance
            && !advance.lands().isEmpty()) {
          StoredObject first = advance.lands().getFirst().changesets().getFirst();
          return Math.min(sequence, Changeset.decode(first).getLandedSequence() - 1);
        }
      }
      afterIndex = entries.getLast().index();
    }
    return sequence;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
