package dev.piton.sim.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.local.RateSearch.Trial;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.08, 0.1, 0.37, 0.99})
  void findsCapacityWithinElevenPercentWithoutLargeOverload(double capacity) throws Exception {
    List<Trial> trials = runTrials(capacity);
    assertThat(RateSearch.selectTrial(trials).readFraction()).isBetween(capacity / 1.11, capacity);
    double maxFraction = Math.max(trials.getFirst().readFraction(), 1.5 * capacity);
    assertThat(trials)
        .allSatisfy(trial -> assertThat(trial.readFraction()).isLessThanOrEqualTo(maxFraction));
  }

  @Test
  void endsAtWholeTrace() throws Exception {
    assertThat(runTrials(5).getLast().readFraction()).isEqualTo(1);
  }

  @Test
  void selectsLowestTrialIfNoneIsSustained() throws Exception {
    List<Trial> trials = runTrials(0);
    assertThat(RateSearch.selectTrial(trials))
        .isEqualTo(trials.getLast())
        .matches(trial -> !trial.isSustained());
  }

  private static List<Trial> runTrials(double capacity) throws Exception {
    return RateSearch.runTrials(
        5500, 32, fraction -> new Trial(fraction, 0, 0, 0, fraction <= capacity, ""));
  }
}
