package dev.piton.store.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Long scans of a column. Each page is one database operation, so the consumer may use the
 * database, and a scan delays neither a snapshot's load nor a shutdown. Pages see different states.
 */
final class RecordStreams {
  private static final int PAGE_BYTES = 256 << 10;

  /** One key and its value. */
  record KeyValue(byte[] key, byte[] value) {}

  /** The keys with {@code prefix}, from {@code firstKey} on and below {@code endKey}, if any. */
  record KeyRange(byte[] prefix, byte[] firstKey, byte @Nullable [] endKey) {
    static KeyRange ofPrefix(byte[] prefix) {
      return new KeyRange(prefix, prefix, null);
    }

    boolean contains(byte[] key) {
      return Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)
          && (endKey == null || Arrays.compareUnsigned(key, endKey) < 0);
    }
  }

  /** Receives a key with its value on each side, which is null where the key is absent. */
  @FunctionalInterface
  interface Joiner {
    void acceptKey(byte[] key, byte @Nullable [] leftValue, byte @Nullable [] rightValue);
  }

  private RecordStreams() {}

  /** Streams the records whose keys start with {@code prefix}, in key order. */
  static Stream<KeyValue> streamRecords(Database database, Column column, byte[] prefix) {

    return streamRecords(database, column, KeyRange.ofPrefix(prefix));
  }

  static Stream<KeyValue> streamRecords(Database database, Column column, KeyRange range) {
    return Stream.iterate(
            readPage(database, column, range, PAGE_BYTES),
            page -> !page.isEmpty(),
            page -> {
              byte[] lastKey = page.getLast().key();
              byte[] nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
              return readPage(
                  database,
                  column,
                  new KeyRange(range.prefix(), nextKey, range.endKey()),
                  PAGE_BYTES);
            })
        .flatMap(List::stream);
  }

  /** Passes on each key of two streams that are in key order, once. */
  static void joinRecords(Stream<KeyValue> left, Stream<KeyValue> right, Joiner joiner) {
    Iterator<KeyValue> leftRecords = left.iterator();
    Iterator<KeyValue> rightRecords = right.iterator();
    KeyValue rightRecord = pollRecord(rightRecords);
    while (leftRecords.hasNext()) {
      KeyValue leftRecord = leftRecords.next();
      byte[] rightValue = null;
      for (;
          rightRecord != null && Arrays.compareUnsigned(rightRecord.key(), leftRecord.key()) <= 0;
          rightRecord = pollRecord(rightRecords)) {
        if (Arrays.equals(rightRecord.key(), leftRecord.key())) {
          rightValue = rightRecord.value();
        } else {
          joiner.acceptKey(rightRecord.key(), null, rightRecord.value());
        }
      }
      joiner.acceptKey(leftRecord.key(), leftRecord.value(), rightValue);
    }
    for (; rightRecord != null; rightRecord = pollRecord(rightRecords)) {
      joiner.acceptKey(rightRecord.key(), null, rightRecord.value());
    }
  }

  private static @Nullable KeyValue pollRecord(Iterator<KeyValue> records) {
    return records.hasNext() ? records.next() : null;
  }

  /** Returns the first record from {@code firstKey} on, if its key starts with {@code prefix}. */
  static @Nullable KeyValue findRecord(
      Database database, Column column, byte[] prefix, byte[] firstKey) {
    List<KeyValue> page = readPage(database, column, prefix, firstKey, 1);
    return page.isEmpty() ? null : page.getFirst();
  }

  /** Returns about {@code targetBytes} of the records from {@code firstKey} on. */
  static List<KeyValue> readPage(
      Database database, Column column, byte[] prefix, byte[] firstKey, int targetBytes) {
    return readPage(database, column, new KeyRange(prefix, firstKey, null), targetBytes);
  }

  private static List<KeyValue> readPage(
      Database database, Column column, KeyRange range, int targetBytes) {
    return database.scanColumn(
        column,
        iterator -> {
          List<KeyValue> page = new ArrayList<>();
          int sizeBytes = 0;
          for (iterator.seek(range.firstKey());
              iterator.isValid() && sizeBytes < targetBytes;
              iterator.next()) {
            byte[] key = iterator.key();
            if (!range.contains(key)) {
              break;
            }
            page.add(new KeyValue(key, iterator.value()));
            sizeBytes += key.length + page.getLast().value().length;
          }
          iterator.status(); // A read error must not look like the end of the column.
          return page;
        });
  }
}
