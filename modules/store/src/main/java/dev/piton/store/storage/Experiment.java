package dev.piton.store.storage;

/** The losing sides of journal/land-rate.md, selected by the variable PITON_EXPERIMENT. */
public final class Experiment {
  private static final String NAME = String.valueOf(System.getenv("PITON_EXPERIMENT"));

  private Experiment() {}

  public static boolean isEnabled(String name) {
    return NAME.equals(name);
  }
}
