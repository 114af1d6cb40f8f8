package dev.piton.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A layout is written as one digit for the region of each voter. */
class StoreLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0         | 1 in region 0. Main survives the loss of no store. The loss of region 0 stops main, and can lose
          00011     | 3+2 in regions 0 and 1. Main survives the loss of any 2 stores. The loss of region 0 stops main, and can lose
          0011      | any one store. The loss of region 0 or 1 stops main, but loses no acknowledged land.
          000112    | The loss of region 0 stops main, but loses no acknowledged land.
          012       | any one store, or of any one region. While region 0, 1 or 2 is down, restart no other store.
          01201     | 2+2+1 in regions 0, 1 and 2. Main survives the loss of any 2 stores, or of any one region. While region 0 or 1 is down
          012012012 | any 4 stores, or of any one region and one more store.
          """)
  void describesWhatTheVotersSurvive(String regions, String expected) {
    assertThat(parseLayout(regions).describeTolerance()).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "00112, 0112, false",
    "00112, 001122, false",
    "0112, 112, true",
    "000112, 0000112, true",
    "000, 0001, false",
    "0011, 001, true"
  })
  void regressionIsAMajorityWhereThereWasNone(String before, String after, boolean isRegression) {
    assertThat(parseLayout(after).findRegression(parseLayout(before)).isPresent())
        .isEqualTo(isRegression);
  }

  private static StoreLayout parseLayout(String regions) {
    return new StoreLayout(regions.chars().mapToObj(digit -> digit - '0').toList());
  }

  @Test
  void namesTheOnlyRegionWithCentralCaches() {
    StoreLayout layout = new StoreLayout(List.of(0, 1, 2));

    assertThat(layout.describeTolerance(List.of(1, 1)))
        .contains("every central cache is in region 1");
    assertThat(layout.describeTolerance(List.of(0, 1))).isEqualTo(layout.describeTolerance());
  }
}
