package dev.piton.server.observability;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Registers values that are read only during a scrape, and so cost nothing on the hot path. */
public final class Meters {
  private final MeterRegistry registry;

  /** Micrometer refers weakly to the source of a counter. */
  private final List<DoubleSupplier> counterSources = new ArrayList<>();

  public Meters(MeterRegistry registry) {
    this.registry = registry;
  }

  public void addGauge(String name, String description, Supplier<Number> source, String... tags) {
    Gauge.builder("piton." + name, source).description(description).tags(tags).register(registry);
  }

  /** The counter is reported for as long as this object is reachable. */
  public void addCounter(String name, String description, DoubleSupplier source, String... tags) {
    counterSources.add(source);
    int index = counterSources.size() - 1;
    FunctionCounter.builder(
            "piton." + name, counterSources, sources -> sources.get(index).getAsDouble())
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
