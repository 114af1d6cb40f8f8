package dev.piton.sim;

/** Validates the numeric options of simulator commands. */
public final class OptionRanges {
  private OptionRanges() {}

  /**
   * Throws {@link InvalidInputException} unless {@code value} is from {@code min} to {@code max}.
   */
  public static void checkRange(String name, Number value, int min, int max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new InvalidInputException(
          name + "=" + value + " is not between " + min + " and " + max);
    }
  }
}
