package dev.piton.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.git.JgitEnvironment;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import dev.piton.sim.generate.TraceGenerator;
import dev.piton.sim.generate.TraceShape;
import dev.piton.sim.generate.Workload;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dpiton.fleet.seconds=600 -Dpiton.fleet.scale=10} checks a whole peak run. */
class FleetHistoryTest {
  static {
    JgitEnvironment.install(1);
  }

  private static final int HOST_COUNT = 1000;

  @Test
  void checksOneHistoryForEachOfThousandHosts(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path repository = directory.resolve("repo.git");
    double scale = Double.parseDouble(System.getProperty("piton.fleet.scale", "0.02"));
    RepositoryGenerator.generate(
        repository, RepositoryShape.ofScale(1, scale, false).withCommitCount(1));
    Path trace = directory.resolve("peak.jsonl");
    TraceGenerator.generate(
        trace,
        new PathCatalog(repository),
        Workload.FULL,
        new TraceShape(1, HOST_COUNT, Integer.getInteger("piton.fleet.seconds", 4), 1, null));

    List<Path> histories = FleetHistories.writeHistories(repository, trace, HOST_COUNT, directory);
    Report report =
        ReportBuilder.buildReport(repository, histories, ClockAssumptions.UNKNOWN_OFFSETS);

    assertThat(report.promises().values())
        .allSatisfy(result -> assertThat(result.examples()).isEmpty());
    assertThat(report.failures()).isEmpty();
    assertThat(report.jobsPerSecond()).isGreaterThan(4500);
    assertThat(report.operations().get("large").count()).isGreaterThan(1000);
  }
}
