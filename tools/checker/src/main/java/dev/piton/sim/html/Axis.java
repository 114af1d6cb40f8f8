package dev.piton.sim.html;

import java.util.Collection;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** The scale of a plot, from its first tick to its last. There are at least two ticks. */
record Axis(List<Double> ticks, boolean isLogarithmic) {
  private static final int MAX_STEP_COUNT = 5;
  private static final double MIN_LOGARITHMIC_VALUE = 0.01;

  /** Covers 0 and {@code values} in steps of 1, 2 or 5 times a power of ten. */
  static Axis createLinear(Collection<Double> values) {
    double max = values.stream().filter(value -> value > 0).max(Double::compare).orElse(1.0);
    double power = Math.pow(10, Math.floor(Math.log10(max / MAX_STEP_COUNT)));
    double step =
        DoubleStream.of(power, 2 * power, 5 * power)
            .filter(candidate -> candidate * MAX_STEP_COUNT >= max)
            .findFirst()
            .orElse(10 * power);
    return new Axis(
        IntStream.rangeClosed(0, (int) Math.ceil(max / step))
            .mapToObj(index -> index * step)
            .toList(),
        false);
  }

  /** Covers the positive {@code values} in powers of ten. */
  static Axis createLogarithmic(Collection<Double> values) {
    double[] exponents =
        values.stream()
            .filter(value -> value > 0)
            .mapToDouble(value -> Math.log10(Math.max(value, MIN_LOGARITHMIC_VALUE)))
            .toArray();
    int first = (int) Math.floor(DoubleStream.of(exponents).min().orElse(0));
    int last = (int) Math.ceil(DoubleStream.of(exponents).max().orElse(0));
    return new Axis(
        IntStream.rangeClosed(first, Math.max(last, first + 1))
            .mapToObj(exponent -> Math.pow(10, exponent))
            .toList(),
        true);
  }

  /** Returns the position of {@code value}, clamped to 0 at the first tick and 1 at the last. */
  double getFraction(double value) {
    double min = ticks.getFirst();
    double max = ticks.getLast();
    double clamped = Math.clamp(value, min, max);
    return isLogarithmic ? Math.log(clamped / min) / Math.log(max / min) : clamped / max;
  }
}
