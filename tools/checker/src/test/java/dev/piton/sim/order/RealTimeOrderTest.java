package dev.piton.sim.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.HistoryRecord.ClockProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RealTimeOrderTest {
  private static final int MACHINE_COUNT = 6;
  private static final int COMMIT_COUNT = 400;
  private static final long COMMIT_PERIOD_MICROS = 20_000;
  private static final long DURATION_MICROS = COMMIT_COUNT * COMMIT_PERIOD_MICROS;
  private static final int MAX_ONE_WAY_MICROS = 5_000;
  private static final long HOUR_MICROS = 3_600_000_000L;

  @Property(seed = "1", tries = 200)
  void acceptsLinearizableFleetAndBoundsItsOffsets(@ForAll long seed, @ForAll boolean hasProbes) {
    Fleet fleet = new Fleet(seed, HOUR_MICROS, 0).addMerges(0).addReads(0);
    RealTimeOrder order =
        (hasProbes ? fleet.addProbes() : fleet).solve(new ClockAssumptions(null, 0));

    assertThat(order.contradictions()).isEmpty();
    ClockOffset origin =
        order.offsets().stream()
            .filter(offset -> offset.minMs().equals(offset.maxMs()))
            .findFirst()
            .orElseThrow();
    assertThat(order.offsets())
        .hasSize(MACHINE_COUNT + (hasProbes ? 1 : 0))
        .allSatisfy(offset -> {
          assertThat((fleet.getOffset(offset.machine()) - fleet.getOffset(origin.machine())) / 1e3)
              .isBetween(offset.minMs(), offset.maxMs());
          assertThat(offset.maxMs() - offset.minMs()).isLessThan(20);
        });
  }

  @Property(seed = "2", tries = 200)
  void acceptsDriftAndErrorWithinBounds(@ForAll long seed, @ForAll boolean statesError) {
    // The drift adds up to 400 ms, which no constant offset explains.
    Fleet fleet = new Fleet(seed, 100_000, 50_000).addMerges(0).addReads(0).addProbes();
    Duration maxError = statesError ? Duration.ofMillis(510) : null;

    assertThat(fleet.solve(new ClockAssumptions(maxError, 50_100)).contradictions()).isEmpty();
  }

  @Property(seed = "3", tries = 200)
  void reportsInjectedStaleReadWhateverTheOffsets(
      @ForAll long seed, @ForAll @IntRange(min = 10, max = COMMIT_COUNT - 10) int tip) {
    Fleet fleet = new Fleet(seed, HOUR_MICROS, 400).addMerges(0).addReads(0);
    // It begins 20 ms after the commit that it misses.
    long startMicros = fleet.readClock(0, (tip + 1) * COMMIT_PERIOD_MICROS);
    fleet.timelines.getFirst().addMiss("injected", startMicros, tip);

    assertThat(fleet.solve(ClockAssumptions.UNKNOWN_OFFSETS).contradictions())
        .singleElement()
        .satisfies(contradiction ->
            assertThat(contradiction.message())
                .contains("0 injected at start_micros=" + startMicros + " missed sequence=" + tip)
                .contains("had seen sequence="));
  }

  @Property(seed = "4", tries = 50)
  void reportsAlwaysStaleMachineOnlyIfItIsAnchored(@ForAll long seed) {
    ClockAssumptions unknown = ClockAssumptions.UNKNOWN_OFFSETS;
    Fleet unanchored = new Fleet(seed, 1000, 0).addMerges(1).addReads(100_000);
    assertThat(unanchored.timelines).filteredOn(Timeline::isUnanchored).hasSize(1);
    assertThat(unanchored.solve(unknown).contradictions()).isEmpty();

    Fleet merging = new Fleet(seed, HOUR_MICROS, 0).addMerges(0).addReads(100_000);
    assertThat(merging.solve(unknown).contradictions()).isNotEmpty();
    Fleet probing = new Fleet(seed, HOUR_MICROS, 0).addMerges(1).addReads(100_000).addProbes();
    assertThat(probing.solve(unknown).contradictions())
        .isNotEmpty()
        .allMatch(contradiction -> contradiction.message().contains("clock_probe"));
    Fleet bounded = new Fleet(seed, 1000, 0).addMerges(1).addReads(100_000);
    assertThat(bounded.solve(new ClockAssumptions(Duration.ofMillis(50), 500)).contradictions())
        .isNotEmpty();
  }

  @Example
  void blamesBoundsForProbesThatContradictThem() {
    Timeline timeline = new Timeline("host");
    timeline.addProbe(new ClockProbe("reference", 1, 0, 500, 1000));
    timeline.addProbe(new ClockProbe("reference", 1, 1_000_000, 1_100_500, 1_001_000));

    assertThat(
            RealTimeOrder.solve(List.of(timeline), ClockAssumptions.UNKNOWN_OFFSETS)
                .contradictions())
        .singleElement()
        .matches(contradiction -> contradiction.operations().isEmpty());
  }

  /** Machines named by their index. Sequence N commits at the true time N periods. */
  private static final class Fleet {
    private static final String REFERENCE = "reference";

    private final Random random;
    private final List<Timeline> timelines = new ArrayList<>();
    private final long[] offsetMicros;
    private final long[] driftPpm;

    Fleet(long seed, long maxOffsetMicros, int maxDriftPpm) {
      random = new Random(seed);
      offsetMicros = random.longs(MACHINE_COUNT, 0, maxOffsetMicros).toArray();
      driftPpm = random.longs(MACHINE_COUNT, 0, maxDriftPpm + 1).toArray();
      for (int machine = 0; machine < MACHINE_COUNT; machine++) {
        timelines.add(new Timeline(Integer.toString(machine)));
      }
    }

    long getOffset(String machine) {
      return machine.equals(REFERENCE) ? 0 : offsetMicros[Integer.parseInt(machine)];
    }

    long readClock(int machine, long trueMicros) {
      return trueMicros + offsetMicros[machine] + trueMicros * driftPpm[machine] / 1_000_000;
    }

    private long drawDelay() {
      return random.nextInt(100, MAX_ONE_WAY_MICROS);
    }

    Fleet addMerges(int firstMachine) {
      for (long sequence = 1; sequence <= COMMIT_COUNT; sequence++) {
        int machine = random.nextInt(firstMachine, MACHINE_COUNT);
        long commitMicros = sequence * COMMIT_PERIOD_MICROS;
        Timeline timeline = timelines.get(machine);
        timeline.addLandedMerge(readClock(machine, commitMicros - drawDelay()), sequence);
        timeline.addObservation("merge", readClock(machine, commitMicros + drawDelay()), sequence);
      }
      return this;
    }

    /** Machine 0 gets main as it was {@code staleMicros} earlier. */
    Fleet addReads(long staleMicros) {
      for (int count = 0; count < 5 * COMMIT_COUNT; count++) {
        int machine = random.nextInt(MACHINE_COUNT);
        long atMicros = random.nextLong(staleMicros, DURATION_MICROS);
        long tip = (atMicros - (machine == 0 ? staleMicros : 0)) / COMMIT_PERIOD_MICROS;
        Timeline timeline = timelines.get(machine);
        timeline.addMiss("cat", readClock(machine, atMicros - drawDelay()), tip + 1);
        timeline.addObservation("cat", readClock(machine, atMicros + drawDelay()), tip);
      }
      return this;
    }

    Fleet addProbes() {
      for (int machine = 0; machine < MACHINE_COUNT; machine++) {
        for (long atMicros = 0; atMicros < DURATION_MICROS; atMicros += DURATION_MICROS / 4) {
          long sendMicros = readClock(machine, atMicros - drawDelay());
          long receiveMicros = readClock(machine, atMicros + drawDelay());
          timelines
              .get(machine)
              .addProbe(new ClockProbe(REFERENCE, 1, sendMicros, atMicros, receiveMicros));
        }
      }
      return this;
    }

    RealTimeOrder solve(ClockAssumptions bounds) {
      return RealTimeOrder.solve(timelines, bounds);
    }
  }
}
