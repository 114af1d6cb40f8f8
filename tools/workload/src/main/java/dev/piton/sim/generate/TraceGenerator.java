package dev.piton.sim.generate;

import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a seeded trace one second at a time. Arrivals are Poisson, and hosts are uniform. */
public final class TraceGenerator {
  private static final int STAMPEDE_PERIOD_SECONDS = 10;
  private static final int STAMPEDE_OFFSET_SECONDS = 5;

  /** A stampede follows its merge by about the time that the merge takes to land. */
  private static final int STAMPEDE_DELAY_MILLIS = 150;

  private static final double STACKS_PER_MERGE = 0.5;
  private static final double WATCHES_PER_SECOND = 2;
  private static final int CHECKOUT_KIND_COUNT = 2000;
  private static final double PINNED_READ_FRACTION = 0.05;

  /** A file that the trace added can be deleted once this many newer ones follow it. */
  private static final int MIN_ADDED_FILE_COUNT = 50;

  private static final double REPLACED_FRACTION_PER_MINUTE = 0.1;
  private static final double LARGE_JOBS_PER_SECOND = 290;
  private static final int LARGE_STAMPEDE_FILE_COUNT = 10_000;
  private static final int SCATTERED_FILE_COUNT = 5000;
  private static final int SCATTERED_PERIOD_SECONDS = 60;
  private static final int SCATTERED_OFFSET_SECONDS = 12;

  private final PathCatalog catalog;

  private final TraceShape shape;
  private final SplittableRandom random;
  private final List<List<String>> checkoutKinds;
  private final Deque<String> addedFiles = new ArrayDeque<>();
  private final FaultSchedule faults;
  private final HostSchedule hosts;
  private TraceSegment segment;
  private @Nullable LargeSelections largeSelections;

  private TraceGenerator(PathCatalog catalog, TraceSegment firstSegment, TraceShape shape) {
    this.catalog = catalog;
    this.segment = firstSegment;
    this.shape = shape;
    random = new SplittableRandom(shape.seed() * 31 + segment.workload().name().hashCode());
    faults = new FaultSchedule(random, shape.hostCount());
    hosts = new HostSchedule(random, shape.hostCount());
    checkoutKinds = Stream.generate(this::drawCheckoutPaths).limit(CHECKOUT_KIND_COUNT).toList();
  }

  public static void generate(Path file, PathCatalog catalog, Workload workload, TraceShape shape)
      throws IOException {
    generate(
        file, catalog, List.of(new TraceSegment(null, workload, shape.durationSeconds())), shape);
  }

  /** Writes {@code segments} one after another. The same paths are popular in all of them. */
  public static void generate(
      Path file, PathCatalog catalog, List<TraceSegment> segments, TraceShape shape)
      throws IOException {
    TraceGenerator generator = new TraceGenerator(catalog, segments.getFirst(), shape);
    try (TraceWriter writer = new TraceWriter(file)) {
      int second = 0;
      for (TraceSegment segment : segments) {
        generator.segment = segment;
        for (int endSecond = second + segment.durationSeconds(); second < endSecond; second++) {
          for (TraceEvent event : generator.drawSecond(second, endSecond)) {
            writer.writeEvent(event);
          }
        }
      }
    }
  }

  private List<TraceEvent> drawSecond(int second, int endSecond) {
    List<TraceEvent> events = new ArrayList<>();
    hosts.beginSecond(second * 1_000_000L);
    double replacedFraction =
        Objects.requireNonNullElse(
            shape.replacedFraction(),
            segment.workload() == Workload.FULL ? REPLACED_FRACTION_PER_MINUTE : 0);
    if (replacedFraction > 0) {
      drawArrivals(second, replacedFraction * shape.hostCount() / 60)
          .forEach(atMicros -> hosts.drawReplacement(atMicros).ifPresent(events::add));
    }
    double fleetFactor = shape.jobRateFactor() * shape.hostCount() / 1000;
    double largeFactor = shape.largeJobRateFactor() * segment.largeJobRateFactor();
    for (long atMicros : drawArrivals(second, segment.workload().jobsPerSecond * fleetFactor)) {
      events.add(drawRead(atMicros));
    }
    double mergeRate =
        Objects.requireNonNullElse(shape.mergesPerSecond(), segment.workload().mergesPerSecond);
    for (long atMicros : drawArrivals(second, mergeRate)) {
      events.add(drawMerge(atMicros));
    }
    if (segment.workload().stampedeJobCount > 0
        && second % STAMPEDE_PERIOD_SECONDS == STAMPEDE_OFFSET_SECONDS) {
      double jobCount = segment.workload().stampedeJobCount * fleetFactor;
      if (segment.workload() == Workload.LARGE_STAMPEDE) {
        addLargeStampede(events, second, Math.round(jobCount * largeFactor));
      } else {
        addStampede(events, second, Math.round(jobCount));
      }
    }
    if (segment.workload() == Workload.FULL) {
      for (long atMicros :
          drawArrivals(second, LARGE_JOBS_PER_SECOND * fleetFactor * largeFactor)) {
        events.add(
            createLargeJob(atMicros, getLargeSelections().drawPaths(random), segment.label()));
      }
      if (second % SCATTERED_PERIOD_SECONDS == SCATTERED_OFFSET_SECONDS && mergeRate > 0) {
        events.add(createScatteredMerge(second));
      }
    }
    if (segment.workload() == Workload.FAULTS) {
      drawArrivals(second, STACKS_PER_MERGE * mergeRate)
          .forEach(atMicros -> events.add(drawStack(atMicros)));
      drawArrivals(second, WATCHES_PER_SECOND).forEach(atMicros -> events.add(drawWatch(atMicros)));
      faults.drawFault(second, endSecond).ifPresent(events::add);
    }
    events.sort(Comparator.comparingLong(TraceEvent::atMicros));
    return events;
  }

