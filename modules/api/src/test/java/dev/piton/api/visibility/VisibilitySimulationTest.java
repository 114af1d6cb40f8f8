package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.visibility.VisibilityChecker.StaleReadError;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the state machines in a simulated cluster. A seed determines the whole run. {@code
 * -Dpiton.seed=N -Dpiton.seedCount=M} selects others.
 */
final class VisibilitySimulationTest {
  private static final long FIRST_SEED = Long.getLong("piton.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("piton.seedCount", 100);

  /** The limit for finding an injected fault. The rarest shows in 3% of the seeds. */
  private static final int MAX_SEARCH_SEED = 500;

  @Test
  void returnsNoStaleTipUnderFaults() {
    List<String> violations =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(seed -> findViolation(seed, InjectedFault.NONE))
            .flatMap(Optional::stream)
            .toList();
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void detectsInjectedFault(InjectedFault fault) {
    assertThat(
            LongStream.rangeClosed(1, MAX_SEARCH_SEED)
                .anyMatch(seed -> findViolation(seed, fault).isPresent()))
        .isTrue();
  }

  @Test
  void servesRemoteReadsLocallyWithoutFaults() {
    EventLoop loop = new EventLoop(1);
    SimulatedCluster cluster =
        new SimulatedCluster(loop, Scenario.createNominal(), InjectedFault.NONE);
    loop.runFor(convertMillis(2000));
    long warmupReadCount = cluster.getRemoteHostReadCount();
    long warmupLocalCount = countLocalReads(cluster);

    loop.runFor(convertMillis(20_000));

    long readCount = cluster.getRemoteHostReadCount() - warmupReadCount;
    assertThat(readCount).isGreaterThan(2000);
    assertThat(countLocalReads(cluster) - warmupLocalCount).isGreaterThan(readCount * 98 / 100);
    assertThat(cluster.nodes)
        .noneMatch(
            node -> node instanceof SimulatedCache cache && cache.getContradictionCount() > 0);
  }

  private static long countLocalReads(SimulatedCluster cluster) {
    return cluster.regionCaches.stream().mapToLong(SimulatedCache::getLocalReadCount).sum();
  }

  private static Optional<String> findViolation(long seed, InjectedFault fault) {
    try {
      runSimulation(seed, fault);
      return Optional.empty();
    } catch (StaleReadError e) {
      return Optional.of("seed=" + seed + ": " + e.getMessage());
    }
  }

  /** Each run has a subset, so that two kinds often coincide. */
  private static List<FaultKind> selectFaultKinds(EventLoop loop, InjectedFault fault) {
    return fault == InjectedFault.NONE
        ? Stream.of(FaultKind.values()).filter(_ -> loop.drawChance(0.4)).toList()
        : fault.listTriggers();
  }

  private static void runSimulation(long seed, InjectedFault fault) {
    EventLoop loop = new EventLoop(seed);
    Scenario scenario = Scenario.drawScenario(loop);
    SimulatedCluster cluster = new SimulatedCluster(loop, scenario, fault);
    VisibilityFaultInjector injector = new VisibilityFaultInjector(cluster, scenario);
    loop.runFor(convertMillis(500));
    injector.startFaults(selectFaultKinds(loop, fault));
    loop.runFor(convertMillis(4000));
    if (loop.drawChance(0.05)) {
      // Another tier may freeze once the hosts have replaced all their samples.
      injector.stopFaults();
      loop.runFor(convertMillis(12_000));
      injector.startFaults(selectFaultKinds(loop, fault));
      loop.runFor(convertMillis(4000));
    }
    injector.stopFaults();

    VisibilityChecker checker = cluster.context.checker();
    long sequence = checker.getAcknowledgedSequence();
    long readCount = checker.getReadCount();
    while (checker.getAcknowledgedSequence() == sequence || checker.getReadCount() == readCount) {
      assertThat(loop.getNowNanos())
          .as("time to resume lands and reads, seed=%d", seed)
          .isLessThan(convertMillis(30_000));
      loop.runFor(convertMillis(100));
    }
  }
}
