package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.Voter;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's data directory: its identity, term, log and snapshots. Thread-safe. */
public final class ReplicaStorage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);
  private static final int FORMAT_VERSION = 2;
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final String INCOMPLETE_MARKER_NAME = "incomplete";

  /** The log is unreadable without the salt in its identity, so that is stored twice. */
  static final String IDENTITY_COPY_NAME = "identity-copy";

  public final TermStorage term;
  public final SegmentedLog log;
  public final SnapshotStore snapshots;
  private final FileChannel lockFile;
  private final Path incompleteMarker;
  private volatile boolean complete;

  /**
   * Locks and verifies the data directory, and creates it if it is missing.
   *
   * @param failureHandler receives later I/O errors, none of which can be retried
   */
  public ReplicaStorage(
      ReplicatedLogOptions options, StoredEntry.Decoder decoder, Consumer<Throwable> failureHandler)
      throws IOException {
    Path directory = options.dataDirectory();
    FileOperations.createDirectory(directory);
    lockFile = lockDirectory(directory);
    incompleteMarker = directory.resolve(INCOMPLETE_MARKER_NAME);
    try {
      long salt = checkIdentity(directory, options.nodeId());
      complete = isComplete(directory);
      term = new TermStorage(directory.resolve("term"), failureHandler);
      snapshots = new SnapshotStore(directory.resolve("snapshots"));
      long segmentBytes = Math.clamp(options.snapshotThresholdBytes() / 4, 1, MAX_SEGMENT_BYTES);
      Path logDirectory = directory.resolve("log");
      if (salt == LogSegment.NO_SALT) {
        // Version 1 decides what its last write left, before any record has a salt.
        new SegmentedLog(logDirectory, segmentBytes, salt, decoder, failureHandler).close();
        salt = writeIdentity(directory, options.nodeId());
      }
      renewCopy(directory.resolve("identity"), IDENTITY_COPY_NAME);
      StoredSnapshot snapshot = snapshots.peekLatest();
      if (snapshot != null) {
        renewManifestCopy(snapshot);
      }
      log = new SegmentedLog(logDirectory, segmentBytes, salt, decoder, failureHandler);
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
    long snapshotIndex = getSnapshotPosition().index();
    long firstIndex = log.getFirstLogIndex();
    if (firstIndex > snapshotIndex + 1) {
      close();
      throw new CorruptLogException(
          "the log in dataDirectory=%s starts at index=%d, after snapshotIndex=%d"
              .formatted(directory, firstIndex, snapshotIndex));
    }
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    FileChannel channel = FileOperations.tryLockFile(directory.resolve("lock"), false);
    if (channel == null) {
      throw new IOException("dataDirectory=" + directory + " is in use by another replica");
    }
    return channel;
  }

  /** A store with a full disk must start to free space. */
  private static void renewManifestCopy(StoredSnapshot snapshot) {
    try {
      renewCopy(
          snapshot.directory.resolve(StoredSnapshot.MANIFEST_NAME),
          StoredSnapshot.MANIFEST_COPY_NAME);
    } catch (IOException e) {
      LOG.warn("cannot copy the manifest in directory={}: {}", snapshot.directory, e.toString());
    }
  }

  private static void renewCopy(Path source, String copyName) throws IOException {
    Path target = source.resolveSibling(copyName);
    byte[] content = ChecksummedFile.read(source);
    if (!isIntact(target) || Files.mismatch(source, target) >= 0) {
      ChecksummedFile.write(target, content);
    }
  }

  private static void restoreFromCopy(Path file, String copyName) throws IOException {
    Path copy = file.resolveSibling(copyName);
    if (!isIntact(file) && isIntact(copy)) {
      ChecksummedFile.write(file, ChecksummedFile.read(copy));
    }
  }

  private static boolean isIntact(Path file) throws IOException {
    try {
      ChecksummedFile.read(file);
      return true;
    } catch (CorruptLogException e) {
      return false;
    }
  }

  /** Returns the new salt of the log's records. */
  private static long writeIdentity(Path directory, String nodeId) throws IOException {
    long salt = new SecureRandom().nextLong() | 1;
    ChecksummedFile.write(
        directory.resolve("identity"),
        RecordCodec.encode(output -> {
          output.writeInt(FORMAT_VERSION);
          output.writeUTF(nodeId);
          output.writeLong(salt);
        }));
    return salt;
  }

  /** Returns the salt of the log's records. */
  private static long checkIdentity(Path directory, String nodeId) throws IOException {
    Path file = directory.resolve("identity");
    if (!Files.exists(file) && !Files.exists(directory.resolve("log"))) {
      ChecksummedFile.write(directory.resolve(INCOMPLETE_MARKER_NAME), new byte[1]);
      TermStorage.createFile(directory.resolve("term"));
      writeIdentity(directory, nodeId);
    }
    var input = RecordCodec.openInput(ChecksummedFile.read(file));
    int version = input.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "dataDirectory=%s has formatVersion=%d; this release reads 1 to %d"
              .formatted(directory, version, FORMAT_VERSION));
    }
    String ownerId = input.readUTF();
    if (!ownerId.equals(nodeId)) {
      throw new IOException(
          "dataDirectory=%s belongs to nodeId=%s, not %s".formatted(directory, ownerId, nodeId));
    }
    return version == 1 ? LogSegment.NO_SALT : input.readLong();
  }

  /** Implements {@code Replica.salvageLog}. */
  public static LogPosition salvageLog(ReplicatedLogOptions options, StoredEntry.Decoder decoder)
      throws IOException {
    Path directory = options.dataDirectory();
    restoreFromCopy(directory.resolve("identity"), IDENTITY_COPY_NAME);
    Optional<Path> snapshot = new ReplicaFiles(directory).findSnapshot();
    if (snapshot.isPresent()) {
      restoreFromCopy(
          snapshot.get().resolveSibling(StoredSnapshot.MANIFEST_NAME),
          StoredSnapshot.MANIFEST_COPY_NAME);
    }
    LogPosition position;
    try (var log =
        new SegmentedLog(
            directory.resolve("log"),
            MAX_SEGMENT_BYTES,
            checkIdentity(directory, options.nodeId()),
            decoder,
            _ -> {})) {
      position = log.getLastPosition();
    } catch (CorruptLogException e) {
      return LogPosition.EMPTY;
    }
    for (String name : List.of("addresses", "incarnations", "lost-stores")) {
      if (!isIntact(directory.resolve(name))) {
        Files.deleteIfExists(directory.resolve(name));
      }
    }
    try {
      var _ = new TermStorage(directory.resolve("term"), _ -> {});
    } catch (CorruptLogException e) {
      if (position.index() > 0) {
        Path file = directory.resolve("term.new");
        TermStorage.createFile(file);
        new TermStorage(file, _ -> {}).writeVote(position.term(), options.nodeId());
        Files.move(file, directory.resolve("term"), StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
      }
    }
    return position;
  }

  /** Starts an empty log from the existing state of {@code machine}. */
  public static void bootstrap(
      ReplicatedLogOptions options, StoredEntry.Decoder decoder, ReplicatedStateMachine machine)
      throws IOException {
    long index = machine.getAppliedIndex();
    if (index < 1) {
      throw new IllegalArgumentException("appliedIndex=" + index + " is not positive");
    }
    try (var storage = new ReplicaStorage(options, decoder, machine::onFatalError)) {
      if (storage.getLastPosition().index() > 0) {
        throw new IOException("dataDirectory=" + options.dataDirectory() + " already has a log");
      }
      List<String> voterIds = options.voters().stream().map(Voter::nodeId).toList();
      storage.term.writeVote(1, options.nodeId());
      storage.snapshots.saveSnapshot(
          machine, new LogPosition(1, index), index, new RaftConfiguration(voterIds, List.of()));
      storage.markComplete();
    }
  }

  /**
   * Returns false from a start with an empty directory until {@link #markComplete}, across
   * restarts.
   */
  public boolean isComplete() {
    return complete;
  }

  public static boolean isComplete(Path directory) {
    return Files.exists(directory.resolve("identity"))
        && Files.notExists(directory.resolve(INCOMPLETE_MARKER_NAME));
  }

  /** Records that this replica has caught up as a voter. */
  public synchronized void markComplete() throws IOException {
    if (!lockFile.isOpen()) {
      return; // The directory may belong to another replica by now.
    }
    Files.deleteIfExists(incompleteMarker);
    FileOperations.syncParent(incompleteMarker);
    complete = true;
  }

  public LogPosition getSnapshotPosition() {
    StoredSnapshot snapshot = snapshots.peekLatest();
    return snapshot == null ? LogPosition.EMPTY : snapshot.getPosition();
  }

  /** Returns the position of the last synced entry, in the log or in the snapshot. */
  public LogPosition getLastPosition() {
    return LogPosition.max(log.getLastPosition(), getSnapshotPosition());
  }

  /** Returns the last synced configuration, committed or not. */
  public RaftConfiguration getMembership() {
    StoredSnapshot snapshot = snapshots.peekLatest();
    RaftConfiguration logged =
        log.findMembership(snapshot == null ? 0 : snapshot.getPosition().index());
    if (logged != null) {
      return logged;
    }
    return snapshot == null ? RaftConfiguration.EMPTY : snapshot.getMembership();
  }

  @Override
  public synchronized void close() throws IOException {
    try (lockFile;
        snapshots) {
      log.close();
    }
  }
}
