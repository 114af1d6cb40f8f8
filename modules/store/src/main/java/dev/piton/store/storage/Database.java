package dev.piton.store.storage;

import dev.piton.api.ClusterVersion;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.SystemError;
import dev.piton.io.BlockingCalls;
import dev.piton.io.DiskReads;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * A RocksDB instance that a snapshot can replace while it is being read. Writes are not synced: the
 * Raft log is the durable copy. A crash keeps a write whole or not at all, and only together with
 * every write that ended before it began. A concurrent reader may see the first records of a write
 * without the rest.
 *
 * <p>Thread-safe. Each operation holds a shared lock that keeps the native handles open, and must
 * not start another. Failures are UNAVAILABLE, and corruption also goes to the fatal error handler.
 */
final class Database implements AutoCloseable {
  @FunctionalInterface
  private interface Operation<T> {
    T run(RocksDB rocks) throws RocksDBException;
  }

  /** Reads from an iterator, which is valid only during the call. */
  @FunctionalInterface
  interface Scan<T> {
    T readRecords(RocksIterator iterator) throws RocksDBException;
  }

  /** A null {@code value} deletes the key. With {@code keepsMaximum}, a greater value stays. */
  record Put(Column column, byte[] key, byte @Nullable [] value, boolean keepsMaximum) {
    Put(Column column, byte[] key, byte @Nullable [] value) {
      this(column, key, value, false);
    }
  }

  /** Below the time for which a cache waits, so that it can still ask another store. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  private final DiskReads reads = new DiskReads(READ_TIMEOUT);
  private final DatabaseDirectory directory;
  private final Path path;
  private final boolean isReadOnly;
  private final Consumer<Throwable> fatalErrorHandler;
  private final DatabaseOptions options;
  private final BlobCompaction blobCompaction;
  private final SealedObjects sealed = new SealedObjects(this);
  private final StampedLock lock = new StampedLock();
  private final Map<Column, ColumnFamilyHandle> handles = new ConcurrentHashMap<>();

  /** Cleared before the exclusive lock is requested, so that readers cannot starve it. */
  private volatile @Nullable RocksDB openRocks;

  private final AtomicLong openCount = new AtomicLong();

  Database(Path dataDirectory, Consumer<Throwable> fatalErrorHandler) throws IOException {
    this(dataDirectory, false, true, fatalErrorHandler);
  }

  /**
   * Opens the RocksDB files in {@code path} without changing them. A database of an earlier version
   * lacks the later columns.
   */
  static Database openReadOnly(Path path, Consumer<Throwable> readFailureHandler)
      throws IOException {
    return new Database(path, true, true, readFailureHandler);
  }

  /**
   * Opens a database even if a file is missing or cannot be opened. Reads of that file's keys fail.
   */
  static Database openDamaged(Path path, boolean isReadOnly) throws IOException {
    return new Database(path, isReadOnly, false, _ -> {});
  }

  private Database(
      Path dataDirectory,
      boolean isReadOnly,
      boolean checksTables,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    DatabaseOptions.loadNativeLibrary();
    this.options = new DatabaseOptions();
    this.blobCompaction = new BlobCompaction();
    options.getDatabaseOptions().setParanoidChecks(checksTables);
    this.directory = new DatabaseDirectory(dataDirectory);
    this.path = isReadOnly ? dataDirectory : directory.getCurrent();
    this.isReadOnly = isReadOnly;
    this.fatalErrorHandler = fatalErrorHandler;
    try {
      openRocks();
    } catch (IOException e) {
      blobCompaction.close();
      reads.close();
      options.close();
      throw e;
    }
  }

  byte @Nullable [] readValue(Column column, byte[] key) {
    if (reads.isOffloading()) {
      Optional<byte[]> cached = runOperation(rocks -> findCachedValue(rocks, column, key));
      if (cached.isPresent()) {
        return cached.get();
      }
    }
    return runRead(rocks ->
            handles.containsKey(column)
                ? Optional.ofNullable(rocks.get(getHandle(column), key))
                : Optional.<byte[]>empty())
        .orElse(null);
  }

