package dev.piton.sim.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceReader;
import dev.piton.sim.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultScheduleTest {
  private static final int DURATION_SECONDS = 10_000;

  @Test
  void seedKeepsItsFaults() {
    FaultSchedule schedule = new FaultSchedule(new SplittableRandom(1), 6);
    assertThat(
            IntStream.range(0, 200)
                .boxed()
                .flatMap(second -> schedule.drawFault(second, DURATION_SECONDS).stream())
                .limit(4)
                .map(fault -> fault.describeAction() + " " + fault.target()))
        .containsExactly(
            "corrupt store-leader",
            "hang-disk store-leader",
            "hang-disk store-leader",
            "corrupt store-leader");
  }

  @Test
  void drawsEveryActionInAFormThatATraceKeeps(@TempDir Path directory) throws IOException {
    FaultSchedule schedule = new FaultSchedule(new SplittableRandom(1), 6);
    List<TraceEvent.Fault> faults =
        IntStream.range(0, DURATION_SECONDS)
            .boxed()
            .flatMap(second -> schedule.drawFault(second, DURATION_SECONDS).stream())
            .toList();
    assertThat(faults).extracting(TraceEvent.Fault::action).containsAll(FaultSchedule.ACTIONS);

    Path trace = directory.resolve("trace");
    try (TraceWriter writer = new TraceWriter(trace)) {
      for (TraceEvent.Fault fault : faults) {
        writer.writeEvent(fault);
      }
    }
    try (TraceReader reader = new TraceReader(trace)) {
      for (TraceEvent.Fault fault : faults) {
        assertThat(reader.readEvent()).isEqualTo(fault);
      }
    }
  }
}
