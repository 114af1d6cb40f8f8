package dev.piton.consensus.storage;

import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.SnapshotVerifier;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest snapshot, and older ones while they are referenced.
 *
 * <p>Thread-safe. SOFAJRaft runs at most one save or download at a time, so they share the staging
 * directory.
 */
public final class SnapshotStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
  private static final Duration MAX_DOWNLOAD_GAP = Duration.ofMinutes(1);

  final Path downloadDirectory;
  private final Path directory;
  private final Path stagingDirectory;
  private final Map<Long, StoredSnapshot> snapshots = new HashMap<>();

  /** Unlinking large files is slow, and SOFAJRaft releases snapshots under its locks. */
  private final ExecutorService deletionExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("raft-snapshot-deletion").factory());

  /**
   * The snapshot that was last downloaded, and thereby verified; -1 once an entry has followed it.
   */
  private volatile long downloadedIndex = -1;

  private volatile long lastLoadNanos;
  volatile long oversizedBytes;
  volatile @Nullable String downloadError;
  private volatile SnapshotVerifier verifier = new SnapshotVerifier() {};
  private volatile @Nullable StoredSnapshot latest;

  SnapshotStore(Path directory) throws IOException {
    this.directory = directory;
    stagingDirectory = directory.resolve("staging");
    downloadDirectory = directory.resolve("download");
    FileOperations.createDirectory(directory);
    List<Path> existing = IndexedFiles.listIndexedFiles(directory);
    if (!existing.isEmpty()) {
      byte[] manifest =
          ChecksummedFile.read(existing.getLast().resolve(StoredSnapshot.MANIFEST_NAME));
      replaceLatest(
          new StoredSnapshot(existing.getLast(), SnapshotManifest.decode(manifest), false));
      existing.subList(0, existing.size() - 1).forEach(this::scheduleDeletion);
    }
  }

  public void setVerifier(SnapshotVerifier verifier) {
    this.verifier = verifier;
  }

  SnapshotVerifier getVerifier() {
    return verifier;
  }

  void recordDownload(long index) {
    recordLoad();
    downloadedIndex = index;
    downloadError = null;
  }

  public void recordLoad() {
    lastLoadNanos = System.nanoTime();
  }

  /**
   * Returns the snapshot's size if the last download did not fit the disk and no entry was
   * delivered since, or else 0.
   */
  public long getOversizedBytes() {
    return oversizedBytes;
  }

  /** Returns why this replica refused the last download, unless an entry was delivered since. */
  public @Nullable String getDownloadError() {
    return downloadError;
  }

  public void recordDeliveredEntry() {
    oversizedBytes = 0;
    downloadError = null;
    downloadedIndex = -1;
  }

  /**
   * Returns whether a download that starts now continues the one that verified {@code snapshot}.
   */
  boolean continuesDownload(StoredSnapshot snapshot) {
    return snapshot.getPosition().index() == downloadedIndex
        && System.nanoTime() - lastLoadNanos < MAX_DOWNLOAD_GAP.toNanos();
  }

  /** Returns the latest snapshot without a reference, so its files may disappear. */
  public @Nullable StoredSnapshot peekLatest() {
    return latest;
  }

  /** Returns the latest snapshot, which the caller must release. */
  public synchronized @Nullable StoredSnapshot acquireLatest() {
    return latest == null ? null : acquireSnapshot(latest.getPosition().index());
  }

  synchronized @Nullable StoredSnapshot acquireSnapshot(long index) {
    StoredSnapshot snapshot = snapshots.get(index);
    if (snapshot != null) {
      snapshot.referenceCount++;
    }
    return snapshot;
  }

  public synchronized void releaseSnapshot(@Nullable StoredSnapshot snapshot) {
    if (snapshot != null && --snapshot.referenceCount == 0) {
      snapshots.remove(snapshot.getPosition().index());
      scheduleDeletion(snapshot.directory);
    }
  }

  private void scheduleDeletion(Path path) {
    if (deletionExecutor.isShutdown()) {
      return; // The next start deletes it.
    }
    deletionExecutor.execute(() -> {
      try {
        FileOperations.deleteRecursively(path);
      } catch (IOException e) {
        LOG.warn("cannot delete snapshot directory={}: {}", path, e.toString());
      }
    });
  }

  /** Saves the state of {@code machine} as the snapshot of {@code position}, unless one exists. */
  public void saveSnapshot(
      ReplicatedStateMachine machine,
      LogPosition position,
      long lastDataIndex,
      RaftConfiguration membership)
      throws IOException {
    StoredSnapshot previous = latest;
    if (previous != null && previous.getPosition().index() >= position.index()) {
      return;
    }
    Path filesDirectory = resetStaging();
    machine.saveSnapshot(filesDirectory);
    Map<Path, SnapshotFile> previousFiles = new HashMap<>();
    if (previous != null) {
      for (SnapshotFile file : previous.manifest.files()) {
        // A hard link to a file of the previous snapshot keeps its checksum, so the cost of a
        // snapshot follows the new bytes rather than the size of the state.
        Path path = filesDirectory.resolve(file.name());
        if (Files.exists(path)
            && Files.exists(previous.resolveFile(file))
            && Files.isSameFile(path, previous.resolveFile(file))) {
          previousFiles.put(path, file);
        }
      }
    }
    List<SnapshotFile> files = new ArrayList<>();
    for (Path path : FileOperations.listDirectory(filesDirectory)) {
      SnapshotFile known = previousFiles.get(path);
      files.add(known != null ? known : SnapshotFile.describeFile(path));
    }
    publishStaging(new SnapshotManifest(position, lastDataIndex, membership, files));
  }

  /** Empties the staging directory, and returns the path for its files, which does not exist. */
  Path resetStaging() throws IOException {
    FileOperations.deleteRecursively(stagingDirectory);
    Files.createDirectory(stagingDirectory);
    return stagingDirectory.resolve(StoredSnapshot.FILES_NAME);
  }

  /** Makes the staged files the latest snapshot, with one rename. */
  void publishStaging(SnapshotManifest manifest) throws IOException {
    FileOperations.syncPath(stagingDirectory.resolve(StoredSnapshot.FILES_NAME));
    StoredSnapshot.writeManifest(stagingDirectory, manifest);
    Path target = directory.resolve(IndexedFiles.formatIndex(manifest.position().index()));
    Files.move(stagingDirectory, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(directory);
    replaceLatest(new StoredSnapshot(target, manifest, true));
    FileOperations.deleteRecursively(downloadDirectory);
  }

  private synchronized void replaceLatest(StoredSnapshot snapshot) {
    snapshots.put(snapshot.getPosition().index(), snapshot);
    releaseSnapshot(latest);
    latest = snapshot;
  }

  @Override
  public void close() {
    synchronized (this) {
      deletionExecutor.shutdown();
    }
    deletionExecutor.close();
  }
}
