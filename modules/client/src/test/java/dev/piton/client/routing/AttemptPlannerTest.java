package dev.piton.client.routing;

import static dev.piton.client.routing.RoutingPolicy.APPLICATION;
import static dev.piton.client.routing.RoutingPolicy.CENTRAL;
import static dev.piton.client.routing.RoutingPolicy.HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.client.routing.EndpointHealth.Status;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.ProbeResult;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AttemptPlannerTest {
  @Test
  void hedgeThatWinsMakesTheFirstNodeSuspect() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    AttemptPlanner<String> call = host.startCall(Call.Kind.MAIN);
    assertThat(call.pollAttempt()).isEqualTo("a");

    assertThat(host.advanceUntil(() -> "b".equals(call.pollAttempt()))).isEqualTo(150);
    call.recordSuccess("b");

    assertThat(host.selector.getStatus("a")).isEqualTo(Status.SUSPECT);
  }

  @Test
  void overdueProbeStartsTheHedgeEarly() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.advanceUntil(() -> host.probed.contains("a"));
    host.advanceMillis(99);
    host.pauseNode("a");
    AttemptPlanner<String> call = host.startCall(Call.Kind.MAIN);
    assertThat(call.pollAttempt()).isEqualTo("a");

    assertThat(host.advanceUntil(() -> "b".equals(call.pollAttempt()))).isEqualTo(40);
  }

  @Test
  void hedgeThatLosesBlamesNoNode() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    AttemptPlanner<String> call = host.startCall(Call.Kind.MAIN);
    host.advanceUntil(() -> "b".equals(call.pollAttempt()));
    call.recordSuccess("a");

    assertThat(List.of("a", "b")).allMatch(node -> host.selector.getStatus(node) == Status.HEALTHY);
  }

  @Test
  void landLeavesTheLeaderOnlyOnceItIsUnresponsiveOrReplaced() {
    List<Consumer<ScriptedClient>> faults =
        List.of(
            central -> central.pauseNode("a"),
            central -> central.setResult("a", ProbeResult.READY),
            central -> central.setResult("b", ProbeResult.LEADER));
    for (Consumer<ScriptedClient> fault : faults) {
      ScriptedClient central = new ScriptedClient(CENTRAL, "a", "b");
      central.setResult("a", ProbeResult.LEADER);
      central.advanceMillis(500);
      AttemptPlanner<String> call = central.startCall(Call.Kind.LAND);
      assertThat(countAttempts(central, List.of(call), 2000)).isOne();

      fault.accept(central);

      assertThat(central.advanceUntil(() -> "b".equals(call.pollAttempt()))).isLessThan(400);
    }
  }

  @Test
  void hedgeDelayIgnoresAFewSlowResponses() {
    HedgeBudget budget = new HedgeBudget(0);
    for (int index = 0; index < 30; index++) {
      budget.recordLatency(Call.Kind.MAIN, Duration.ofMillis(index % 4 == 0 ? 5000 : 80).toNanos());
    }

    assertThat(Duration.ofNanos(budget.getDelayNanos(Call.Kind.MAIN))).hasMillis(120);
  }

  @Test
  void slowTierGetsFewHedgesButEveryCallLeavesANodeThatIsDown() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    int callCount = 200;
    List<AttemptPlanner<String>> calls =
        Stream.generate(() -> host.startCall(Call.Kind.MAIN)).limit(callCount).toList();
    assertThat(countAttempts(host, calls, 1)).isEqualTo(callCount);

    long hedgeCount = countAttempts(host, calls, 1000);
    assertThat(hedgeCount).isEqualTo(HedgeBudget.BURST_COUNT + 1);

    host.pauseNode("a");
    assertThat(countAttempts(host, calls, 800)).isEqualTo(callCount - hedgeCount);
  }

  @Test
  void longCallLeavesAnUnresponsiveNodeOnlyAfterASecond() {
    ScriptedClient central = new ScriptedClient(CENTRAL, "a", "b");
    AttemptPlanner<String> call = central.startCall(Call.Kind.BULK);
    assertThat(countAttempts(central, List.of(call), 3000)).isOne();

    central.pauseNode("a");

    assertThat(central.advanceUntil(() -> "b".equals(call.pollAttempt()))).isBetween(1000L, 1500L);
  }

  @Test
  void callReachesTheNewLeaderWithoutBudgetWhileTheOldOneIsPaused() {
    ScriptedClient central = new ScriptedClient(CENTRAL, "old", "dead", "new");
    AttemptPlanner<String> call = central.startCall(Call.Kind.LAND);
    assertThat(call.pollAttempt()).isEqualTo("old");
    central.pauseNode("old");
    central.setResult("dead", ProbeResult.NO_RESPONSE);
    central.setResult("new", ProbeResult.UNREADY);
    List<String> attempts = new ArrayList<>();
    for (int millis = 0; millis < 1500; millis++) {
      central.advanceMillis(1);
      while (central.context.budget().tryAcquireAttempt(central.context.clock().getAsLong())) {
        // Other calls use the whole budget.
      }
      String node = call.pollAttempt();
      if (node != null) {
        attempts.add(node);
        call.recordRejection(node, PitonException.unavailable("no leader"));
      }
    }
    assertThat(attempts).containsOnly("new").hasSizeBetween(3, 12);

    central.setResult("new", ProbeResult.LEADER);
    assertThat(central.advanceUntil(() -> "new".equals(call.pollAttempt()))).isLessThan(330);
  }

  @Test
  void hostRetriesAttemptsWithoutResponseUntilItsTimeout() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    AttemptPlanner<String> call = host.startCall(Call.Kind.MAIN);
    List<String> attempts = new ArrayList<>();
    while (call.getRemainingTime().isPositive()) {
      call.checkProgress();
      String node = call.pollAttempt();
      if (node != null) {
        attempts.add(node);
        call.recordFailure(node, new IOException("connection refused"), false);
      }
      host.advanceMillis(1);
    }

    assertThat(attempts).startsWith("a", "b").hasSizeBetween(35, 70);
    assertThatThrownBy(call::checkProgress).hasMessageContaining("connection refused");
    call.endCall();
    assertThat(call.hasAttemptWithoutResponse()).isFalse();
  }

  @Test
  void rejectedLandAwaitsItsHedge() {
    ScriptedClient application = new ScriptedClient(APPLICATION, "a", "b", "c");
    AttemptPlanner<String> call = application.startCall(Call.Kind.LAND);
    application.advanceUntil(() -> "b".equals(call.pollAttempt()));
    PitonException forbidden = new PitonException(ErrorCode.FORBIDDEN, "out of scope");
    call.recordRejection("b", forbidden);
    assertThat(countAttempts(application, List.of(call), 2000)).isZero();
    call.checkProgress();

    call.recordRejection("a", forbidden);

    assertThatThrownBy(call::checkProgress).isSameAs(forbidden);
    call.endCall();
    assertThat(call.hasAttemptWithoutResponse()).isFalse();
  }

  /** Returns how many attempts {@code calls} start within {@code millis}. */
  private static long countAttempts(
      ScriptedClient client, List<AttemptPlanner<String>> calls, int millis) {
    long attemptCount = 0;
    for (int step = 0; step < millis; step++) {
      attemptCount +=
          calls.stream().map(AttemptPlanner::pollAttempt).filter(Objects::nonNull).count();
      client.advanceMillis(1);
    }
    return attemptCount;
  }

  @Test
  void everyCallOfABurstLeavesADrainingNode() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    List<AttemptPlanner<String>> calls =
        Stream.generate(() -> host.startCall(Call.Kind.LAND)).limit(200).toList();
    calls.forEach(call -> assertThat(call.pollAttempt()).isEqualTo("a"));

    for (AttemptPlanner<String> call : calls) {
      call.recordRejection(
          "a",
          new PitonException(ErrorCode.UNAVAILABLE, ErrorReason.SHUTTING_DOWN, "draining", null));
      assertThat(call.pollAttempt()).isEqualTo("b");
      assertThat(call.hasAttemptWithoutResponse()).isFalse();
    }
  }

  @Test
  void loneLongCallFindsThatItsNodeIsPaused() {
    ScriptedClient client = new ScriptedClient(RoutingPolicy.APPLICATION, "a", "b");
    client.pauseNode("a");
    AttemptPlanner<String> call = client.startCall(Call.Kind.BULK);

    assertThat(
            client.advanceUntil(() -> {
              call.checkProgress();
              return "b".equals(call.pollAttempt());
            }))
        .isBetween(1000L, 3500L);
  }

  @Test
  void longCallKeepsItsExtraTimeoutOnlyWhileItsNodeRespondsToProbes() {
    ScriptedClient client = new ScriptedClient(RoutingPolicy.APPLICATION, "a");
    AttemptPlanner<String> call =
        new AttemptPlanner<>(
            client.context,
            Call.ofGet("/", Call.Kind.BULK).withExtraTimeout(Duration.ofSeconds(120)),
            RoutingPolicy.APPLICATION.retry,
            null,
            Duration.ofSeconds(132));
    assertThat(call.pollAttempt()).isEqualTo("a");
    awaitResponse(client, call, 30);
    client.pauseNode("a");
    awaitResponse(client, call, 10);

    assertThatThrownBy(() -> awaitResponse(client, call, 3))
        .hasMessageContaining("no response from [a]");
  }

  @Test
  void extraTimeoutCoversNoFurtherAttemptsAfterRejections() {
    ScriptedClient client = new ScriptedClient(RoutingPolicy.APPLICATION, "a");
    AttemptPlanner<String> call =
        new AttemptPlanner<>(
            client.context,
            Call.ofGet("/", Call.Kind.BULK).withExtraTimeout(Duration.ofSeconds(120)),
            RoutingPolicy.CENTRAL.retry,
            null,
            Duration.ofSeconds(128));

    assertThatThrownBy(
            () -> {
              for (int step = 0; step < 900; step++) {
                call.checkProgress();
                if (call.pollAttempt() != null) {
                  call.recordRejection("a", PitonException.unavailable("no leader"));
                }
                client.advanceMillis(10);
              }
            })
        .hasMessageContaining("no leader");
    assertThat(call.getRemainingTime()).isLessThanOrEqualTo(Duration.ofMinutes(2));
  }

  private static void awaitResponse(
      ScriptedClient client, AttemptPlanner<String> call, int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      client.advanceMillis(100);
      call.checkProgress();
    }
  }

  @Test
  void uploadGetsTimeToDrainOnlyWhileItsNodeRespondsToProbes() {
    ScriptedClient central = new ScriptedClient(CENTRAL, "a");
    AttemptPlanner<String> call = central.startCall(Call.Kind.BULK);
    assertThat(call.pollAttempt()).isEqualTo("a");
    call.recordUploadEnd(Duration.ofSeconds(8), 12 << 20);
    central.advanceMillis(30_000);
    call.checkProgress();

    central.pauseNode("a");
    central.advanceMillis(8500);

    assertThatThrownBy(call::checkProgress).hasMessageContaining("no response");
  }
}
