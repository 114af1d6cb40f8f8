package dev.piton.api.visibility;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** The true time and the only source of randomness of one simulation. */
final class EventLoop {
  private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long eventCount;

  EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowNanos() {
    return nowNanos;
  }

  void scheduleTask(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  /** Runs {@code task} for ever, at exponentially distributed intervals. */
  void repeatTask(long meanIntervalNanos, Runnable task) {
    scheduleTask(
        (long) (random.nextExponential() * (double) meanIntervalNanos),
        () -> {
          task.run();
          repeatTask(meanIntervalNanos, task);
        });
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.element().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /** Returns a value from 0 to {@code max}, inclusive. */
  long drawUpTo(long max) {
    return random.nextLong(max + 1);
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<? extends T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
