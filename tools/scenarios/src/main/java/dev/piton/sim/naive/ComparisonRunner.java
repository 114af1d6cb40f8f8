package dev.piton.sim.naive;

import dev.piton.cluster.ClusterShape;
import dev.piton.sim.OptionRanges;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.naive.DesignComparison.Row;
import dev.piton.sim.naive.Experiment.Design;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs tip stampede, merge contention and deep walks with a naive design and with Piton's. */
public record ComparisonRunner(
    int jobCount, int writerCount, int writeSeconds, int roundCount, int roundTripMillis) {
  private static final int MAX_HOSTS_PER_REGION = 50;

  public ComparisonRunner {
    OptionRanges.checkRange("stampede_jobs", jobCount, 1, 10_000);
    OptionRanges.checkRange("writers", writerCount, 1, 1000);
    OptionRanges.checkRange("write_duration_seconds", writeSeconds, 1, 60);
    OptionRanges.checkRange("rounds", roundCount, 1, 100);
    OptionRanges.checkRange("round_trip_ms", roundTripMillis, 0, 500);
  }

  /** Starts a cluster in {@code directory}, and stops it before returning. */
  public DesignComparison runComparison(Path executable, Path directory, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("Starting the cluster");
    try (ClusterFixture fixture = new ClusterFixture(executable, directory)) {
      fixture.createIfAbsent(ClusterShape.of(3, 1, TraceEvent.REGION_COUNT, 1, 0));
      fixture.routeLinks();
      fixture.startNodes();
      fixture.getNetwork().setRoundTrip(Duration.ofMillis(roundTripMillis));
      int hostsPerRegion =
          Math.min(
              MAX_HOSTS_PER_REGION,
              Math.ceilDiv(Math.max(jobCount, writerCount), TraceEvent.REGION_COUNT));
      ExperimentClients clients =
          ExperimentClients.open(fixture, TraceEvent.REGION_COUNT * hostsPerRegion);
      List<Row> rows = new ArrayList<>();
      rows.addAll(runRounds(new TipStampede(clients, jobCount), progress));
      rows.addAll(
          runRounds(
              new MergeContention(clients, writerCount, Duration.ofSeconds(writeSeconds)),
              progress));
      rows.addAll(runRounds(new DeepWalks(clients), progress));
      return new DesignComparison(rows);
    }
  }

  /** Alternates the designs, after an unreported round of each that warms up the JVMs. */
  List<Row> runRounds(Experiment experiment, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept("Measuring: " + experiment.getName());
    experiment.runRound(Design.NAIVE);
    experiment.runRound(Design.PITON);
    Map<String, Row> rows = new LinkedHashMap<>();
    for (int round = 0; round < roundCount; round++) {
      for (Design design : Design.values()) {
        experiment
            .runRound(design)
            .forEach((measure, value) -> {
              Row row =
                  rows.computeIfAbsent(
                      measure,
                      _ ->
                          new Row(
                              experiment.getName(), measure, new ArrayList<>(), new ArrayList<>()));
              (design == Design.NAIVE ? row.naive() : row.piton()).add(value);
            });
      }
    }
    return List.copyOf(rows.values());
  }
}