  private List<Long> drawArrivals(int second, double perSecond) {
    List<Long> arrivals = new ArrayList<>();
    for (double offset = random.nextExponential() / perSecond;
        offset < 1;
        offset += random.nextExponential() / perSecond) {
      arrivals.add((second * 1000L + (long) (offset * 1000)) * 1000);
    }
    return arrivals;
  }

  private TraceEvent drawRead(long atMicros) {
    Integer lag = random.nextDouble() < PINNED_READ_FRACTION ? random.nextInt(10) : null;
    if (segment.workload() == Workload.DEEP) {
      String file = pickUniform(catalog.getDeepFiles());
      String parent = PathCatalog.getParent(file);
      return createRead(
          atMicros, List.of(parent.isEmpty() ? file : parent), file, lag, segment.label());
    }
    return createRead(
        atMicros, pickZipf(checkoutKinds), pickZipf(catalog.getFiles()), lag, segment.label());
  }

  /** Creates a checkout of {@code paths} (60%), or a cat (30%) or blame (10%) of {@code file}. */
  private TraceEvent createRead(
      long atMicros,
      List<String> paths,
      String file,
      @Nullable Integer lag,
      @Nullable String label) {
    int percentile = random.nextInt(100);
    Operation operation =
        percentile < 60 ? Operation.CHECKOUT : percentile < 90 ? Operation.CAT : Operation.BLAME;
    List<String> selected = operation == Operation.CHECKOUT ? paths : List.of(file);
    boolean usesGit =
        operation == Operation.CHECKOUT
            && lag == null
            && shape.gitFraction() > 0
            && random.nextDouble() < shape.gitFraction();
    ReadPlan plan =
        usesGit
            ? new ReadPlan(ReadPlan.Pattern.ALL, pickUniform(ReadPlan.Access.GIT_CHOICES), 0)
            : null;
    return new TraceEvent.Read(atMicros, drawHost(), operation, selected, lag, label, plan);
  }

  private List<String> drawCheckoutPaths() {
    return Stream.generate(() -> pickUniform(catalog.getJobDirectories()))
        .limit(random.nextInt(2, 5))
        .distinct()
        .toList();
  }

  private TraceEvent drawStack(long atMicros) {
    TraceEvent.Merge merge = drawMerge(atMicros);
    return new TraceEvent.Merge(
        atMicros,
        merge.host(),
        merge.baseLag(),
        merge.files(),
        random.nextInt(1, 5),
        segment.formatLabel("stack"));
  }

