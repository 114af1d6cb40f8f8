package dev.piton.sim.history;

import dev.piton.sim.SimJson;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.TraceEvent;
import java.io.EOFException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores what the record of a read or a merge adds to its line of the trace. Every rounding widens
 * a call or shortens a hash, so it cannot make a correct history break a promise.
 */
@SuppressWarnings("EnumOrdinal") // PackedHistory.FORMAT_VERSION covers the order of the constants.
final class PackedJobs {
  private static final long TICK_MICROS = 100;

  /** The size limit of a small checkout is a multiple of it. */
  private static final long SIZE_UNIT_BYTES = 100_000;

  private static final int ID_PREFIX_BYTES = 2;
  private static final int COLD = 1;
  private static final int HAS_ERROR = 2;
  private static final int PINNED = 1;
  private static final int HAS_POSITION = 2;
  private static final int HAS_ID = 4;
  private static final int HAS_DIGEST = 8;
  private static final int HAS_RANGES = 16;

  private PackedJobs() {}

  static void packCall(Columns.Writer columns, Job job) {
    Call call = job.call();
    String error = call.error();
    columns.putNumber("outcome", call.outcome().ordinal());
    columns.putNumber("call_flags", (call.cold() ? COLD : 0) | (error == null ? 0 : HAS_ERROR));
    if (error != null) {
      columns.putText("error", error);
    }
    columns.putNumber("start", Math.floorDiv(call.startMicros() - call.dueMicros(), TICK_MICROS));
    columns.putNumber("end", Math.ceilDiv(call.endMicros() - call.dueMicros(), TICK_MICROS));
  }

  static Call unpackCall(Columns.Reader columns, TraceEvent.Job job, long runStartMicros)
      throws EOFException {
    long dueMicros = runStartMicros + job.atMicros();
    long flags = columns.takeNumber("call_flags");
    return new Call(
        job.host(),
        Phase.REPLAY,
        job.label(),
        (flags & COLD) != 0,
        dueMicros,
        dueMicros + TICK_MICROS * columns.takeNumber("start"),
        dueMicros + TICK_MICROS * columns.takeNumber("end"),
        Outcome.values()[(int) columns.takeNumber("outcome")],
        (flags & HAS_ERROR) == 0 ? null : columns.takeText("error"));
  }

  static void packRead(Columns.Writer columns, Read read) {
    String prefix = read.operation().getWireName() + "/";
    Long pinned = read.pinnedSequence();
    Position position = read.position();
    String changeset = position == null ? null : position.changeset();
    long[] ranges = read.blameRanges();
    columns.putNumber(
        prefix + "flags",
        (pinned == null ? 0 : PINNED)
            | (position == null ? 0 : HAS_POSITION)
            | (changeset == null ? 0 : HAS_ID)
            | (read.digest() == 0 ? 0 : HAS_DIGEST)
            | (ranges == null ? 0 : HAS_RANGES));
    if (pinned != null) {
      columns.putDelta("sequence", pinned);
    }
    if (position != null) {
      columns.putDelta("sequence", position.sequence());
    }
    if (changeset != null) {
      columns.putBits(
          "id", HexFormat.fromHexDigits(changeset, 0, 2 * ID_PREFIX_BYTES), ID_PREFIX_BYTES);
    }
    if (read.digest() != 0) {
      columns.putBits("digest", read.digest(), ContentDigest.SHORT_DIGEST_BYTES);
    }
    columns.putNumber(prefix + "files", read.fileCount());
    columns.putNumber(prefix + "size", Math.ceilDiv(read.sizeBytes(), SIZE_UNIT_BYTES));
    if (ranges != null) {
      columns.putNumber("range_count", ranges.length / 2);
      for (int index = 0; index < ranges.length; index += 2) {
        columns.putNumber("range_lines", ranges[index]);
        columns.putNumber("range_sequence", ranges[index + 1]);
      }
    }
    Large large = read.large();
    if (large != null) {
      columns.putNumber("via", large.plan().via().ordinal());
      columns.putNumber("reading", large.readingMicros() / 1000);
    }
  }

  static Read unpackRead(Columns.Reader columns, TraceEvent.Read job, Call call)
      throws EOFException {
    String prefix = job.operation().getWireName() + "/";
    long flags = columns.takeNumber(prefix + "flags");
    Long pinned = (flags & PINNED) == 0 ? null : columns.takeDelta("sequence");
    String changeset =
        (flags & HAS_ID) == 0
            ? null
            : HexFormat.of()
                .toHexDigits(columns.takeBits("id", ID_PREFIX_BYTES), 2 * ID_PREFIX_BYTES);
    return new Read(
        call,
        job.operation(),
        job.paths(),
        pinned,
        (flags & HAS_POSITION) == 0 ? null : new Position(columns.takeDelta("sequence"), changeset),
        (flags & HAS_DIGEST) == 0
            ? 0
            : columns.takeBits("digest", ContentDigest.SHORT_DIGEST_BYTES),
        columns.takeNumber(prefix + "files"),
        SIZE_UNIT_BYTES * columns.takeNumber(prefix + "size"),
        (flags & HAS_RANGES) == 0 ? null : unpackRanges(columns),
        unpackLarge(columns, job));
  }

  private static long[] unpackRanges(Columns.Reader columns) throws EOFException {
    long[] ranges = new long[2 * (int) columns.takeNumber("range_count")];
    for (int index = 0; index < ranges.length; index += 2) {
      ranges[index] = columns.takeNumber("range_lines");
      ranges[index + 1] = columns.takeNumber("range_sequence");
    }
    return ranges;
  }

  private static @Nullable Large unpackLarge(Columns.Reader columns, TraceEvent.Read job)
      throws EOFException {
    ReadPlan plan = job.plan();
    if (plan == null) {
      return null;
    }
    ReadPlan.Access via = ReadPlan.Access.values()[(int) columns.takeNumber("via")];
    return new Large(plan.withAccess(via), 1000 * columns.takeNumber("reading"));
  }

  /** Merges are few, so all but their calls and files stays JSON. */
  static void packMerge(Columns.Writer columns, Merge merge) {
    Call emptyCall = new Call(0, Phase.REPLAY, null, false, 0, 0, 0, Outcome.OK, null);
    columns.putText(
        "merge", SimJson.MAPPER.writeValueAsString(merge.withRequest(emptyCall, List.of())));
  }

  static Merge unpackMerge(Columns.Reader columns, TraceEvent.Merge job, Call call)
      throws EOFException {
    return SimJson.MAPPER
        .readValue(columns.takeText("merge"), Merge.class)
        .withRequest(call, job.files());
  }
}
