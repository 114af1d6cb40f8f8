package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Delays, reorders and loses messages. A call whose request or response is lost never returns. */
final class SimulatedTransport {
  private record Link(SimulatedMachine source, SimulatedMachine target) {}

  private final EventLoop loop;
  private final Scenario scenario;
  private final Map<Link, Long> linkDelayNanos = new HashMap<>();
  private double stallProbability;
  private long shortcutEndNanos;

  SimulatedTransport(EventLoop loop, Scenario scenario) {
    this.loop = loop;
    this.scenario = scenario;
  }

  void setStallProbability(double probability) {
    stallProbability = probability;
  }

  /** Removes the minimum delays between regions, which makes every declaration false. */
  void shortenPaths(long durationNanos) {
    shortcutEndNanos = loop.getNowNanos() + durationNanos;
  }

  /** Runs {@code handler} on {@code server}, and passes its result to {@code callback}. */
  <T> void callServer(
      SimulatedMachine client,
      SimulatedMachine server,
      Consumer<Consumer<T>> handler,
      Consumer<T> callback) {
    int expectedRestartCount = client.getRestartCount();
    sendMessage(
        client,
        server,
        () ->
            handler.accept(result -> {
              if (client.getRestartCount() == expectedRestartCount) {
                sendMessage(server, client, () -> callback.accept(result));
              }
            }));
  }

  private void sendMessage(SimulatedMachine source, SimulatedMachine target, Runnable task) {
    if (!source.isConnected()
        || !target.isConnected()
        || loop.drawChance(scenario.lossProbability())) {
      return;
    }
    long delayNanos = loop.drawUpTo(scenario.hopJitterNanos());
    if (source.getRegion() != target.getRegion() && loop.getNowNanos() >= shortcutEndNanos) {
      delayNanos +=
          scenario.getMinDelayNanos(source.getRegion(), target.getRegion())
              + linkDelayNanos.computeIfAbsent(
                  new Link(source, target), _ -> loop.drawUpTo(scenario.pathJitterNanos()))
              + loop.drawUpTo(scenario.pathJitterNanos());
    }
    if (loop.drawChance(stallProbability)) {
      delayNanos += loop.drawUpTo(convertMillis(600));
    }
    target.runAfter(delayNanos, task);
  }
}