  /** Returns nothing unless the write buffers or the block cache have the value. */
  private Optional<byte[]> findCachedValue(RocksDB rocks, Column column, byte[] key)
      throws RocksDBException {
    if (!handles.containsKey(column)) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(rocks.get(getHandle(column), options.getMemoryReadOptions(), key));
    } catch (RocksDBException e) {
      if (RocksFailures.hasCode(e, Status.Code.Incomplete)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns false if {@code key} has a value, or cannot be read. That reports no failure. */
  boolean isAbsent(Column column, byte[] key) {
    return runRead(rocks -> {
      try {
        return !handles.containsKey(column) || rocks.get(getHandle(column), key) == null;
      } catch (RocksDBException _) {
        return false;
      }
    });
  }

  List<LiveFileMetaData> listTables(Column column) {
    return runOperation(RocksDB::getLiveFilesMetaData).stream()
        .filter(file -> Arrays.equals(file.columnFamilyName(), column.getFamilyName()))
        .toList();
  }

  /** Creates the missing columns of {@code clusterVersion}. Calls must not overlap. */
  void createColumns(int clusterVersion) {
    runWrite(rocks -> {
      for (Column column : Column.values()) {
        if (column.existsAt(clusterVersion) && !handles.containsKey(column)) {
          handles.put(column, rocks.createColumnFamily(options.getFamily(column)));
        }
      }
      return rocks;
    });
  }

  /** Returns false for a database that is known to be damaged. */
  boolean checksFiles() {
    return options.getDatabaseOptions().paranoidChecks();
  }

  SealedObjects getSealed() {
    return sealed;
  }

  /** Returns the directory of RocksDB's files and the packs. */
  Path getPath() {
    return path;
  }

  Path getSealingDirectory() {
    return directory.getSealing();
  }

  Path getRetainedDirectory() {
    return directory.getRetained();
  }

  Duration getReadStallTime() {
    return reads.getStallTime();
  }

  /** {@code scan} must be short: a long one counts as a stall of the disk. */
  <T> T scanColumn(Column column, Scan<T> scan) {
    return runRead(rocks -> runScan(rocks, column, scan));
  }

  /** For a scan whose length a request decides. The caller limits how many run at once. */
  <T> T scanWithoutTimeout(Column column, Function<Runnable, Scan<T>> scanWithStepListener) {
    try {
      return reads.runSteps(onStep ->
          runOperation(rocks -> runScan(rocks, column, scanWithStepListener.apply(onStep))));
    } catch (TimeoutException e) {
      throw createStallError(e);
    }
  }

  private static PitonException createStallError(TimeoutException cause) {
    return PitonException.unavailable("the store's disk is stalled: " + cause.getMessage(), cause);
  }

  private <T> T runScan(RocksDB rocks, Column column, Scan<T> scan) throws RocksDBException {
    try (RocksIterator iterator =
        handles.containsKey(column)
            ? rocks.newIterator(getHandle(column))
            : rocks.newIterator(getHandle(Column.MAIN), options.getEmptyRangeOptions())) {
      return scan.readRecords(iterator);
    }
  }

  void writeAtomically(List<Put> puts) {
    runWrite(rocks -> {
      try (WriteBatch batch = new WriteBatch()) {
        for (Put put : puts) {
          if (put.value() == null) {
            batch.delete(getHandle(put.column()), put.key());
          } else if (put.keepsMaximum()) {
            batch.merge(getHandle(put.column()), put.key(), put.value());
          } else {
            batch.put(getHandle(put.column()), put.key(), put.value());
          }
        }
        rocks.write(options.getWriteOptions(), batch);
        return batch;
      }
    });
  }

  /** Returns a number that changes with each flush and compaction. */
  long readFileSetVersion() {
    return runOperation(rocks -> rocks.getLongProperty("rocksdb.current-super-version-number"));
  }

  long readUnflushedBytes() {
    return runOperation(
        rocks -> rocks.getAggregatedLongProperty("rocksdb.cur-size-active-mem-table"));
  }

  void flushWrites() {
    runWrite(rocks -> {
      try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
        rocks.flush(flushOptions, List.copyOf(handles.values()));
        return rocks;
      }
    });
  }

  /** Flushes every write and links the resulting files into the new directory {@code target}. */
  void saveCheckpoint(Path target) {
    sealed.saveCheckpoint(target, () -> saveRecords(target));
  }

  private void saveRecords(Path target) {
    runWrite(rocks -> {
      try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
        checkpoint.createCheckpoint(target.toString());
        return target;
      }
    });
  }

