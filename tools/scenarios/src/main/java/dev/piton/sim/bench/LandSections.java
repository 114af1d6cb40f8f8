package dev.piton.sim.bench;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.MachineResources;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sections that only land, and so can run on any cluster. */
public final class LandSections {
  static final String CHECKED_LANDS = "checked_lands";
  static final List<Section> SCENARIOS = List.of(Section.HOT, Section.AGED, Section.LARGE);

  private final StoreClients stores;
  private final String directoryPrefix;
  private final Duration duration;
  private final Consumer<String> progress;

  LandSections(
      StoreClients stores, String directoryPrefix, Duration duration, Consumer<String> progress) {
    this.stores = stores;
    this.directoryPrefix = directoryPrefix;
    this.duration = duration;
    this.progress = progress;
  }

  /** Runs {@code sections} on a running cluster, whose main keeps their changesets. */
  public static BenchmarkReport measureDeployment(
      StoreClients stores,
      Set<Section> sections,
      int writerCount,
      Duration duration,
      Duration landDuration,
      @Nullable Integer offeredRate,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    BenchmarkOptions.checkLoad(duration, landDuration, writerCount);
    if (offeredRate != null) {
      BenchmarkOptions.checkRange("land-rate", offeredRate, 1_000_000);
    }
    for (Section section : sections) {
      if (section != Section.LANDS && section != Section.DRAFTS && !SCENARIOS.contains(section)) {
        throw PitonException.invalidRequest(
            "section=" + section + " needs the benchmark's own cluster");
      }
    }
    String prefix =
        "benchmark-"
            + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX)
            + "-"
            + stores.getShard().index();
    LandSections lands = new LandSections(stores, prefix, duration, progress);
    List<Comparison> comparisons = new ArrayList<>(lands.compareScenarios(sections));
    if (sections.contains(Section.DRAFTS)) {
      comparisons.add(lands.measureDrafts(writerCount, landDuration, offeredRate));
    }
    if (sections.contains(Section.LANDS)) {
      Figure rate = lands.measureRate(writerCount, landDuration, offeredRate, List.of());
      comparisons.add(Comparison.of("lands", "lands/s", rate, List.of()));
    }
    return new BenchmarkReport(
        Map.of("machine", MachineResources.describeMachine(), "directory_prefix", prefix),
        comparisons);
  }

  List<Comparison> compareScenarios(Set<Section> sections)
      throws IOException, InterruptedException {
    List<Comparison> comparisons = new ArrayList<>();
    for (Section section : SCENARIOS.stream().filter(sections::contains).toList()) {
      progress.accept("Measuring section " + section);
      String directory = directoryPrefix + "-" + section;
      try (PitonLandTarget target =
          new PitonLandTarget(stores, directory, LandScenarios.WRITER_COUNT)) {
        LandScenarios scenarios = new LandScenarios(target, directory, duration);
        comparisons.add(
            switch (section) {
              case HOT -> scenarios.compareHotFile();
              case AGED -> scenarios.compareBaseAges();
              default -> scenarios.compareLargeChanges();
            });
      }
    }
    return comparisons;
  }

  /** Returns lands per second, with the lag of the stores and of {@code caches} meanwhile. */
  Figure measureRate(
      int writerCount,
      Duration landDuration,
      @Nullable Integer offeredRate,
      List<? extends Repository> caches)
      throws IOException, InterruptedException {
    String directory = directoryPrefix + "-lands";
    try (PitonLandTarget target = new PitonLandTarget(stores, directory, writerCount)) {
      LandLoad load = new LandLoad(target, directory, writerCount);
      Figure figure = measureLoad(load, landDuration, offeredRate, caches);
      addStoreDetails(figure.details(), target.readMain().sequence());
      return checkLoad(load, figure, CHECKED_LANDS);
    }
  }

  /** Returns drafts per second, each of which rewrites a file that main has. */
  Comparison measureDrafts(int writerCount, Duration loadDuration, @Nullable Integer offeredRate)
      throws IOException, InterruptedException {
    String directory = directoryPrefix + "-drafts";
    LandLoad lands;
    try (PitonLandTarget target = new PitonLandTarget(stores, directory, writerCount)) {
      lands = new LandLoad(target, directory, writerCount);
      lands.writeAllFiles();
    }
    try (PitonDraftTarget target = new PitonDraftTarget(stores, directory, writerCount)) {
      LandLoad load = lands.continueOn(target);
      Figure figure = measureLoad(load, loadDuration, offeredRate, List.of());
      return Comparison.of(
          "drafts", "drafts/s", checkLoad(load, figure, "checked_drafts"), List.of());
    }
  }

  private Figure measureLoad(
      LandLoad load,
      Duration loadDuration,
      @Nullable Integer offeredRate,
      List<? extends Repository> caches)
      throws IOException, InterruptedException {
    progress.accept("Warming up");
    load.measureRate("piton", duration, offeredRate);
    progress.accept("Writing for " + loadDuration.toSeconds() + " s");
    try (ReplicaSampler sampler = new ReplicaSampler(stores.getStores(), caches)) {
      Figure figure = load.measureRate("piton", loadDuration, offeredRate);
      sampler.addDetails(figure.details());
      return figure;
    }
  }

  private Figure checkLoad(LandLoad load, Figure figure, String countName)
      throws IOException, InterruptedException {
    long writeCount = load.getAcknowledgedLands().getReceiptCount();
    progress.accept(
        "Checking %d writes, made at %.0f a second".formatted(writeCount, figure.value()));
    load.checkMain();
    figure.details().put(countName, (double) writeCount);
    return figure;
  }

  private void addStoreDetails(Map<String, Double> details, long tipSequence) {
    OptionalDouble batchCount = stores.readMetric("piton_land_batches_total");
    OptionalDouble swapCount = stores.readMetric("piton_land_swaps_total");
    if (batchCount.isPresent() && swapCount.isPresent()) {
      details.put("batches", batchCount.getAsDouble());
      details.put("swaps", swapCount.getAsDouble());
    }
    stores
        .readMetric("piton_blame_sequence")
        .ifPresent(sequence -> details.put("blame_lag", Math.max(0, tipSequence - sequence)));
    stores
        .readMetric("piton_git_sequence")
        .ifPresent(sequence -> details.put("git_lag", Math.max(0, tipSequence - sequence)));
  }
}
