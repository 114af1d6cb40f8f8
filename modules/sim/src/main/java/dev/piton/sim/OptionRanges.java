package dev.piton.sim;

import dev.piton.model.PitonException;

/** Validates the numeric options of simulator commands. */
public final class OptionRanges {
  private OptionRanges() {}

  /** Throws INVALID_REQUEST unless {@code value} is from {@code min} to {@code max}. */
  public static void checkRange(String name, Number value, int min, int max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw PitonException.invalidRequest(
          name + "=" + value + " is not between " + min + " and " + max);
    }
  }
}
