package dev.piton.store.storage;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads the objects of a database with damaged blob files. RocksDB does not name the key at which
 * an iterator fails, and rejects an intact value for damage in its record's header or key, or in
 * its file's footer. The tables have both the key and the value's offset. Not thread-safe.
 */
final class ObjectSalvage implements AutoCloseable {
  /** The first byte of a table's reference to a blob file, in the layout of blob_index.h. */
  private static final int BLOB_INDEX_TYPE = 1;

  private record Table(SstFileReader reader, SstFileReaderIterator iterator) {}

  private final Database database;
  private final Path directory;
  private final List<LiveFileMetaData> files;
  private final Map<String, Table> tables = new HashMap<>();
  private final Options options = new Options();
  private final ReadOptions readOptions = new ReadOptions();

  /** {@code database} is open on {@code directory}, and read-only. */
  ObjectSalvage(Database database, Path directory) {
    this.database = database;
    this.directory = directory;
    this.files =
        database.listTables(Column.OBJECTS).stream()
            .sorted(Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned))
            .toList();
  }

  /**
   * Returns the first key of an object that is not less than {@code firstKey}, or null at the end.
   *
   * @throws RocksDBException if a table that may have that key is unreadable
   */
  byte @Nullable [] findNextKey(byte[] firstKey) throws RocksDBException {
    byte[] key = findTableKey(firstKey);
    while (key != null && database.isAbsent(Column.OBJECTS, key)) { // A later table deletes it.
      key = findTableKey(Keys.getSuccessor(key));
    }
    return key;
  }

  private byte @Nullable [] findTableKey(byte[] firstKey) throws RocksDBException {
    byte[] minKey = null;
    for (LiveFileMetaData file : files) {
      if (minKey != null && Arrays.compareUnsigned(file.smallestKey(), minKey) >= 0) {
        break;
      }
      if (Arrays.compareUnsigned(file.largestKey(), firstKey) >= 0) {
        SstFileReaderIterator iterator = seekTable(file, firstKey);
        if (iterator.isValid()
            && (minKey == null || Arrays.compareUnsigned(iterator.key(), minKey) < 0)) {
          minKey = iterator.key();
        }
      }
    }
    return minKey;
  }

  /** Returns any copy of the object {@code id} that matches that id, even a deleted one. */
  Optional<StoredObject> findObject(ObjectId id) {
    byte[] key = id.toKey();
    return files.stream()
        .filter(file ->
            Arrays.compareUnsigned(file.smallestKey(), key) <= 0
                && Arrays.compareUnsigned(file.largestKey(), key) >= 0)
        .flatMap(file -> findTableValue(file, key).stream())
        .flatMap(value ->
            findBlobValue(value)
                .flatMap(encoded -> verifyObject(id, encoded))
                .or(() -> verifyObject(id, value)) // A short value is in the table itself.
                .stream())
        .findFirst();
  }

  private Optional<byte[]> findTableValue(LiveFileMetaData file, byte[] key) {
    try {
      SstFileReaderIterator iterator = seekTable(file, key);
      return iterator.isValid() && Arrays.equals(iterator.key(), key)
          ? Optional.of(iterator.value())
          : Optional.empty();
    } catch (RocksDBException _) {
      return Optional.empty();
    }
  }

  private Optional<byte[]> findBlobValue(byte[] blobIndex) {
    try {
      Decoder input = new Decoder(blobIndex);
      if (input.readByte() != BLOB_INDEX_TYPE) {
        return Optional.empty();
      }
      Path file = directory.resolve(String.format(Locale.ROOT, "%06d.blob", input.readVarint()));
      try (var access = new RandomAccessFile(file.toFile(), "r")) {
        access.seek(input.readVarint());
        byte[] value = new byte[Math.clamp(input.readVarint(), 0, StoredObject.MAX_ENCODED_BYTES)];
        access.readFully(value);
        return Optional.of(value);
      }
    } catch (IOException | CorruptDataException _) {
      return Optional.empty();
    }
  }

  static Optional<StoredObject> verifyObject(ObjectId id, byte[] encoded) {
    try {
      StoredObject object = new StoredObject(id, encoded);
      object.decode();
      return Optional.of(object);
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  private SstFileReaderIterator seekTable(LiveFileMetaData file, byte[] key)
      throws RocksDBException {
    Table table = tables.get(file.fileName());
    if (table == null) {
      SstFileReader reader = new SstFileReader(options);
      try {
        reader.open(directory.resolve(Path.of(file.fileName()).getFileName()).toString());
      } catch (RocksDBException e) {
        reader.close();
        throw e;
      }
      table = new Table(reader, reader.newIterator(readOptions));
      tables.put(file.fileName(), table);
    }
    table.iterator().seek(key);
    table.iterator().status();
    return table.iterator();
  }

  @Override
  public void close() {
    for (Table table : tables.values()) {
      table.iterator().close();
      table.reader().close();
    }
    readOptions.close();
    options.close();
  }
}
