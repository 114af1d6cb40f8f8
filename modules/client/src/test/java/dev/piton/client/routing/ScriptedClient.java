package dev.piton.client.routing;

import dev.piton.client.routing.EndpointHealth.Status;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.ProbeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A selector on a manual clock, with nodes whose responses to probes a test sets. */
final class ScriptedClient {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private record Behavior(ProbeResult result, long latencyMillis) {}

  final EndpointSelector<String> selector;
  final AttemptPlanner.Context<String> context;
  final List<String> probed = new ArrayList<>();

  private final RoutingPolicy policy;
  private final Map<String, Behavior> behaviors = new HashMap<>();
  private final Map<String, Long> probeStartMillis = new LinkedHashMap<>();
  private long nowMillis;

  /** Starts with every node ready at 1 ms, and measured. */
  ScriptedClient(RoutingPolicy policy, String... nodes) {
    this(policy, 1, nodes);
  }

  ScriptedClient(RoutingPolicy policy, long seed, String... nodes) {
    this.policy = policy;
    Random random = new Random(seed);
    selector = new EndpointSelector<>(policy, this::getNanos, random);
    context = new AttemptPlanner.Context<>(selector, new HedgeBudget(0), this::getNanos, random);
    selector.replaceEndpoints(List.of(nodes));
    for (String node : nodes) {
      setLatency(node, 1);
    }
    advanceMillis(10);
    probed.clear();
  }

  private long getNanos() {
    return nowMillis * NANOS_PER_MILLI;
  }

  void setLatency(String node, long latencyMillis) {
    behaviors.put(node, new Behavior(ProbeResult.READY, latencyMillis));
  }

  void setResult(String node, ProbeResult result) {
    behaviors.put(node, new Behavior(result, 1));
  }

  void setBehavior(String node, ProbeResult result, long latencyMillis) {
    behaviors.put(node, new Behavior(result, latencyMillis));
  }

  void pauseNode(String node) {
    setLatency(node, Long.MAX_VALUE);
  }

  /** Asks for probes in every millisecond, as a busy client does. */
  void advanceMillis(long millis) {
    for (long step = 0; step < millis; step++) {
      for (String node : selector.startDueProbes()) {
        probed.add(node);
        probeStartMillis.put(node, nowMillis);
      }
      nowMillis++;
      Map.copyOf(probeStartMillis).keySet().stream().sorted().forEach(this::endProbeIfDue);
    }
  }

  private void endProbeIfDue(String node) {
    Behavior behavior = behaviors.getOrDefault(node, new Behavior(ProbeResult.READY, 1));
    if (nowMillis - probeStartMillis.getOrDefault(node, 0L) >= behavior.latencyMillis()) {
      probeStartMillis.remove(node);
      selector.recordProbe(node, behavior.result());
    }
  }

  /** Returns the milliseconds until {@code condition} holds. Fails after two minutes. */
  long advanceUntil(BooleanSupplier condition) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis - startMillis > 120_000) {
        throw new AssertionError("the condition never held; ranking=" + rankNodes());
      }
      advanceMillis(1);
    }
    return nowMillis - startMillis;
  }

  long advanceUntilStatus(String node, Status status) {
    return advanceUntil(() -> selector.getStatus(node) == status);
  }

  List<String> rankNodes() {
    return selector.rankEndpoints(Call.Kind.FETCH);
  }

  AttemptPlanner<String> startCall(Call.Kind kind) {
    return new AttemptPlanner<>(
        context, Call.ofGet("/", kind), policy.retry, null, Duration.ofSeconds(10));
  }
}
