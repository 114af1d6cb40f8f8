package dev.piton.api.visibility;

import dev.piton.api.Tip;

final class VisibilityFixtures {
  private VisibilityFixtures() {}

  static Tip createTip(long sequence) {
    return new Tip(Tip.GENESIS.changeset(), sequence, Tip.GENESIS.root());
  }

  static long convertMillis(long millis) {
    return millis * 1_000_000;
  }
}
