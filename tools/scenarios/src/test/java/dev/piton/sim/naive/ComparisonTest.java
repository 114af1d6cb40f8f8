package dev.piton.sim.naive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.sim.naive.DesignComparison.Row;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  @Test
  void alternatesDesignsAndOmitsTheWarmUp() throws IOException, InterruptedException {
    Experiment experiment =
        new Experiment() {
          private double callCount;

          @Override
          public String getName() {
            return "failure";
          }

          @Override
          public SequencedMap<String, Double> runRound(Design design) {
            return new LinkedHashMap<>(Map.of("call", ++callCount));
          }
        };
    assertThat(new ComparisonRunner(1, 1, 1, 2, 0).runRounds(experiment, _ -> {}))
        .containsExactly(new Row("failure", "call", List.of(3.0, 5.0), List.of(4.0, 6.0)));
  }

  @Test
  void showsTheMedianAndTheRange() {
    Row row = new Row("failure", "measure", List.of(9000.0, 1.5, 20.0), List.of(1.0, 1.0, 1.0));
    assertThat(new DesignComparison(List.of(row)).formatLines().getLast())
        .matches("\\| failure +\\| measure +\\| 20 \\(1\\.5 to 9,000\\) +\\| 1 +\\|");
  }

  @Test
  void rejectsAnOptionOutOfRange() {
    assertThatThrownBy(() -> new ComparisonRunner(1, 0, 1, 1, 0))
        .hasMessage("writers=0 is not between 1 and 1000");
  }
}
