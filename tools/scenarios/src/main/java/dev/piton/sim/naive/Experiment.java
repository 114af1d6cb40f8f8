package dev.piton.sim.naive;

import java.io.IOException;
import java.util.SequencedMap;

/** One workload that both designs run. A wrong response throws. */
interface Experiment {
  enum Design {
    NAIVE,
    PITON
  }

  String getName();

  /** Runs the workload once, and returns the same measures for either design. */
  SequencedMap<String, Double> runRound(Design design) throws IOException, InterruptedException;
}
