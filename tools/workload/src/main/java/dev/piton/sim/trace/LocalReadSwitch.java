package dev.piton.sim.trace;

/** Switches local reads on or off, on one store after another. */
public record LocalReadSwitch(boolean isEnabled, Method method) {
  /** How a store learns its new configuration. */
  public enum Method {
    /** SIGTERM, then a start with the new file. */
    RESTART,
    /** The running store reloads the file. */
    RELOAD
  }
}
