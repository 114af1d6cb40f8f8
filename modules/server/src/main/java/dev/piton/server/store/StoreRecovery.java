package dev.piton.server.store;

import dev.piton.client.HttpTransport;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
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
  public static void awaitFreeSpace(NodeConfig config, Path stateDirectory, IOException failure)
      throws IOException, InterruptedException {
    if (!isDiskFull(stateDirectory, failure)) {
      throw failure;
    }
    long requiredBytes = Math.max(config.getDiskReserveBytes(), MIN_FREE_BYTES);
    int probeCount = 0;
    do {
      if (probeCount++ % PROBES_PER_WARNING == 0) {
        LOG.error(
            "the disk of directory={} is full; waiting for free_bytes={}: {}",
            stateDirectory,
            requiredBytes,
            failure.getMessage());
      }
      Thread.sleep(PROBE_INTERVAL);
    } while (Files.getFileStore(stateDirectory).getUsableSpace() < requiredBytes);
  }

  /**
   * Java exposes no error number. The message depends on the locale, and the free space may have
   * grown since the failure, so either counts.
   */
  private static boolean isDiskFull(Path stateDirectory, IOException failure) throws IOException {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(cause -> cause.toString().contains("No space left on device"))
        || Files.getFileStore(stateDirectory).getUsableSpace() < 1 << 20;
  }

  /**
   * Moves damaged state aside, so that the store starts empty and copies its peers. First waits
   * until a majority of the stores run with intact state, so that every committed change survives
   * in one of them. Without the wait, a fault that damaged every store would leave an empty cluster
   * that serves the empty changeset as main.
   */
  public static void discardState(
      NodeConfig config, Path stateDirectory, HttpTransport transport, CorruptLogException damage)
      throws IOException, InterruptedException {
    int majority = config.getRaft().stores().size() / 2 + 1;
    try (StorePeers peers = new StorePeers(config, transport)) {
      if (peers.getNames().size() < majority) {
        throw new IOException(
            "directory="
                + stateDirectory
                + " is damaged and no other stores can replace it; restore a backup: "
                + damage.getMessage(),
            damage);
      }
      for (int probeCount = 0; countRunningPeers(peers) < majority; probeCount++) {
        if (probeCount % PROBES_PER_WARNING == 0) {
          LOG.error(
              "directory={} is damaged; waiting until {} other stores run: {}",
              stateDirectory,
              majority,
              damage.getMessage());
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    }
    // One rename, so that a crash cannot leave a log without its database or the reverse.
    Path damagedDirectory = stateDirectory.resolveSibling("damaged");
    FileOperations.deleteRecursively(damagedDirectory);
    Files.move(stateDirectory, damagedDirectory, StandardCopyOption.ATOMIC_MOVE);
    Files.createDirectory(stateDirectory);
    LOG.error(
        "moved damaged state to directory={}; recovering from the other stores",
        damagedDirectory,
        damage);
  }

  /** A store listens only while its database and its log are open. */
  private static int countRunningPeers(StorePeers peers) {
    return peers.readStatuses(peers.getNames()).size();
  }
}
