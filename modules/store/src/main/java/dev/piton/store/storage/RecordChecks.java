package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.store.storage.RecordStreams.KeyRange;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs one check for each record of a scan, named by its column and key. Thread-safe. */
final class RecordChecks {
  private final Storage actual;
  private final Storage expected;
  private final Findings findings;

  RecordChecks(Storage actual, Storage expected, Findings findings) {
    this.actual = actual;
    this.expected = expected;
    this.findings = findings;
  }

  void joinRecords(
      Column actualColumn,
      Supplier<Stream<KeyValue>> actualRecords,
      Column expectedColumn,
      KeyRange range,
      RecordStreams.Joiner check) {
    findings.runCheck(
        () -> describeColumn(actualColumn),
        () ->
            RecordStreams.joinRecords(
                actualRecords.get(),
                RecordStreams.streamRecords(expected.getDatabase(), expectedColumn, range),
                (key, actualValue, expectedValue) ->
                    checkRecord(
                        actualColumn,
                        key,
                        () -> check.acceptKey(key, actualValue, expectedValue))));
  }

  void verifyRecords(Column column, byte[] prefix, Consumer<KeyValue> check) {
    verifyRecords(column, KeyRange.ofPrefix(prefix), check);
  }

  void verifyRecords(Column column, KeyRange range, Consumer<KeyValue> check) {
    findings.runCheck(
        () -> describeColumn(column),
        () ->
            RecordStreams.streamRecords(actual.getDatabase(), column, range)
                .forEach(record -> checkRecord(column, record.key(), () -> check.accept(record))));
  }

  void checkRecord(Column column, byte[] key, Runnable check) {
    findings.runCheck(
        () -> describeColumn(column) + " key=" + HexFormat.of().formatHex(key), check);
  }

  static String describeColumn(Column column) {
    return "column=" + new String(column.getFamilyName(), UTF_8);
  }
}
