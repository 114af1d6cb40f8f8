package dev.piton.cache.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Objects in RocksDB, in a few generations of equal size. Writes go to the newest; when it is full,
 * the oldest is dropped whole, so eviction needs no index and no tombstones. Nothing is synced.
 * Reads are thread-safe; one thread writes.
 */
final class DiskGenerations implements AutoCloseable {
  private static final int GENERATION_COUNT = 4;
  private static final int RECORD_OVERHEAD_BYTES = 64;

  /**
   * @param isOldest the object is next to be evicted
   */
  record Hit(byte[] encoded, boolean isOldest) {}

  record Lookup(@Nullable Hit hit) {}

  private final long generationBytes;
  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final ColumnFamilyOptions familyOptions;
  private final WriteOptions writeOptions;
  private final ReadOptions diskReadOptions;
  private final ReadOptions memoryReadOptions;
  private final RocksDB database;

  /** Guards {@link #generations}, and keeps a native handle open while it is read. */
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  /** Newest first. Each is named by its number. */
  private final Deque<ColumnFamilyHandle> generations = new ArrayDeque<>();

  private long newestNumber;
  private long newestBytes;
  private final AtomicLong dropCount = new AtomicLong();

  DiskGenerations(Path directory, long capacityBytes) throws RocksDBException {
    RocksDB.loadLibrary();
    generationBytes = capacityBytes / GENERATION_COUNT;
    long bufferBytes = Math.clamp(capacityBytes / 256, 4 << 20, 64 << 20);
    try {
      BlockBasedTableConfig table =
          new BlockBasedTableConfig()
              .setFilterPolicy(addResource(new BloomFilter(10)))
              .setBlockCache(addResource(new LRUCache(2 * bufferBytes)));
      familyOptions =
          addResource(new ColumnFamilyOptions())
              .setTableFormatConfig(table)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setWriteBufferSize(bufferBytes)
              .setEnableBlobFiles(true)
              .setMinBlobSize(256);
      writeOptions = addResource(new WriteOptions()).setDisableWAL(true);
      diskReadOptions = addResource(new ReadOptions());
      memoryReadOptions = addResource(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
      DBOptions options =
          addResource(new DBOptions())
              .setCreateIfMissing(true)
              .setCreateMissingColumnFamilies(true)
              .setMaxOpenFiles(2048)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2);
      List<Long> numbers = listGenerations(directory);
      List<ColumnFamilyDescriptor> families =
          new ArrayList<>(
              List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions)));
      numbers.forEach(number -> families.add(describeGeneration(number)));
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      database = addResource(RocksDB.open(options, directory.toString(), families, handles));
      handles.subList(1, handles.size()).forEach(generations::addFirst);
      newestNumber = numbers.getLast();
      newestBytes =
          database.getLongProperty(generations.getFirst(), "rocksdb.total-sst-files-size")
              + database.getLongProperty(generations.getFirst(), "rocksdb.total-blob-file-size");
    } catch (RocksDBException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static List<Long> listGenerations(Path directory) throws RocksDBException {
    try (Options options = new Options()) {
      List<Long> numbers =
          RocksDB.listColumnFamilies(options, directory.toString()).stream()
              .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY))
              .map(name -> Long.valueOf(new String(name, UTF_8)))
              .sorted()
              .toList();
      return numbers.isEmpty() ? List.of(0L) : numbers;
    }
  }

  @Nullable Hit readRecord(byte[] key) throws RocksDBException {
    lock.readLock().lock();
    try {
      return searchGenerations(key, diskReadOptions);
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * Returns null unless memory decides the result of {@link #readRecord}. It never waits for the
   * disk.
   */
  @Nullable Lookup findInMemory(byte[] key) {
    // A rotation may be waiting for a stalled read, and tryLock does not queue behind it.
    if (!lock.readLock().tryLock()) {
      return null;
    }
    try {
      return new Lookup(searchGenerations(key, memoryReadOptions));
    } catch (RocksDBException _) {
      return null; // Incomplete, or damage that readRecord reports.
    } finally {
      lock.readLock().unlock();
    }
  }

  private @Nullable Hit searchGenerations(byte[] key, ReadOptions options) throws RocksDBException {

    int age = 0;
    for (ColumnFamilyHandle generation : generations) {
      byte[] encoded = database.get(generation, options, key);
      age++;
      if (encoded != null) {
        return new Hit(encoded, age == GENERATION_COUNT);
      }
    }
    return null;
  }

  void writeRecord(byte[] key, byte[] value) throws RocksDBException {
    if (newestBytes >= generationBytes) {
      rotateGenerations();
    }
    database.put(generations.getFirst(), writeOptions, key, value);
    newestBytes += RECORD_OVERHEAD_BYTES + value.length;
  }

  long getDropCount() {
    return dropCount.get();
  }

  private void rotateGenerations() throws RocksDBException {
    try (FlushOptions flush = new FlushOptions()) {
      database.flush(flush, generations.getFirst());
    }
    ColumnFamilyHandle newest = database.createColumnFamily(describeGeneration(++newestNumber));
    newestBytes = 0;
    ColumnFamilyHandle oldest;
    lock.writeLock().lock();
    try {
      generations.addFirst(newest);
      oldest = generations.size() > GENERATION_COUNT ? generations.removeLast() : null;
    } finally {
      lock.writeLock().unlock();
    }
    if (oldest != null) {
      dropCount.incrementAndGet();
      database.dropColumnFamily(oldest);
      database.destroyColumnFamilyHandle(oldest);
    }
  }

  private ColumnFamilyDescriptor describeGeneration(long number) {
    return new ColumnFamilyDescriptor(Long.toString(number).getBytes(UTF_8), familyOptions);
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  /** A read after this finds nothing. */
  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      generations.clear();
      while (!resources.isEmpty()) {
        resources.removeFirst().close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
