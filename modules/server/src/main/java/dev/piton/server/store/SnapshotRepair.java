package dev.piton.server.store;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.jraft.Replica;
import dev.piton.consensus.recovery.PeerSurvey;
import dev.piton.consensus.storage.ReplicaFiles;
import dev.piton.io.FileOperations;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.PackDownloads;
import dev.piton.store.replication.SnapshotRebuild;
import dev.piton.store.storage.CheckpointFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the snapshot of a {@link Witness} intact again. It restores damaged objects in place, and
 * rebuilds the snapshot if that is not enough. After a crash at any step, a new repair completes
 * it.
 */
record SnapshotRepair(
    ReplicatedLogOptions options,
    Path databaseFiles,
    Path workDirectory,
    BucketOptions.@Nullable Opener bucket) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRepair.class);

  /** Closes the stopped {@code log} last, since it serves the repairs of other witnesses. */
  void repairSnapshot(Replica log, long commitIndex) throws IOException {
    Path snapshot =
        new ReplicaFiles(options.dataDirectory())
            .findSnapshot()
            .orElseThrow(() -> new IOException("it has none"));
    long lastDataIndex = ReplicaFiles.readLastDataIndex(snapshot);
    FileOperations.createDirectory(snapshot);
    try {
      if (bucket != null) { // Only it has the blobs of an evicted range, so none can be rebuilt.
        PackDownloads.repairFiles(bucket, snapshot, workDirectory);
        PackDownloads.repairFiles(bucket, databaseFiles, workDirectory);
      }
      if (repairFiles(snapshot, lastDataIndex)) {
        log.close();
      } else {
        Path files =
            new SnapshotRebuild(
                    log.getLogReader(), commitIndex, this::readPeerRecords, workDirectory)
                .rebuildSnapshot(List.of(databaseFiles, snapshot), lastDataIndex);
        log.close();
        Files.move(snapshot, workDirectory.resolve("replaced"), StandardCopyOption.ATOMIC_MOVE);
        Files.move(files, snapshot, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncParent(snapshot);
        LOG.warn("rebuilt the damaged snapshot in directory={}", snapshot);
      }
      ReplicaFiles.renewChecksums(snapshot);
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
  }

  /** Returns whether the snapshot is intact afterwards. */
  private boolean repairFiles(Path snapshot, long lastDataIndex) throws IOException {
    boolean isIntact = true;
    for (Path file : FileOperations.listDirectory(snapshot)) {
      String name = file.getFileName().toString();
      try {
        if (name.endsWith(".blob")) {
          CheckpointFiles.restoreBlobHeader(file);
          isIntact &= CheckpointFiles.repairBlobFile(file, this::readPeerObject);
        } else {
          CheckpointFiles.verifyFile(name, file);
        }
      } catch (CorruptLogException e) {
        isIntact = false;
      }
    }
    try {
      CheckpointFiles.verifyDirectory(snapshot, lastDataIndex);
      return isIntact;
    } catch (CorruptLogException e) {
      return false;
    }
  }

  private List<byte[]> readPeerObject(byte[] key) throws IOException {
    List<byte[]> values = readPeerRecords(key);
    LOG.warn(
        "the snapshot's record with key={} is damaged; other stores have copy_count={}",
        HexFormat.of().formatHex(key),
        values.size());
    return values;
  }

  private List<byte[]> readPeerRecords(byte[] key) throws IOException {
    try {
      return PeerSurvey.readRecords(options, key);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the store is stopping", e);
    }
  }
}
