package dev.piton.sim.bench;

import static dev.piton.sim.bench.PitonLandTarget.createChange;
import static dev.piton.sim.bench.PitonLandTarget.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures small lands beside large changes and a hot file, and on an old base. Each comparison
 * ends by checking all lands against main, and an instance runs one of them.
 */
final class LandScenarios {
  private static final int SMALL_WRITER_COUNT = 64;
  private static final int RACER_COUNT = 16;
  static final int WRITER_COUNT = SMALL_WRITER_COUNT + RACER_COUNT;

  private static final int SMALL_LANDS_PER_SECOND = 500;
  private static final Duration RACE_INTERVAL = Duration.ofMillis(20);
  private static final int REFACTORED_FILE_COUNT = 5000;
  private static final int DIRECTORY_FILE_COUNT = 150_000;
  private static final int BINARY_BYTES = 100_000_000;
  private static final int BASE_AGE = 100_000;
  private static final int OLD_BASE_SAMPLE_COUNT = 2000;

  /** One round of the work that runs beside the small lands. */
  private interface Disturbance {
    void runRound(LatencyRecorder latencies) throws IOException, InterruptedException;
  }

  private final PitonLandTarget target;
  private final String directory;
  private final Duration duration;
  private final LandLoad load;
  private int round;

  LandScenarios(PitonLandTarget target, String directory, Duration duration) {
    this.target = target;
    this.directory = directory;
    this.duration = duration;
    load = new LandLoad(target, directory + "-small", SMALL_WRITER_COUNT);
  }

  Comparison compareLargeChanges() throws IOException, InterruptedException {
    Disturbance refactoring =
        latencies ->
            landFiles(
                latencies,
                createFiles(
                    REFACTORED_FILE_COUNT,
                    index -> "refactored/m" + index / 100 + "/p" + index / 5 + "/File" + index));
    Disturbance wideDirectory =
        latencies ->
            landFiles(
                latencies,
                createFiles(DIRECTORY_FILE_COUNT, index -> "wide" + round + "/file" + index));
    Disturbance binary =
        latencies -> {
          byte[] content = new byte[BINARY_BYTES];
          new SplittableRandom(round).nextBytes(content);
          landFiles(latencies, List.of(createWrite(directory + "/binary", content)));
        };
    Figure undisturbed = measureUndisturbed(refactoring);
    List<Figure> figures =
        List.of(
            measureBeside("5000_files", refactoring),
            measureBeside("150000_files", wideDirectory),
            measureBeside("100_mb_binary", binary));
    checkLastFileConflict();
    load.checkMain();
    return Comparison.of("large_changes", "small lands' p99 ms", undisturbed, figures);
  }

  Comparison compareHotFile() throws IOException, InterruptedException {
    Figure undisturbed = measureUndisturbed(this::raceOnHotFile);
    Figure figure = measureBeside("hot_file", this::raceOnHotFile);
    load.checkMain();
    return Comparison.of("hot_file", "other lands' p99 ms", undisturbed, List.of(figure));
  }

  /** Half of the lands on each base replace a file, and half create one. */
  Comparison compareBaseAges() throws IOException, InterruptedException {
    IntFunction<String> paths = index -> "a/b/c/d/e/f/g/p" + index % 40 + "/File" + index;
    ChangesetId oldBase =
        landFiles(new LatencyRecorder(), createFiles(2 * OLD_BASE_SAMPLE_COUNT, paths));
    while (load.getAcknowledgedLands().getReceiptCount() <= BASE_AGE) {
      load.runLoop(Duration.ofSeconds(1));
    }
    List<FileEdit> files = new ArrayList<>(createFiles(4 * OLD_BASE_SAMPLE_COUNT, paths));
    LatencyRecorder onTip = new LatencyRecorder();
    LatencyRecorder onOldBase = new LatencyRecorder();
    ChangesetId tip = target.readMain().changeset();
    for (int index = 0; index < 2 * OLD_BASE_SAMPLE_COUNT; index++) {
      FileEdit file = index % 4 < 2 ? files.get(index) : files.get(files.size() - 1 - index);
      tip =
          index % 2 == 0
              ? landFiles(onTip, tip, List.of(file))
              : landFiles(onOldBase, oldBase, List.of(file));
    }
    load.checkMain();
    return Comparison.of(
        "old_base",
        "p50 ms",
        Figure.ofMedian(onTip, "piton"),
        List.of(Figure.ofMedian(onOldBase, "old_base")));
  }

