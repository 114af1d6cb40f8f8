package dev.piton.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpMarginTest {
  @Test
  void boundsTheBytesThatANewVoterMayLack() {
    var margin = new CatchUpMargin();
    for (int count = 0; count < 100; count++) {
      margin.recordEntry(100);
    }
    assertThat(margin.getEntryCount()).isEqualTo(64);
    for (int count = 0; count < 40; count++) {
      margin.recordEntry(1 << 20);
    }
    assertThat(margin.getEntryCount()).isEqualTo(2);
  }
}