  /** Returns a number that changes before a snapshot's records become readable. */
  long getOpenCount() {
    return openCount.get();
  }

  /** Returns false from before a snapshot replaces the files that had {@code expectedOpenCount}. */
  boolean isOpenAt(long expectedOpenCount) {
    return openRocks != null && openCount.get() == expectedOpenCount;
  }

  /** Runs {@code operations}, all against the same database. */
  synchronized <T> T runWithoutReload(Supplier<T> operations) {
    return operations.get();
  }

  void updateBlobCompaction() {
    runWrite(rocks -> {
      blobCompaction.updateCollection(
          rocks, getHandle(Column.OBJECTS), path.toFile().getUsableSpace());
      return rocks;
    });
  }

  /** Returns whether the blob files have shrunk. */
  boolean reclaimSpace(double maxGarbageRatio, long spareBytes) {
    flushWrites();
    return runOperation(rocks ->
        blobCompaction.reclaimSpace(rocks, getHandle(Column.OBJECTS), maxGarbageRatio, spareBytes));
  }

  boolean hasColumn(Column column) {
    return runOperation(_ -> handles.containsKey(column));
  }

  /** Returns the space of deleted records, unless a copy of the column could fill the disk. */
  void compactColumn(Column column, long spareBytes) {
    flushWrites();
    runOperation(rocks ->
        handles.containsKey(column)
            && blobCompaction.compactKeys(rocks, getHandle(column), spareBytes));
  }

  long measureBlobBytes() {
    return runOperation(
        rocks -> rocks.getLongProperty(getHandle(Column.OBJECTS), "rocksdb.live-blob-file-size"));
  }

  synchronized void loadCheckpoint(Path source) throws IOException {
    directory.stageSnapshot(source);
    closeRocks();
    openRocks();
  }

  /** Stops the node so that it recovers from its peers, and returns the error for the caller. */
  PitonException reportCorruption(Exception cause) {
    String message = "the database is corrupt: " + cause.getMessage();
    fatalErrorHandler.accept(new CorruptLogException(message, cause));
    return PitonException.unavailable(message, cause);
  }

  /** For a read that also decodes, whose time must not make the disk count as slow. */
  <T> T runFileRead(BlockingCalls.Call<T, IOException> read) throws IOException {
    try {
      return reads.isOffloading() ? reads.runRead(read) : reads.runInlineRead(read);
    } catch (TimeoutException e) {
      throw createStallError(e);
    }
  }

  private <T> T runRead(Operation<T> operation) {
    try {
      return reads.<T, RuntimeException>runRead(() -> runOperation(operation));
    } catch (TimeoutException e) {
      throw createStallError(e);
    }
  }

  private <T> void runWrite(Operation<T> operation) {
    BlockingCalls.runCall(() -> runOperation(operation));
  }

