package dev.piton.sim.check;

import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceReader;
import dev.piton.sim.trace.TraceSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Writes the histories that a fleet would record if every job of a trace got its result at once.
 * The results come from the checker's own model, so they test its cost and not its logic. The
 * repository has one commit.
 */
final class FleetHistories {
  private static final long START_MICROS = 1_000_000;

  private final MainModel model;
  private final Map<String, Map<Long, Long>> linesByPath = new HashMap<>();
  private final Map<String, Long> indexedSequenceByPath = new HashMap<>();

  private final SampleModel samples;

  private FleetHistories(MainModel model, GitHistory git) {
    this.model = model;
    samples = new SampleModel(model, git);
  }

  private static Position createPosition(long sequence) {
    return new Position(
        sequence, HexFormat.of().toHexDigits(new SplittableRandom(sequence).nextLong()).repeat(4));
  }

  static List<Path> writeHistories(Path repository, Path trace, int hostCount, Path directory)
      throws IOException, InterruptedException {
    List<Merge> merges = new ArrayList<>();
    TraceSummary summary =
        TraceSummary.of(
            trace,
            event -> {
              if (event instanceof TraceEvent.Merge merge) {
                merges.add(createMerge(merge, merges.size() + 2, 0));
              }
            });
    HistoryIndex index = new HistoryIndex();
    merges.forEach(merge -> index.addRecord(0, merge));
    List<Path> files =
        IntStream.range(0, hostCount)
            .mapToObj(host -> directory.resolve(host + ".jsonl.gz"))
            .toList();
    List<HistoryWriter> writers = new ArrayList<>();
    try (GitHistory git = new GitHistory(repository);
        TraceReader reader = new TraceReader(trace)) {
      for (Path file : files) {
        writers.add(new HistoryWriter(file, Integer.toString(writers.size())));
      }
      FleetHistories fleet = new FleetHistories(new MainModel(git, index), git);
      int tip = 1;
      for (TraceEvent event = reader.readEvent(); event != null; event = reader.readEvent()) {
        if (event instanceof TraceEvent.Merge merge) {
          long contentDigest = fleet.model.findContentDigest(merges.get(tip - 1));
          writers.get(merge.host()).writeRecord(createMerge(merge, ++tip, contentDigest));
          writers
              .getFirst()
              .writeRecord(
                  new MainEntry(
                      tip,
                      createPosition(tip).changeset(),
                      createPosition(tip - 1).changeset(),
                      "key" + tip));
        } else if (event instanceof TraceEvent.Read read) {
          writers.get(read.host()).writeRecord(fleet.createRead(read, tip));
        }
      }
      writers
          .getFirst()
          .writeRecord(new Audit(2 * START_MICROS + summary.getDurationMicros(), tip));
      End end =
          new End(
              START_MICROS,
              summary.getDurationMicros(),
              summary.getReadCount() + merges.size(),
              Map.of());
      writers.forEach(writer -> writer.writeRecord(end));
    } finally {
      List<Future<?>> closeResults = new ArrayList<>();
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (HistoryWriter writer : writers) {
          closeResults.add(
              executor.submit(() -> {
                writer.close();
                return null;
              }));
        }
      }
      closeResults.forEach(Future::resultNow);
    }
    return files;
  }

  private static Call createCall(TraceEvent.Job job) {
    long dueMicros = START_MICROS + job.atMicros();
    return new Call(
        job.host(),
        Phase.REPLAY,
        job.label(),
        false,
        dueMicros,
        dueMicros,
        dueMicros + new SplittableRandom(dueMicros + job.host()).nextInt(80_000, 140_000),
        Outcome.OK,
        null);
  }

  private static Merge createMerge(TraceEvent.Merge merge, long sequence, long contentDigest) {
    return new Merge(
        createCall(merge),
        "key" + sequence,
        sequence - 1,
        merge.files(),
        contentDigest,
        1,
        createPosition(sequence),
        List.of(),
        List.of(),
        0);
  }

  private Read createRead(TraceEvent.Read read, long tip) {
    Integer sample = read.plan() == null ? null : read.plan().findSample();
    PathTotals totals =
        PathRules.removeOverlaps(read.paths()).stream()
            .map(path ->
                sample == null ? model.summarize(path, tip) : samples.summarize(path, sample, tip))
            .reduce(PathTotals.EMPTY, PathTotals::plus);
    String path = read.paths().getFirst();
    return new Read(
        createCall(read),
        read.operation(),
        read.paths(),
        null,
        createPosition(tip),
        read.operation().selectsPaths() ? totals.digest() : getBlob(path, tip).contentHash(),
        totals.fileCount(),
        7000 * totals.fileCount(),
        read.operation() == Operation.BLAME ? computeBlame(path, tip) : null,
        read.plan() == null ? null : new Large(read.plan(), 0));
  }

  /** Attributes each line to the first version of the file that had its text. */
  private long[] computeBlame(String path, long tip) {
    Map<Long, Long> sequenceByLineHash = linesByPath.computeIfAbsent(path, _ -> new HashMap<>());
    for (long sequence =
            indexedSequenceByPath.containsKey(path)
                ? model.findNextTouch(path, indexedSequenceByPath.get(path))
                : 1;
        sequence <= tip;
        sequence = model.findNextTouch(path, sequence)) {
      for (long lineHash : hashLines(path, sequence)) {
        sequenceByLineHash.putIfAbsent(lineHash, sequence);
      }
      indexedSequenceByPath.put(path, sequence);
    }
    List<Long> ranges = new ArrayList<>();
    for (long lineHash : hashLines(path, tip)) {
      Long sequence = sequenceByLineHash.get(lineHash);
      if (!ranges.isEmpty() && ranges.getLast().equals(sequence)) {
        ranges.set(ranges.size() - 2, ranges.get(ranges.size() - 2) + 1);
      } else {
        ranges.addAll(List.of(1L, sequence));
      }
    }
    return ranges.stream().mapToLong(Long::longValue).toArray();
  }

  private long[] hashLines(String path, long sequence) {
    return BlameModel.hashLines(model.readContent(getBlob(path, sequence)));
  }

  private Blob getBlob(String path, long sequence) {
    return (Blob) model.findFile(path, sequence);
  }
}
