package dev.piton.store.storage;

import java.util.ArrayList;
import java.util.Arrays;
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

  private RecordStreams() {}

  /** Streams the records whose keys start with {@code prefix}, in key order. */
  static Stream<KeyValue> streamRecords(Database database, Column column, byte[] prefix) {

    return Stream.iterate(
            readPage(database, column, prefix, prefix, PAGE_BYTES),
            page -> !page.isEmpty(),
            page -> {
              byte[] lastKey = page.getLast().key();
              return readPage(
                  database, column, prefix, Arrays.copyOf(lastKey, lastKey.length + 1), PAGE_BYTES);
            })
        .flatMap(List::stream);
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
    return database.scanColumn(
        column,
        iterator -> {
          List<KeyValue> page = new ArrayList<>();
          int sizeBytes = 0;
          for (iterator.seek(firstKey);
              iterator.isValid() && sizeBytes < targetBytes;
              iterator.next()) {
            byte[] key = iterator.key();
            if (!Arrays.equals(
                key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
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
