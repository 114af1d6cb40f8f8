package dev.piton.sim.history;

import static java.util.Objects.requireNonNull;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.SimJson;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Header;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Sample;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.TraceEvent;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A history without what its machine's trace already says, for collection from many machines. Jobs
 * of the trace, counters and clock probes are stored by column; any other record stays JSON.
 */
public final class PackedHistory {
  private static final int FORMAT_VERSION = 1;

  /** Counters keep three decimals, which is a millisecond of CPU time. */
  private static final double COUNTER_SCALE = 1000;

  /** Returns the jobs that a machine ran, in the order of its trace. */
  public interface JobSource {
    List<TraceEvent.Job> readJobs(String machine) throws IOException;
  }

  /** What a line of a trace and its record have in common. */
  private record Request(
      long atMicros, int host, Operation operation, @Nullable String label, List<?> arguments) {
    static Request of(TraceEvent.Job job) {
      List<?> arguments =
          switch (job) {
            case TraceEvent.Read read -> read.paths();
            case TraceEvent.Merge merge -> merge.files();
            case TraceEvent.Watch watch -> watch.paths();
          };
      return new Request(job.atMicros(), job.host(), job.operation(), job.label(), arguments);
    }
  }

  private PackedHistory() {}

  public static void packHistory(Path history, JobSource trace, Path packed) throws IOException {
    List<HistoryRecord> records = new ArrayList<>();
    HistoryReader.readRecords(history, records::add);
    String machine = ((Header) records.removeFirst()).machine();
    End end = (End) records.stream().filter(End.class::isInstance).findFirst().orElseThrow();
    List<TraceEvent.Job> jobs = trace.readJobs(machine);
    Columns.Writer columns = new Columns.Writer();
    columns.putNumber("header", FORMAT_VERSION);
    columns.putText("header", machine);
    columns.putNumber("header", end.startMicros());
    columns.putNumber("header", hashJobs(jobs));

    Map<Request, Deque<Integer>> indexesByRequest = new HashMap<>();
    for (int index = 0; index < jobs.size(); index++) {
      indexesByRequest
          .computeIfAbsent(Request.of(jobs.get(index)), _ -> new ArrayDeque<>())
          .add(index);
    }
    Map<Integer, Job> recordsByIndex = new TreeMap<>();
    Map<String, Integer> sourceIndexes = new HashMap<>();
    for (HistoryRecord record : records) {
      Deque<Integer> indexes = indexesByRequest.get(findRequest(record, end.startMicros()));
      Integer index = indexes == null ? null : takeIndex(indexes, jobs, (Job) record);
      if (index != null) {
        recordsByIndex.put(index, (Job) record);
      } else if (record instanceof Sample sample) {
        packSample(columns, sourceIndexes, sample);
      } else if (record instanceof ClockProbe probe) {
        packProbe(columns, sourceIndexes, probe);
      } else {
        columns.putText("json", formatRecord(record));
      }
    }
    recordsByIndex.forEach((index, job) -> {
      columns.putDelta("job_index", index);
      PackedJobs.packCall(columns, job);
      if (job instanceof Read read) {
        PackedJobs.packRead(columns, read);
      } else {
        PackedJobs.packMerge(columns, (Merge) job);
      }
    });
    columns.writeTo(Files.newOutputStream(packed));
  }

  private static @Nullable Request findRequest(HistoryRecord record, long startMicros) {
    List<?> arguments =
        record instanceof Read read
            ? read.paths()
            : record instanceof Merge merge ? merge.files() : null;
    return arguments != null && record instanceof Job job && job.call().phase() == Phase.REPLAY
        ? new Request(
            job.call().dueMicros() - startMicros,
            job.call().host(),
            job.operation(),
            job.call().label(),
            arguments)
        : null;
  }

  /** Removes the line of {@code job}. The large jobs of a stampede differ only in their plans. */
  private static @Nullable Integer takeIndex(
      Deque<Integer> indexes, List<TraceEvent.Job> jobs, Job job) {
    ReadPlan recorded =
        job instanceof Read read && read.large() != null ? read.large().plan() : null;
    for (Integer index : indexes) {
      ReadPlan traced = jobs.get(index) instanceof TraceEvent.Read line ? line.plan() : null;
      if (recorded == null
          ? traced == null
          : traced != null && traced.withAccess(recorded.via()).equals(recorded)) {
        indexes.remove(index);
        return index;
      }
    }
    return null;
  }

