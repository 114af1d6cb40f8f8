package dev.piton.server.store;

import dev.piton.client.HttpTransport;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import dev.piton.security.TlsContexts;
import dev.piton.server.endpoint.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restore or a first start out of an epoch that may already have a history. The record is
 * beside the node's keys, because an operator removes the data directory before each restore.
 */
final class UsedEpochs {
  private static final Logger LOG = LoggerFactory.getLogger(UsedEpochs.class);
  private static final String FILE_NAME = "restored-epochs";

  private UsedEpochs() {}

  /** {@code marker} keeps the store from starting without data. */
  static void checkRecord(NodeConfig config, Path marker) throws IOException {
    String joinStep = "delete " + marker + " and start this store";
    if (readRecord(config).contains(config.epoch())) {
      throw createRejection(config, "has been restored on this machine before", joinStep);
    }
    if (hasStarted(config)) {
      throw createRejection(config, "has already run on this machine", joinStep);
    }
  }

  /**
   * A replaced machine has no record. Deletes {@code marker} if a peer has run the epoch, since the
   * store then gets its data from the others.
   */
  static void checkPeers(NodeConfig config, Path marker) throws IOException {
    try (HttpTransport transport = new HttpTransport(TlsContexts.createNodeContext(config.keys()));
        StorePeers peers = new StorePeers(config, transport)) {
      for (NodeStatus status : peers.readStatuses(peers.getNames())) {
        if (status.raft() != null
            && (status.raft().leaderId() != null || status.raft().term() > 1)) {
          FileOperations.deleteRecursively(marker);
          throw createRejection(
              config, "has already run on store=" + status.name(), "start this store without data");
        }
      }
    }
  }

  static void recordEpoch(NodeConfig config) throws IOException {
    AtomicFiles.writeText(
        getRecordFile(config), readRecord(config) + config.epoch() + "\n", AtomicFiles.PUBLIC);
    // The store's first start may already lack its volume.
    writeStartMarker(config);
  }

  static boolean hasStarted(NodeConfig config) {
    return Files.exists(getStartMarker(config));
  }

  /** A read-only node directory must not stop the store. */
  static void recordStart(NodeConfig config) {
    try {
      if (!hasStarted(config)) {
        writeStartMarker(config);
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot write file={}, which keeps a restore out of this epoch: {}",
          getStartMarker(config),
          e.toString());
    }
  }

  private static void writeStartMarker(NodeConfig config) throws IOException {
    FileOperations.createDirectory(config.keys().getStartedEpochsDirectory());
    AtomicFiles.writeText(getStartMarker(config), "", AtomicFiles.PUBLIC);
  }

  private static Path getStartMarker(NodeConfig config) {
    return config.keys().getStartedEpochsDirectory().resolve(config.epoch());
  }

  private static String readRecord(NodeConfig config) throws IOException {
    Path file = getRecordFile(config);
    return Files.exists(file) ? Files.readString(file) : "";
  }

  private static ConfigException createRejection(
      NodeConfig config, String reason, String joinStep) {
    return new ConfigException(
        config.dataDirectory(),
        ("epoch=%s %s. To join that cluster, %s. To restore the backup,"
                + " run `piton deploy` with a new directory, and copy every node's directory")
            .formatted(config.epoch(), reason, joinStep));
  }

  private static Path getRecordFile(NodeConfig config) {
    return config.keys().keyStore().resolveSibling(FILE_NAME);
  }
}