  private <T> T runOperation(Operation<T> operation) {
    requireOpen();
    long stamp = lock.readLock();
    try {
      RocksDB rocks = requireOpen();
      try {
        return operation.run(rocks);
      } catch (RocksDBException e) {
        throw reportFailure(rocks, e);
      }
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * The caller decides what follows from a failed write, or from a lack of descriptors or memory.
   */
  private PitonException reportFailure(RocksDB rocks, RocksDBException failure) {
    if (RocksFailures.isDamage(failure) || findMissingFile(rocks).isPresent()) {
      return reportCorruption(failure);
    }
    String message = "the database failed: " + failure.getMessage();
    if (RocksFailures.isReadFailure(failure) && !RocksFailures.isTransient(failure)) {
      fatalErrorHandler.accept(new IOException(message, failure));
    }
    return PitonException.unavailable(message, failure);
  }

  /** RocksDB opens a blob file only when it reads it. */
  private Optional<String> findMissingFile(RocksDB rocks) {
    try {
      List<String> names =
          CheckpointFiles.listLiveFiles(rocks).stream()
              .filter(name -> Files.notExists(path.resolve(name)))
              .toList();
      // A compaction may have deleted a file since it was listed.
      return CheckpointFiles.listLiveFiles(rocks).stream().filter(names::contains).findFirst();
    } catch (RocksDBException e) {
      return Optional.empty();
    }
  }

  private RocksDB requireOpen() {
    RocksDB rocks = openRocks;
    if (rocks == null) {
      throw PitonException.unavailable("the store is stopping or loading a snapshot");
    }
    return rocks;
  }

  private ColumnFamilyHandle getHandle(Column column) {
    ColumnFamilyHandle handle = handles.get(column);
    if (handle == null) {
      // A new or restored store reports its version just before the entry that creates the columns.
      throw PitonException.unavailable(
          "column=" + column + " does not exist at this cluster version");
    }
    return handle;
  }

  private void openRocks() throws IOException {
    if (!isReadOnly) {
      directory.prepareCurrent();
    }
    if (isReadOnly || Files.exists(path.resolve("CURRENT"))) {
      CheckpointFiles.verifyManifest(path);
    }
    try {
      List<ColumnFamilyHandle> opened = new ArrayList<>();
      RocksDB rocks =
          isReadOnly
              ? CheckpointFiles.openReadOnly(path, options, opened)
              : RocksDB.open(options.getDatabaseOptions(), path.toString(), listFamilies(), opened);
      for (Column column : Column.values()) {
        for (ColumnFamilyHandle handle : opened) {
          if (Arrays.equals(handle.getName(), column.getFamilyName())) {
            handles.put(column, handle);
          }
        }
      }
      openCount.incrementAndGet();
      openRocks = rocks;
      Optional<String> missingName = findMissingFile(rocks);
      if (missingName.isPresent() && checksFiles()) {
        closeRocks();
        throw new CorruptLogException(
            "database file=" + path.resolve(missingName.get()) + " is missing");
      }
    } catch (RocksDBException e) {
      String message = "cannot open the database in directory=" + path + ": " + e.getMessage();
      throw RocksFailures.isDamage(e) || SystemError.ENOENT.isCauseOf(e)
          ? new CorruptLogException(message, e)
          : new IOException(message, e);
    }
  }

  private List<ColumnFamilyDescriptor> listFamilies() throws RocksDBException {
    List<Column> stored = CheckpointFiles.findStoredColumns(path);
    return options.listFamilies(
        column -> column.existsAt(ClusterVersion.V6) || stored.contains(column));
  }

  private void closeRocks() {
    RocksDB rocks = openRocks;
    if (rocks == null) {
      return;
    }
    openRocks = null;
    blobCompaction.setCancelled(true);
    long stamp = lock.writeLock();
    blobCompaction.setCancelled(false);
    try {
      rocks.cancelAllBackgroundWork(true); // Flushes, which shortens the replay at the next start.
      handles.values().forEach(ColumnFamilyHandle::close);
      handles.clear();
      rocks.close();
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  @Override
  public synchronized void close() {
    closeRocks();
    reads.close();
    blobCompaction.close();
    options.close();
  }
}