  private Figure measureUndisturbed(Disturbance warmUp) throws IOException, InterruptedException {
    load.runLoop(duration);
    measureBeside("warm_up", warmUp);
    return measureBeside("piton", _ -> Thread.sleep(duration));
  }

  /** Repeats {@code disturbance} for the duration, while small lands arrive at a fixed rate. */
  private Figure measureBeside(String method, Disturbance disturbance)
      throws IOException, InterruptedException {
    LatencyRecorder own = new LatencyRecorder();
    LatencyRecorder small;
    try (LoadDriver loop =
        LoadDriver.startOpenLoop(SMALL_WRITER_COUNT, SMALL_LANDS_PER_SECOND, load::landNextEdit)) {
      long deadlineNanos = System.nanoTime() + duration.toNanos();
      do {
        disturbance.runRound(own);
      } while (System.nanoTime() - deadlineNanos < 0);
      small = loop.stopWorkers();
    }
    Map<String, Double> details = Figure.describeLatencies(small);
    if (own.getCount() > 0) {
      Figure.describeLatencies(own).forEach((name, value) -> details.put("own_" + name, value));
    }
    return Figure.of(method, small.getPercentileMillis(99), details);
  }

  /** Records the latencies of the conflicts. */
  private void raceOnHotFile(LatencyRecorder latencies) throws IOException, InterruptedException {
    ChangesetId base = target.readMain().changeset();
    String path = directory + "/hot/File.java";
    String keyPrefix = createKey();
    Queue<String> receipts = new ConcurrentLinkedQueue<>();
    Tasks.runAll(
        IntStream.range(SMALL_WRITER_COUNT, WRITER_COUNT).boxed().toList(),
        writerIndex -> {
          String key = keyPrefix + "-" + writerIndex;
          Change change = createChange(base, key, List.of(createWrite(path, key.getBytes(UTF_8))));
          long startNanos = System.nanoTime();
          LandResult result = target.landChange(writerIndex, change);
          if (result instanceof LandResult.Landed landed) {
            receipts.add(PitonLandTarget.formatReceipt(change, landed));
          } else {
            latencies.addNanos(System.nanoTime() - startNanos);
            checkConflict(result, RepositoryPath.of(path));
          }
        });
    if (receipts.size() != 1) {
      throw new IOException("base=" + base + " has winner_count=" + receipts.size() + ", not 1");
    }
    load.getAcknowledgedLands().addReceipt(receipts.remove());
    Thread.sleep(RACE_INTERVAL);
  }

  /** The check of main then shows that none of the change has landed. */
  private void checkLastFileConflict() throws IOException, InterruptedException {
    Change change =
        createChange(
            target.readMain().changeset(),
            createKey(),
            createFiles(DIRECTORY_FILE_COUNT, index -> "rejected/file" + index));
    RepositoryPath lastPath = change.files().getLast().path();
    landFiles(new LatencyRecorder(), List.of(createWrite(lastPath.toString(), new byte[1])));
    checkConflict(target.landChange(SMALL_WRITER_COUNT, change), lastPath);
  }

  private static void checkConflict(LandResult result, RepositoryPath path) throws IOException {
    if (!result.equals(new LandResult.Conflict(List.of(path)))) {
      throw new IOException("expected a conflict at path=" + path + ", not result=" + result);
    }
  }

  private List<FileEdit> createFiles(int fileCount, IntFunction<String> paths) {
    return IntStream.range(0, fileCount)
        .mapToObj(index ->
            createWrite(
                directory + "/" + paths.apply(index),
                ("round " + round + ", file " + index + "\n").getBytes(UTF_8)))
        .toList();
  }

  private ChangesetId landFiles(LatencyRecorder latencies, List<FileEdit> files)
      throws IOException, InterruptedException {
    return landFiles(latencies, target.readMain().changeset(), files);
  }

  private ChangesetId landFiles(LatencyRecorder latencies, ChangesetId base, List<FileEdit> files)
      throws IOException, InterruptedException {
    Change change = createChange(base, createKey(), files);
    long startNanos = System.nanoTime();
    LandResult.Landed landed = target.landWithoutConflict(SMALL_WRITER_COUNT, change);
    latencies.addNanos(System.nanoTime() - startNanos);
    load.getAcknowledgedLands().addReceipt(PitonLandTarget.formatReceipt(change, landed));
    return landed.changeset();
  }

  private String createKey() {
    return directory + "-" + round++;
  }
}