  /** Draws up to 3 paths of any depth; none selects the whole repository. */
  private TraceEvent drawWatch(long atMicros) {
    List<String> paths = new ArrayList<>();
    for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
      List<String> names = List.of(pickUniform(catalog.getFiles()).split("/", -1));
      paths.add(String.join("/", names.subList(0, 1 + random.nextInt(names.size()))));
    }
    int lag = Distributions.drawLogNormal(random, 8, 1.5, 0, 500);
    return new TraceEvent.Watch(
        atMicros, drawHost(), paths, lag, random.nextInt(1000, 10_000), segment.label());
  }

  private TraceEvent.Merge drawMerge(long atMicros) {
    List<ScriptedEdit> files =
        segment.workload() == Workload.DEEP
            ? new ArrayList<>(List.of(createEdit(pickUniform(catalog.getDeepFiles()))))
            : drawEdits();
    if (random.nextInt(5) == 0) {
      boolean binary = random.nextInt(10) == 0;
      String path =
          "%s.%08x%s"
              .formatted(files.getFirst().path(), random.nextInt(), binary ? ".bin" : ".txt");
      int size = Distributions.drawLogNormal(random, binary ? 30_000 : 3000, 1.3, 60, 2_000_000);
      files.add(new ScriptedEdit(path, ScriptedEdit.Action.ADD, size, random.nextInt(1 << 30)));
      addedFiles.add(path);
    } else if (addedFiles.size() > MIN_ADDED_FILE_COUNT && random.nextInt(10) == 0) {
      files.add(new ScriptedEdit(addedFiles.remove(), ScriptedEdit.Action.DELETE, 0, 0));
    }
    int medianLag = segment.workload() == Workload.CONTENTION ? 30 : 8;
    int baseLag = Distributions.drawLogNormal(random, medianLag, 1.5, 0, 500);
    return new TraceEvent.Merge(atMicros, drawHost(), baseLag, files, segment.label());
  }

  private List<ScriptedEdit> drawEdits() {
    List<String> files = catalog.getFiles();
    return new ArrayList<>(
        Arrays.stream(
                Distributions.drawChangedFiles(
                    random, files.size(), RepositoryShape.MAX_CHANGE_FILE_COUNT))
            .map(this::avoidScatteredFile)
            .distinct()
            .mapToObj(index -> createEdit(files.get(index)))
            .toList());
  }

  private ScriptedEdit createEdit(String path) {
    return new ScriptedEdit(
        path,
        ScriptedEdit.Action.EDIT,
        Distributions.drawEditSize(random),
        random.nextInt(1 << 30));
  }

  private void addStampede(List<TraceEvent> events, int second, long jobCount) {
    // Uniformly drawn files on a fresh base rarely conflict, so the stampede has new objects.
    List<String> files =
        IntStream.generate(() -> random.nextInt(catalog.getFiles().size()))
            .limit(3)
            .map(this::avoidScatteredFile)
            .distinct()
            .mapToObj(catalog.getFiles()::get)
            .toList();
    events.add(createFreshMerge(second, files, "stampede"));
    List<String> paths = files.stream().map(catalog::findJobPath).distinct().toList();
    for (long job = 0; job < jobCount; job++) {
      long atMicros = drawStampedeTime(second);
      events.add(
          createRead(atMicros, paths, pickUniform(files), null, segment.formatLabel("stampede")));
    }
  }

  private void addLargeStampede(List<TraceEvent> events, int second, long jobCount) {
    List<String> paths = getLargeSelections().drawPaths(random, LARGE_STAMPEDE_FILE_COUNT);
    List<String> selected =
        catalog.getFiles().stream()
            .filter(file ->
                paths.stream()
                    .anyMatch(path ->
                        file.equals(path)
                            || (file.startsWith(path) && file.startsWith("/", path.length()))))
            .toList();
    List<String> files = Stream.generate(() -> pickUniform(selected)).limit(3).distinct().toList();
    events.add(createFreshMerge(second, files, "stampede"));
    for (long job = 0; job < jobCount; job++) {
      events.add(createLargeJob(drawStampedeTime(second), paths, segment.formatLabel("stampede")));
    }
  }

  private long drawStampedeTime(int second) {
    return (second * 1000L + random.nextInt(STAMPEDE_DELAY_MILLIS, 1000)) * 1000;
  }

  private TraceEvent createFreshMerge(int second, List<String> files, String label) {
    List<ScriptedEdit> edits = files.stream().map(this::createEdit).toList();
    return new TraceEvent.Merge(
        second * 1_000_000L, drawHost(), 0, edits, segment.formatLabel(label));
  }

  private TraceEvent createScatteredMerge(int second) {
    List<String> files = catalog.getFiles();
    List<String> scattered =
        IntStream.iterate(0, index -> index < files.size(), index -> index + getScatteredStride())
            .limit(SCATTERED_FILE_COUNT)
            .mapToObj(files::get)
            .toList();
    return createFreshMerge(second, scattered, "scattered");
  }

  private int getScatteredStride() {
    return Math.max(10, catalog.getFiles().size() / SCATTERED_FILE_COUNT);
  }

  /** Other merges leave the scattered land's files alone, or it would always end in a conflict. */
  private int avoidScatteredFile(int fileIndex) {
    return segment.workload() == Workload.FULL && fileIndex % getScatteredStride() == 0
        ? Math.min(fileIndex + 1, catalog.getFiles().size() - 1)
        : fileIndex;
  }

  /** A job names its paths to a mount unless it learns them as it reads. */
  private TraceEvent createLargeJob(long atMicros, List<String> paths, @Nullable String label) {
    ReadPlan.Pattern reads = pickUniform(List.of(ReadPlan.Pattern.values()));
    ReadPlan.Access via =
        switch (reads) {
          case ALL -> random.nextBoolean() ? ReadPlan.Access.CHECKOUT : ReadPlan.Access.MOUNT;
          case TENTH -> ReadPlan.Access.MOUNT;
          case CHAIN -> ReadPlan.Access.LAZY_MOUNT;
        };
    ReadPlan plan = new ReadPlan(reads, via, random.nextInt(ReadPlan.SAMPLE_COUNT));
    return new TraceEvent.Read(atMicros, drawHost(), Operation.LARGE, paths, null, label, plan);
  }

  private LargeSelections getLargeSelections() {
    if (largeSelections == null) {
      largeSelections = new LargeSelections(catalog, shape.seed());
    }
    return largeSelections;
  }

  private int drawHost() {
    return hosts.drawHost();
  }

  private <T> T pickUniform(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private <T> T pickZipf(List<T> items) {
    int rank = Distributions.drawZipf(random, items.size());
    return items.get(Distributions.scatterRank(rank, items.size()));
  }
}
