package dev.piton.server.store;

import dev.piton.client.HttpTransport;
import dev.piton.config.BucketConfig;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.SystemError;
import dev.piton.consensus.jraft.Replica;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.recovery.PeerSurvey;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.ReplicaFiles;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares the restart of a store that stopped because of damaged state or a full disk. */
public final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int PROBES_PER_WARNING = 30;

  /** A start writes RocksDB's native library, and then the entries that the store has missed. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  private StoreRecovery() {}

  /** Waits until the disk has its reserve again if it caused {@code failure}, or rethrows that. */
  public static void awaitFreeSpace(
      NodeConfig config, Path stateDirectory, HttpTransport transport, IOException failure)
      throws IOException, InterruptedException {
    if (!isDiskFull(stateDirectory, failure)) {
      throw failure;
    }
    long requiredBytes = Math.max(config.getDiskReserveBytes(), MIN_FREE_BYTES);
    try (StorePeers peers = new StorePeers(config, transport);
        SpaceRecovery space = new SpaceRecovery(stateDirectory, requiredBytes, peers)) {
      int probeCount = 0;
      do {
        if (probeCount++ % PROBES_PER_WARNING == 0) {
          LOG.error(
              "the disk of directory={} is full; waiting for free_bytes={}: {}",
              stateDirectory,
              requiredBytes,
              failure.getMessage());
        }
        space.deleteDamagedCopies();
        Thread.sleep(PROBE_INTERVAL);
      } while (Files.getFileStore(stateDirectory).getUsableSpace() < requiredBytes);
    }
  }

  /** The free space may have grown since the failure, and not every failure names its cause. */
  private static boolean isDiskFull(Path stateDirectory, IOException failure) throws IOException {
    return SystemError.ENOSPC.isCauseOf(failure)
        || Files.getFileStore(stateDirectory).getUsableSpace() < 1 << 20;
  }

  /** Restores or resets the damaged small files of the closed log, if its entries are intact. */
  public static void repairLogFiles(NodeConfig config, Path stateDirectory) {
    try {
      Replica.salvageLog(StoreSettings.createLogOptions(config, stateDirectory));
    } catch (IOException e) {
      LOG.warn("cannot repair the log's files in directory={}: {}", stateDirectory, e.toString());
    }
  }

  /**
   * Moves damaged state aside, so that the store starts empty and copies its peers. First waits for
   * the {@link DiscardRule}, as a {@link Witness} if its log is intact. If only witnesses can
   * replace a damaged log, the database stays. If every database is damaged, a witness rebuilds its
   * own from its repaired snapshot and its log.
   *
   * @param configSource returns the configuration with the current peers
   */
  public static void discardState(
      Supplier<NodeConfig> configSource,
      Path stateDirectory,
      HttpTransport transport,
      CorruptLogException damage)
      throws IOException, InterruptedException {
    BucketConfig bucket = configSource.get().bucket();
    try (StorePeers peers = new StorePeers(configSource.get(), transport);
        Witness witness =
            new Witness(stateDirectory, bucket == null ? null : new ConfiguredBucket(bucket))) {
      int waitSeconds = 0;
      for (int probeCount = 0; ; probeCount++) {
        NodeConfig config = configSource.get();
        peers.updatePeers(config);
        if (peers.getNames().isEmpty()) {
          throw new IOException(
              "directory="
                  + stateDirectory
                  + " is damaged and no other stores can replace it; restore a backup: "
                  + damage.getMessage(),
              damage);
        }
        ReplicatedLogOptions options = StoreSettings.createLogOptions(config, stateDirectory);
        List<NodeStatus> statuses = peers.readStatuses(peers.getNames());
        if (DiscardRule.allowsLogDiscard(statuses, Set.of())) {
          break;
        }
        if (probeCount % PROBES_PER_WARNING == 0) {
          LOG.error(
              "directory={} is damaged; waiting until half of the voters run with complete state: {}",
              stateDirectory,
              damage.getMessage());
        }
        witness.keepRunning(options);
        Map<String, PeerState> peerStates = PeerSurvey.probePeers(options);
        Set<String> witnessNames = findWitnesses(peerStates).keySet();
        boolean hasOnlyCopy =
            !witness.hasIntactLog(options) && witness.isAheadOf(peerStates.values());
        if (hasOnlyCopy && probeCount % PROBES_PER_WARNING == 0) {
          LOG.error(
              "directory={} cannot run its log, whose last entries no peer has. To continue without them, stop this store and move that directory away",
              stateDirectory);
        }
        // The peers' gates await a store without a log, so it cannot wait for a leader.
        if (witness.isLogDamaged()
            && !hasOnlyCopy
            && DiscardRule.allowsDiscard(statuses, witnessNames)
            && hasOnlyCurrentDatabase(stateDirectory, statuses, peerStates)) {
          moveLogAside(stateDirectory, damage);
          return;
        }
        if (witness.hasIntactLog(options)
            ? DiscardRule.allowsWitnessDiscard(config.name(), statuses, witnessNames)
            : !hasOnlyCopy && DiscardRule.allowsDiscard(statuses, witnessNames)) {
          break;
        }
        if (witness.isLogDamaged()
            && !hasOnlyCopy
            && statuses.stream().noneMatch(DiscardRule::hasCompleteState)
            && DiscardRule.allowsLogReplacement(
                findWitnesses(peerStates), readAppliedIndex(stateDirectory))) {
          moveLogAside(stateDirectory, damage);
          return;
        }
        OptionalInt delay =
            DiscardRule.findRepairDelay(config.name(), statuses, findWitnesses(peerStates));
        waitSeconds = delay.isPresent() ? waitSeconds + 1 : 0;
        if (waitSeconds > delay.orElse(Integer.MAX_VALUE) && witness.hasIntactLog(options)) {
          if (witness.prepareReplay(options)) {
            moveDatabaseAside(stateDirectory, damage);
            return;
          }
          waitSeconds = 0;
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    }
    Path target = moveStateAside(stateDirectory);
    LOG.error(
        "moved damaged state to directory={}; recovering from the other stores", target, damage);
  }

  /**
   * Moves aside state whose epoch is unknown, and removes {@code stateDirectory}. Its log may be of
   * another cluster, so it never runs, and the rule is that for a log that cannot run.
   */
  public static void discardUnmarkedState(
      Supplier<NodeConfig> configSource, Path stateDirectory, HttpTransport transport)
      throws IOException, InterruptedException {
    try (StorePeers peers = new StorePeers(configSource.get(), transport)) {
      for (int probeCount = 0;
          !allowsUnmarkedDiscard(
              stateDirectory,
              peers,
              StoreSettings.createLogOptions(configSource.get(), stateDirectory));
          probeCount++) {
        if (probeCount % PROBES_PER_WARNING == 0) {
          LOG.error(
              "the format.toml of directory={} is damaged; waiting until half of the voters run with complete state, and are ready or have its last log entry."
                  + " If the data is this cluster's, copy that file from another store and restart",
              stateDirectory.getParent());
        }
        Thread.sleep(PROBE_INTERVAL);
        peers.updatePeers(configSource.get());
      }
    }
    Path target = moveStateAside(stateDirectory);
    FileOperations.deleteRecursively(stateDirectory);
    LOG.error(
        "moved state without a format.toml to directory={}; recovering from the other stores",
        target);
  }

  /** After a restart of every store, no peer becomes ready before this one responds to its gate. */
  private static boolean allowsUnmarkedDiscard(
      Path stateDirectory, StorePeers peers, ReplicatedLogOptions options)
      throws IOException, InterruptedException {
    List<NodeStatus> statuses = peers.readStatuses(peers.getNames());
    if (DiscardRule.allowsLogDiscard(statuses, Set.of())) {
      return true;
    }
    Map<String, PeerState> peerStates = PeerSurvey.probePeers(options);
    if (!DiscardRule.allowsDiscard(statuses, findWitnesses(peerStates).keySet())
        || hasOnlyCurrentDatabase(stateDirectory, statuses, peerStates)) {
      return false;
    }
    LogPosition position;
    try {
      position = Replica.salvageLog(options);
    } catch (IOException e) {
      LOG.debug("the unmarked log is unreadable or of another store", e);
      return false;
    }
    return peerStates.values().stream().anyMatch(peer -> peer.lastPosition().isAtLeast(position));
  }

  private static Map<String, PeerState> findWitnesses(Map<String, PeerState> peerStates) {
    Map<String, PeerState> states = new HashMap<>(peerStates);
    states.values().removeIf(state -> !state.passive() || state.sample().index() > 0);
    return states;
  }

  private static boolean hasOnlyCurrentDatabase(
      Path stateDirectory, List<NodeStatus> statuses, Map<String, PeerState> peerStates) {
    return readAppliedIndex(stateDirectory).stream()
        .anyMatch(index ->
            DiscardRule.isOnlyOnWitnesses(index, statuses, findWitnesses(peerStates).values()));
  }

  /** Returns nothing if the database cannot be opened. */
  private static OptionalLong readAppliedIndex(Path stateDirectory) {
    try {
      return OptionalLong.of(
          DatabaseMerge.readState(
                  StorageVerifier.getCheckpointDirectory(
                      StoreSettings.getDatabaseDirectory(stateDirectory)))
              .appliedIndex());
    } catch (IOException | PitonException e) {
      return OptionalLong.empty();
    }
  }

  /** The store then has a new log, and a database that is ahead of it. */
  private static void moveLogAside(Path stateDirectory, CorruptLogException damage)
      throws IOException {
    Path copy = allocateNumberedPath(getDamagedDirectory(stateDirectory));
    FileOperations.createDirectory(copy);
    Path source = StoreSettings.getLogDirectory(stateDirectory);
    Path target = StoreSettings.getLogDirectory(copy);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncParent(target);
    FileOperations.syncParent(source);
    new ReplicaFiles(target).moveSnapshotsIfReadable(source);
    LOG.error(
        "moved the damaged log to directory={}; keeping the database, since no peer has a current one",
        target,
        damage);
  }

  /** The store then loads its own snapshot, and applies its log. */
  private static void moveDatabaseAside(Path stateDirectory, CorruptLogException damage)
      throws IOException {
    Path source =
        StorageVerifier.getCheckpointDirectory(StoreSettings.getDatabaseDirectory(stateDirectory));
    Path copy = allocateNumberedPath(getDamagedDirectory(stateDirectory));
    FileOperations.createDirectory(copy);
    FileOperations.createDirectory(StoreSettings.getDatabaseDirectory(copy));
    Path target = StorageVerifier.getCheckpointDirectory(StoreSettings.getDatabaseDirectory(copy));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncParent(target);
    FileOperations.syncParent(source);
    LOG.error(
        "moved the damaged database to directory={}; rebuilding it from the snapshot and the log, since no peer has an intact one",
        target,
        damage);
  }

  /** Keeps earlier copies, since this state may be only part of a download. */
  private static Path moveStateAside(Path stateDirectory) throws IOException {
    Path target = allocateNumberedPath(getDamagedDirectory(stateDirectory));
    // One rename, so that a crash cannot leave a log without its database or the reverse.
    Files.move(stateDirectory, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncParent(target);
    FileOperations.createDirectory(stateDirectory);
    return target;
  }

  /** Creates {@code parent}, and returns its first absent child of 1, 2 and so on. */
  static Path allocateNumberedPath(Path parent) throws IOException {
    FileOperations.createDirectory(parent);
    int number = 1;
    while (Files.exists(parent.resolve(Integer.toString(number)))) {
      number++;
    }
    return parent.resolve(Integer.toString(number));
  }

  static Path getDamagedDirectory(Path stateDirectory) {
    return stateDirectory.resolveSibling("damaged");
  }
}
