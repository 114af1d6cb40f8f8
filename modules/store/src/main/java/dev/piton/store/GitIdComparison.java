package dev.piton.store;

import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.git.GitRecords;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.Codec;
import dev.piton.model.PitonException;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this store's newest Git commit on main, which covers its ancestors, with that of each
 * voter. A store that differs from one, and that no majority confirms, has diverged. Thread-safe.
 */
final class GitIdComparison implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GitIdComparison.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** An anchor changes the ids, so only samples with the same {@code hasAnchor} are comparable. */
  private record Sample(long sequence, boolean hasAnchor, String fingerprint) {}

  /** A difference keeps the lowest sequence at which it was seen. */
  private record Result(long sequence, boolean isEqual) {}

  /** Returns the sample of the requested sequence, or of the last derived one if that is lower. */
  private static final ServiceMethod<Long, Sample> READ_SAMPLE =
      new ServiceMethod<>(
          "git.read-sample",
          ServiceCall.Kind.LOOKUP,
          Codec.VARINT,
          new Codec<>(
              (sample, encoder) ->
                  encoder
                      .writeVarint(sample.sequence())
                      .writeBoolean(sample.hasAnchor())
                      .writeString(sample.fingerprint()),
              decoder ->
                  new Sample(decoder.readVarint(), decoder.readBoolean(), decoder.readString())));

  private final String nodeId;
  private final Storage storage;
  private final GitFollower follower;
  private final ReplicatedLog log;
  private final Function<String, Repository> peers;
  private final Map<String, Result> resultsByPeerId = new ConcurrentHashMap<>();

  /** One call at a time for each peer, so that a paused one delays no other. */
  private final Map<String, Thread> callsByPeerId = new ConcurrentHashMap<>();

  private final Thread thread =
      Thread.ofVirtual()
          .name("piton-git-comparison")
          .unstarted(() -> BackgroundThreads.repeatUntilDone(this::runLoop));
  private volatile boolean isDiverged;

  GitIdComparison(
      String nodeId,
      Storage storage,
      GitFollower follower,
      ReplicatedLog log,
      Function<String, Repository> peers) {
    this.nodeId = nodeId;
    this.storage = storage;
    this.follower = follower;
    this.log = log;
    this.peers = peers;
    thread.start();
  }

  void addHandlers(ServiceRegistry registry) {
    registry.addHandler(READ_SAMPLE, (_, sequence) -> readSample(sequence));
  }

  boolean isDiverged() {
    return isDiverged;
  }

  private Sample readSample(long maxSequence) {
    GitRecords records = storage.getGit().openRecords();
    long sequence = Math.min(maxSequence, records.readMainWatermark());
    String fingerprint = records.findFingerprint(storage.getMain().readChangesetId(sequence));
    return new Sample(sequence, records.hasAnchor(), Objects.requireNonNullElse(fingerprint, ""));
  }

  private void runLoop() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        long sequence = follower.getDerivedSequence();
        List<String> voterIds = log.getStatus().voters().stream().map(Voter::nodeId).toList();
        resultsByPeerId.keySet().retainAll(voterIds);
        updateVerdict(voterIds.size());
        for (String peerId : voterIds) {
          Thread call = callsByPeerId.get(peerId);
          if (sequence > 0
              && !peerId.equals(nodeId)
              && (call == null || !call.isAlive())
              && !new Result(sequence, true).equals(resultsByPeerId.get(peerId))) {
            callsByPeerId.put(
                peerId, Thread.startVirtualThread(() -> comparePeer(peerId, sequence)));
          }
        }
      }
    } catch (InterruptedException _) {
      callsByPeerId.values().forEach(Thread::interrupt);
    }
  }

  private void comparePeer(String peerId, long sequence) {
    try {
      Sample remote = READ_SAMPLE.call(peers.apply(peerId), sequence);
      Sample local = readSample(remote.sequence());
      if (remote.sequence() != local.sequence() || remote.hasAnchor() != local.hasAnchor()) {
        return;
      }
      Result previous = resultsByPeerId.get(peerId);
      if (local.equals(remote)) {
        resultsByPeerId.put(peerId, new Result(local.sequence(), true));
      } else if (previous == null || previous.isEqual()) {
        resultsByPeerId.put(peerId, new Result(local.sequence(), false));
        LOGGER.error(
            "the Git ids of sequence={} differ: this store has {}, and store={} has {}",
            local.sequence(),
            local.fingerprint(),
            peerId,
            remote.fingerprint());
      }
    } catch (PitonException e) {
      LOGGER.debug("cannot compare Git ids with store={}", peerId, e);
    }
  }

  /** An equal id confirms this store only if it is at least as new as the difference. */
  private void updateVerdict(int voterCount) {
    List<Result> results = List.copyOf(resultsByPeerId.values());
    isDiverged =
        results.stream()
            .filter(difference -> !difference.isEqual())
            .anyMatch(difference ->
                1
                        + results.stream()
                            .filter(
                                each -> each.isEqual() && each.sequence() >= difference.sequence())
                            .count()
                    <= voterCount / 2);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
