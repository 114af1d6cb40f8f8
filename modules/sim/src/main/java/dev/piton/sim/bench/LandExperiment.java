package dev.piton.sim.bench;

import dev.piton.sim.bench.BenchmarkReport.Figure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs phases "scenario:variant:seconds" on one cluster, and then checks main. */
public final class LandExperiment {
  private LandExperiment() {}

  public static void main(String[] phases) throws Exception {
    Path file = Path.of(System.getenv("PITON_EXPERIMENT_FILE"));
    String directory = "x" + Long.toString(System.currentTimeMillis(), 36);
    try (StoreClients stores =
            new StoreClients(System.getenv("PITON_URL"), System.getenv("PITON_TOKEN"), null);
        PitonLandTarget target = new PitonLandTarget(stores, directory, 256)) {
      LandScenarios scenarios = new LandScenarios(target, directory, Duration.ZERO);
      Map<Integer, LandLoad> loads = new HashMap<>();
      for (String phase : phases) {
        String[] parts = phase.split(":");
        Files.move(
            Files.writeString(Path.of(file + ".new"), parts[1]), file, StandardCopyOption.ATOMIC_MOVE);
        Thread.sleep(120);
        Duration duration = Duration.ofSeconds(Long.parseLong(parts[2]));
        long startMillis = System.currentTimeMillis();
        String result;
        if (parts[0].equals("check")) {
          scenarios.load.checkMain();
          result = "passed";
        } else if (parts[0].equals("catchup")) {
          long startNanos = System.nanoTime();
          var sequences =
              stores.getStores().stream().mapToLong(store -> store.readRecentTip().sequence()).summaryStatistics();
          for (var store : stores.getStores()) {
            while (store.readRecentTip().sequence() < sequences.getMax()) {
              Thread.sleep(5);
            }
          }
          long lag = sequences.getMax() - sequences.getMin();
          result = "%.0f %d".formatted(lag * 1e9 / (System.nanoTime() - startNanos), lag);
        } else if (parts[0].equals("sleep")) {
          Thread.sleep(duration);
          continue;
        } else if (parts[0].startsWith("w")) {
          int count = Integer.parseInt(parts[0].substring(1));
          LandLoad load =
              loads.computeIfAbsent(
                  count,
                  _ -> new LandLoad(target, directory + "-" + count, count, scenarios.load.getLedger()));
          Figure figure;
          try (ReplicaSampler sampler = new ReplicaSampler(stores.getStores(), List.of())) {
            figure = load.measureRate("piton", duration);
            sampler.addDetails(figure.details());
          }
          Map<String, Double> details = figure.details();
          result =
              "%.0f %.0f %.0f %.0f %.1f %.0f"
                  .formatted(
                      figure.value(),
                      details.get("p99_ms"),
                      details.get("max_gap_ms"),
                      details.get("max_store_lag"),
                      details.get("read_main_p99_ms"),
                      details.get("failed_reads"));
        } else {
          Figure figure = scenarios.measurePhase(parts[0], duration);
          Map<String, Double> details = figure.details();
          result =
              "%.1f %.1f %.0f %.0f"
                  .formatted(
                      figure.value(),
                      details.get("p50_ms"),
                      details.get("max_ms"),
                      details.getOrDefault("own_p50_ms", 0.0));
        }
        System.out.println("RESULT " + startMillis + " " + parts[0] + ":" + parts[1] + " " + result);
      }
    }
    System.exit(0);
  }
}
