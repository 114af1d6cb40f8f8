package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/** Owns the native option objects, which must outlive the database. */
final class DatabaseOptions implements AutoCloseable {
  private static final long BLOCK_CACHE_BYTES = 256L << 20;

  /** A snapshot flushes every write buffer while applying waits, so they are small. */
  private static final long WRITE_BUFFER_BYTES = 32L << 20;

  private static final int MIN_BLOB_FILE_VALUE_BYTES = 128;

  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final Cache blockCache = addResource(new LRUCache(BLOCK_CACHE_BYTES, 4, false, 0.5));
  private final Map<Column, ColumnFamilyDescriptor> families =
      Stream.of(Column.values()).collect(Collectors.toMap(column -> column, this::createFamily));

  // Without a write-ahead log, an atomic flush makes the state after a crash a prefix of the
  // writes.
  private final DBOptions databaseOptions =
      addResource(new DBOptions())
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setAtomicFlush(true)
          // Lets several threads fill the write buffers. A reader may then see a prefix of a write.
          .setUnorderedWrite(true)
          .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 6))
          .setBytesPerSync(1 << 20)
          .setMaxOpenFiles(4096)
          .setMaxLogFileSize(8 << 20)
          .setKeepLogFileNum(4);
  private final ReadOptions memoryReadOptions =
      addResource(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
  private final ReadOptions emptyRangeOptions =
      addResource(new ReadOptions()).setIterateLowerBound(addResource(new Slice(new byte[] {-1})));
  private final WriteOptions writeOptions = addResource(new WriteOptions()).setDisableWAL(true);

  /**
   * Must precede the constructor. The distribution has the library on {@code java.library.path};
   * elsewhere RocksDB extracts it to a temporary file.
   */
  static void loadNativeLibrary() throws IOException {
    try {
      RocksDB.loadLibrary();
    } catch (UnsatisfiedLinkError e) {
      throw new IOException("cannot load RocksDB: " + e.getMessage(), e);
    }
  }

  DBOptions getDatabaseOptions() {
    return databaseOptions;
  }

  /**
   * Returns the families of those columns that pass {@code filter}, in the order of {@link Column}.
   */
  List<ColumnFamilyDescriptor> listFamilies(Predicate<Column> filter) {
    return Stream.of(Column.values()).filter(filter).map(this::getFamily).toList();
  }

  ColumnFamilyDescriptor getFamily(Column column) {
    return requireNonNull(families.get(column));
  }

  /** An iterator over {@link Column#MAIN} with these finds no key, as none starts with 0xff. */
  ReadOptions getEmptyRangeOptions() {
    return emptyRangeOptions;
  }

  /** A read with these fails with {@code Incomplete} if it needs a file. */
  ReadOptions getMemoryReadOptions() {
    return memoryReadOptions;
  }

  WriteOptions getWriteOptions() {
    return writeOptions;
  }

  private ColumnFamilyDescriptor createFamily(Column column) {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    ColumnFamilyOptions options =
        addResource(new ColumnFamilyOptions())
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMaxWriteBufferNumber(4)
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    if (column != Column.MAIN && column != Column.HISTORY) {
      table.setFilterPolicy(addResource(new BloomFilter(10))).setPartitionFilters(true);
      options.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
    }
    if (column == Column.LOOKUPS) {
      options.setMergeOperatorName("max");
    }
    if (column == Column.OBJECTS) {
      // Objects are immutable and have random keys, so compaction must move their keys only.
      options
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setEnableBlobFiles(true)
          .setMinBlobSize(MIN_BLOB_FILE_VALUE_BYTES);
    }
    return new ColumnFamilyDescriptor(column.getFamilyName(), options.setTableFormatConfig(table));
  }

  private <T extends AbstractNativeReference> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() {
    resources.forEach(AbstractNativeReference::close);
  }
}