  /**
   * Writes {@code history}, with the records in another order.
   *
   * @throws InvalidInputException if {@code packed} is damaged, or was packed with another trace
   */
  public static void unpackHistory(Path packed, JobSource trace, Path history) throws IOException {
    try (InputStream input = Files.newInputStream(packed)) {
      Columns.Reader columns = new Columns.Reader(input);
      if (columns.takeNumber("header") != FORMAT_VERSION) {
        throw new InvalidInputException("history=" + packed + " was packed by another release");
      }
      String machine = columns.takeText("header");
      long startMicros = columns.takeNumber("header");
      List<TraceEvent.Job> jobs = trace.readJobs(machine);
      if (columns.takeNumber("header") != hashJobs(jobs)) {
        throw new InvalidInputException(
            "history=%s was packed with another trace for node=%s".formatted(packed, machine));
      }
      try (HistoryWriter writer = new HistoryWriter(history, machine)) {
        while (columns.hasMore("job_index")) {
          TraceEvent.Job job = jobs.get((int) columns.takeDelta("job_index"));
          Call call = PackedJobs.unpackCall(columns, job, startMicros);
          writer.writeRecord(
              job instanceof TraceEvent.Read read
                  ? PackedJobs.unpackRead(columns, read, call)
                  : PackedJobs.unpackMerge(columns, (TraceEvent.Merge) job, call));
        }
        List<HistoryRecord> sources = new ArrayList<>();
        while (columns.hasMore("source")) {
          writer.writeRecord(unpackSeriesRecord(columns, sources));
        }
        while (columns.hasMore("json")) {
          writer.writeRecord(parseRecord(columns.takeText("json")));
        }
      }
    } catch (ZipException | EOFException e) {
      throw new InvalidInputException(
          "history=" + packed + " is truncated or is not a packed history: " + e.getMessage());
    }
  }

  /** Stores which series the next values belong to, and a new series as a record of zeros. */
  private static int packSource(
      Columns.Writer columns, Map<String, Integer> indexes, HistoryRecord template) {
    String json = formatRecord(template);
    if (indexes.putIfAbsent(json, indexes.size()) == null) {
      columns.putText("template", json);
    }
    int index = requireNonNull(indexes.get(json));
    columns.putNumber("source", index);
    return index;
  }

  private static void packSample(
      Columns.Writer columns, Map<String, Integer> indexes, Sample sample) {
    Map<String, Double> zeros = new TreeMap<>(sample.counters());
    zeros.replaceAll((_, _) -> 0.0);
    String prefix =
        packSource(
                columns,
                indexes,
                new Sample(0, sample.node(), sample.tier(), sample.region(), zeros))
            + "/";
    columns.putDelta(prefix, sample.atMicros() / 1000);
    int counterIndex = 0;
    for (String counter : zeros.keySet()) {
      columns.putDelta(
          prefix + counterIndex++,
          Math.round(requireNonNull(sample.counters().get(counter)) * COUNTER_SCALE));
    }
  }

  private static void packProbe(
      Columns.Writer columns, Map<String, Integer> indexes, ClockProbe probe) {
    String prefix =
        packSource(columns, indexes, new ClockProbe(probe.reference(), probe.clockId(), 0, 0, 0))
            + "/";
    columns.putDelta(prefix + "send", probe.sendMicros());
    columns.putDelta(prefix + "offset", probe.referenceMicros() - probe.sendMicros());
    columns.putDelta(prefix + "duration", probe.receiveMicros() - probe.sendMicros());
  }

  private static HistoryRecord unpackSeriesRecord(
      Columns.Reader columns, List<HistoryRecord> sources) throws EOFException {
    int index = (int) columns.takeNumber("source");
    if (index == sources.size()) {
      sources.add(parseRecord(columns.takeText("template")));
    }
    String prefix = index + "/";
    if (sources.get(index) instanceof ClockProbe probe) {
      long sendMicros = columns.takeDelta(prefix + "send");
      return new ClockProbe(
          probe.reference(),
          probe.clockId(),
          sendMicros,
          sendMicros + columns.takeDelta(prefix + "offset"),
          sendMicros + columns.takeDelta(prefix + "duration"));
    }
    Sample sample = (Sample) sources.get(index);
    Map<String, Double> counters = new LinkedHashMap<>();
    for (String counter : sample.counters().keySet()) {
      counters.put(counter, columns.takeDelta(prefix + counters.size()) / COUNTER_SCALE);
    }
    return new Sample(
        1000 * columns.takeDelta(prefix), sample.node(), sample.tier(), sample.region(), counters);
  }

  private static long hashJobs(List<TraceEvent.Job> jobs) {
    long hash = 0;
    for (TraceEvent.Job job : jobs) {
      hash = 31 * hash + ContentDigest.hashText(Request.of(job).toString());
    }
    return hash;
  }

  private static String formatRecord(HistoryRecord record) {
    return SimJson.MAPPER.writerFor(HistoryRecord.class).writeValueAsString(record);
  }

  private static HistoryRecord parseRecord(String json) {
    return SimJson.MAPPER.readValue(json, HistoryRecord.class);
  }
}
