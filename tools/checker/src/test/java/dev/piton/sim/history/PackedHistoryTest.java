package dev.piton.sim.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Sample;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedHistoryTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final List<String> PATHS = List.of("a/é");
  private static final List<ScriptedEdit> EDITS =
      List.of(new ScriptedEdit("a/x", ScriptedEdit.Action.ADD, 9, 1));
  private static final ReadPlan FIRST_PLAN =
      new ReadPlan(ReadPlan.Pattern.TENTH, ReadPlan.Access.MOUNT, 1);
  private static final ReadPlan SECOND_PLAN =
      new ReadPlan(ReadPlan.Pattern.CHAIN, ReadPlan.Access.MOUNT, 2);
  private static final List<TraceEvent.Job> TRACE =
      List.of(
          new TraceEvent.Read(0, 7, Operation.CHECKOUT, PATHS, null, "label"),
          new TraceEvent.Read(0, 7, Operation.CAT, PATHS, 3, "label"),
          new TraceEvent.Read(0, 7, Operation.BLAME, PATHS, null, "label"),
          new TraceEvent.Read(0, 7, Operation.LARGE, PATHS, null, "label", FIRST_PLAN),
          new TraceEvent.Read(0, 7, Operation.LARGE, PATHS, null, "label", SECOND_PLAN),
          new TraceEvent.Merge(0, 7, 0, EDITS, "label"));

  @TempDir Path directory;

  @Test
  void keepsEveryKindOfRecord() throws IOException {
    Call call = createCall(100, 900, Outcome.OK, null);
    Position position = new Position(40, "0abc");
    List<HistoryRecord> records =
        List.of(
            new Read(
                createCall(0, 100, Outcome.REFUSED, "down"),
                Operation.CAT,
                PATHS,
                37L,
                null,
                0,
                0,
                0,
                null),
            new Read(
                call, Operation.BLAME, PATHS, null, position, 0, 0, 0, new long[] {3, 1, 2, 39}),
            new Read(
                call,
                Operation.LARGE,
                PATHS,
                null,
                position,
                5,
                9000,
                0,
                null,
                new Large(SECOND_PLAN.withAccess(ReadPlan.Access.CHECKOUT), 2000)),
            new Read(
                call,
                Operation.LARGE,
                PATHS,
                null,
                position,
                6,
                9000,
                0,
                null,
                new Large(FIRST_PLAN, 3000)),
            new Read(
                call,
                Operation.CHECKOUT,
                List.of("outside/the/trace"),
                null,
                position,
                -1,
                1,
                1,
                null),
            new Merge(
                call,
                "key",
                39,
                EDITS,
                -5,
                1,
                new Position(41, "f".repeat(64)),
                List.of(),
                List.of(),
                77),
            new Sample(START_MICROS, "node", "host", 1, Map.of("cpu_seconds", 1.25, "bytes", 9e12)),
            new Sample(START_MICROS + 1000, "node", "host", 1, Map.of("cpu_seconds", 0.5)),
            new Sample(
                START_MICROS + 2000, "node", "host", 1, Map.of("cpu_seconds", 0.75, "bytes", 1.0)),
            new ClockProbe(
                "reference", -3, START_MICROS + 1, START_MICROS - 999, START_MICROS + 81));

    assertThat(packAndUnpack(records))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrderElementsOf(records);
  }

  @Test
  void widensCallsAndShortensHashes() throws IOException {
    String id = "0abc" + "d".repeat(60);
    long digest = 0x8765_4321_fedc_ba98L;
    Read read =
        (Read)
            packAndUnpack(
                    List.of(
                        new Read(
                            createCall(199, 801, Outcome.OK, null),
                            Operation.CHECKOUT,
                            PATHS,
                            null,
                            new Position(40, id),
                            digest,
                            300,
                            5_000_001,
                            null)))
                .getFirst();

    assertThat(read.call()).isEqualTo(createCall(100, 900, Outcome.OK, null));
    assertThat(read.sizeBytes()).isEqualTo(5_100_000);
    assertThat(read.position().agreesWith(id)).isTrue();
    assertThat(read.position().agreesWith("0abd" + "d".repeat(60))).isFalse();
    assertThat(ContentDigest.matchesDigest(read.digest(), digest)).isTrue();
    assertThat(ContentDigest.matchesDigest(read.digest(), digest + 1)).isFalse();
  }

  @Test
  void rejectsAnotherTraceAndTruncatedFile() throws IOException {
    packAndUnpack(List.of());
    Path packed = directory.resolve("packed");
    Path output = directory.resolve("output");
    assertThatThrownBy(() -> PackedHistory.unpackHistory(packed, _ -> TRACE.reversed(), output))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("another trace");

    Files.write(packed, Arrays.copyOf(Files.readAllBytes(packed), (int) Files.size(packed) - 1));
    assertThatThrownBy(() -> PackedHistory.unpackHistory(packed, _ -> TRACE, output))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("truncated");
  }

  private static Call createCall(long startMicros, long endMicros, Outcome outcome, String error) {
    return new Call(
        7,
        Phase.REPLAY,
        "label",
        error != null,
        START_MICROS,
        START_MICROS + startMicros,
        START_MICROS + endMicros,
        outcome,
        error);
  }

  /** Returns the records between the header and the end. */
  private List<HistoryRecord> packAndUnpack(List<HistoryRecord> records) throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("history"), "node")) {
      records.forEach(writer::writeRecord);
      writer.writeRecord(new End(START_MICROS, 1, TRACE.size(), Map.of()));
    }
    PackedHistory.packHistory(
        directory.resolve("history"), _ -> TRACE, directory.resolve("packed"));
    PackedHistory.unpackHistory(
        directory.resolve("packed"), _ -> TRACE, directory.resolve("unpacked"));
    List<HistoryRecord> unpacked = new ArrayList<>();
    HistoryReader.readRecords(directory.resolve("unpacked"), unpacked::add);
    return unpacked.subList(1, unpacked.size() - 1);
  }
}
