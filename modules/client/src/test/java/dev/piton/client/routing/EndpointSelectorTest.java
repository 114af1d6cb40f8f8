package dev.piton.client.routing;

import static dev.piton.client.routing.RoutingPolicy.APPLICATION;
import static dev.piton.client.routing.RoutingPolicy.CENTRAL;
import static dev.piton.client.routing.RoutingPolicy.HOST;
import static dev.piton.client.routing.RoutingPolicy.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.routing.EndpointHealth.Status;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.ProbeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointSelectorTest {
  @Test
  void hostLeavesASlowCacheWithinASecondAndReturnsOnlyAfterItRecovers() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b", "c");
    host.setLatency("a", 31);

    assertThat(host.advanceUntilStatus("a", Status.SLOW)).isLessThan(1000);
    for (int second = 0; second < 60; second++) {
      assertThat(host.rankNodes()).containsExactly("b", "c", "a");
      host.advanceMillis(1000);
    }

    host.setLatency("a", 1);
    assertThat(host.advanceUntilStatus("a", Status.HEALTHY)).isLessThan(12_000);
    assertThat(host.rankNodes()).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {-3000, 0, 500, 2000, 5000})
  void hostLeavesASlowCacheForOneThatWasSlowAMomentAgo(int gapMillis) {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.setLatency("b", 50);
    host.advanceMillis(10_000);

    // With a negative gap, both are slow for a while.
    host.setLatency(gapMillis < 0 ? "a" : "b", gapMillis < 0 ? 50 : 1);
    host.advanceMillis(Math.abs(gapMillis));
    host.setLatency("a", 50);
    host.setLatency("b", 1);

    assertThat(host.advanceUntil(() -> host.rankNodes().getFirst().equals("b"))).isLessThan(1500);
  }

  @Test
  void centralCacheReadsFromTheNearestCurrentStoreAndWritesToTheLeader() {
    ScriptedClient central = new ScriptedClient(RoutingPolicy.CENTRAL, "far", "leader", "near");
    central.setLatency("far", 120);
    central.setBehavior("leader", ProbeResult.LEADER, 80);
    central.advanceMillis(5000);

    for (Call.Kind kind : List.of(Call.Kind.MAIN, Call.Kind.FETCH, Call.Kind.QUERY)) {
      assertThat(central.selector.rankEndpoints(kind)).containsExactly("near", "leader", "far");
    }
    for (Call.Kind kind : List.of(Call.Kind.LAND, Call.Kind.DRAFT_WRITE, Call.Kind.BULK)) {
      assertThat(central.selector.rankEndpoints(kind)).containsExactly("leader", "near", "far");
    }
    assertThat(central.selector.acquireFeedSource()).isEqualTo("near");

    central.setResult("near", ProbeResult.ISOLATED);
    central.advanceUntilStatus("near", Status.ISOLATED);
    assertThat(central.selector.rankEndpoints(Call.Kind.MAIN)).startsWith("leader");
  }

  @Test
  void preloadLeavesItsRegionOnlyIfTheNodesThereAreDown() {
    ScriptedClient region = new ScriptedClient(REGION, "a", "b");
    region.setLatency("far", 80);
    region.selector.replaceEndpoints(List.of("far", "a", "b"));
    region.setLatency("a", 300);
    region.setLatency("b", 200);
    for (int millis = 0; millis < 5000; millis++) {
      region.advanceMillis(1);
      assertThat(region.selector.rankEndpoints(Call.Kind.PRELOAD)).endsWith("far");
    }
    assertThat(region.rankNodes()).startsWith("far");

    region.setResult("b", ProbeResult.UNREADY);
    region.pauseNode("a");
    assertThat(
            region.advanceUntil(
                () -> region.selector.rankEndpoints(Call.Kind.PRELOAD).getFirst().equals("far")))
        .isBetween(1000L, 2000L);
  }

  @Test
  void remoteRegionLeavesACentralCacheThatIsSlowByThirtyMillis() {
    ScriptedClient region = new ScriptedClient(REGION, "a", "b");
    region.setLatency("a", 80);
    region.setLatency("b", 90);
    region.advanceMillis(5000);
    assertThat(region.rankNodes()).containsExactly("a", "b");

    region.setLatency("a", 120);

    assertThat(region.advanceUntilStatus("a", Status.SLOW)).isLessThan(1000);
  }

  @Test
  void oneSlowProbeEjectsNoNode() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.setLatency("a", 90);
    host.advanceUntil(() -> host.probed.contains("a"));
    host.advanceMillis(89);
    host.setLatency("a", 1);

    for (int step = 0; step < 2000; step++) {
      host.advanceMillis(1);
      assertThat(host.rankNodes()).containsExactly("a", "b");
    }
  }

  @Test
  void delayWithinTheClientEjectsNeitherOfTwoNodesForLong() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.setLatency("a", 50);
    host.setLatency("b", 50);
    host.advanceMillis(10_000);

    assertThat(List.of("a", "b")).allMatch(node -> host.selector.getStatus(node) == Status.HEALTHY);
  }

  @Test
  void isolatedNodeRanksBehindASlowOneUntilItReachesItsUpstream() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.setResult("a", ProbeResult.ISOLATED);
    host.setLatency("b", 60);

    assertThat(host.advanceUntilStatus("a", Status.ISOLATED)).isLessThanOrEqualTo(101);
    host.advanceMillis(30_000);
    assertThat(host.rankNodes()).containsExactly("b", "a");
    assertThat(host.selector.isEveryEndpointDown()).isFalse();

    host.setResult("b", ProbeResult.ISOLATED);
    host.advanceUntil(host.selector::isEveryEndpointDown);
    host.setLatency("a", 1);
    assertThat(host.advanceUntil(() -> !host.selector.isEveryEndpointDown()))
        .isLessThanOrEqualTo(501);
  }

  @Test
  void nodeThatPassesProbesAndFailsCallsIsHeldDownForLongerEachTime() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    List<Long> holdDownMillis = new ArrayList<>();
    for (int round = 0; round < 7; round++) {
      host.selector.recordFailure("a");
      assertThat(host.rankNodes()).containsExactly("b", "a");
      holdDownMillis.add(host.advanceUntilStatus("a", Status.HEALTHY));
    }
    assertThat(holdDownMillis.getFirst()).isBetween(500L, 1001L);
    assertThat(holdDownMillis.getLast()).isBetween(16_000L, 32_001L);

    host.advanceMillis(32_000);
    for (int burstIndex = 0; burstIndex < 10; burstIndex++) {
      host.selector.recordFailure("a");
      host.advanceMillis(10);
    }
    assertThat(host.advanceUntilStatus("a", Status.HEALTHY)).isLessThanOrEqualTo(1000);
  }

  @Test
  void hostsReturnToARestartedCacheGradually() {
    LongSummaryStatistics returnMillis = new LongSummaryStatistics();
    Random seeds = new Random(1);
    for (int index = 0; index < 20; index++) {
      ScriptedClient host = new ScriptedClient(HOST, seeds.nextLong(), "a", "b");
      host.setResult("a", ProbeResult.NO_RESPONSE);
      host.advanceUntilStatus("a", Status.UNRESPONSIVE);
      host.setLatency("a", 1);
      returnMillis.accept(host.advanceUntilStatus("a", Status.HEALTHY));
    }

    assertThat(returnMillis.getMin()).isLessThan(3000);
    assertThat(returnMillis.getMax()).isBetween(7000L, 10_501L);
  }

  @Test
  void centralCacheFollowsTheLeaderEvenIfSlowAndLeavesItWhenItPauses() {
    ScriptedClient central = new ScriptedClient(CENTRAL, "a", "b", "c");
    central.setResult("c", ProbeResult.LEADER);
    central.advanceMillis(201);
    central.selector.recordFailure("c");
    central.advanceMillis(1);
    assertThat(central.rankNodes()).containsExactly("c", "a", "b");

    central.pauseNode("c");
    assertThat(central.advanceUntilStatus("c", Status.UNRESPONSIVE)).isLessThan(310);
    central.setResult("b", ProbeResult.LEADER);
    central.advanceMillis(201);
    assertThat(central.rankNodes()).containsExactly("b", "a", "c");
  }

  @Test
  void nodeThatRespondsToCallsIsNotUnresponsive() {
    ScriptedClient central = new ScriptedClient(CENTRAL, "a", "b");
    central.pauseNode("a");
    for (int step = 0; step < 20; step++) {
      central.advanceMillis(50);
      central.selector.recordResponse("a");
      assertThat(central.selector.getStatus("a")).isEqualTo(Status.HEALTHY);
    }
  }

  @Test
  void regionSendsAReadOfMainToTheLessBusyOfTwoHealthyNodes() {
    ScriptedClient region = new ScriptedClient(REGION, "a", "b", "c");
    AttemptPlanner<String> first = region.startCall(Call.Kind.MAIN);
    assertThat(first.pollAttempt()).isEqualTo("a");
    assertThat(region.startCall(Call.Kind.LAND).pollAttempt()).isEqualTo("a");
    assertThat(region.startCall(Call.Kind.MAIN).pollAttempt()).isEqualTo("b");
    first.endCall();
    assertThat(region.startCall(Call.Kind.MAIN).pollAttempt()).isEqualTo("a");
    assertThat(region.startCall(Call.Kind.MAIN).pollAttempt()).isEqualTo("a");

    region.setLatency("b", 40);
    region.setLatency("c", 40);
    region.advanceMillis(1000);
    assertThat(region.startCall(Call.Kind.MAIN).pollAttempt()).isEqualTo("a");
  }

  @Test
  void feedsUseTheBestDistinctNodesAndOnlyTheWorseOneMoves() {
    ScriptedClient region = new ScriptedClient(REGION, "a", "b", "c");
    assertThat(region.selector.acquireFeedSource()).isEqualTo("a");
    assertThat(region.selector.acquireFeedSource()).isEqualTo("b");
    region.setLatency("a", 40);
    region.advanceUntil(() -> !region.selector.isPreferredFeedSource("a"));
    assertThat(region.selector.isPreferredFeedSource("b")).isTrue();

    region.selector.releaseFeedSource("a");
    assertThat(region.selector.acquireFeedSource()).isEqualTo("c");
    assertThat(region.selector.acquireFeedSource()).isEqualTo("a");
    assertThat(region.selector.acquireFeedSource()).isNull();
  }

  @Test
  void busyHostProbesOnlyItsFirstTwoCachesAndAnApplicationNone() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b", "c", "d", "e", "f");
    ScriptedClient application = new ScriptedClient(APPLICATION, "a", "b");
    host.advanceMillis(10_000);
    application.advanceMillis(10_000);

    assertThat(host.probed).hasSizeBetween(100, 110).containsOnly("a", "b");
    assertThat(application.probed).isEmpty();
  }

  @Test
  void replacedListKeepsTheHealthOfKnownNodes() {
    ScriptedClient host = new ScriptedClient(HOST, "a", "b");
    host.setResult("a", ProbeResult.UNREADY);
    host.advanceUntilStatus("a", Status.UNREADY);

    host.selector.replaceEndpoints(List.of("a", "c"));
    host.selector.recordFailure("b");

    assertThat(host.rankNodes()).containsExactly("c", "a");
  }
}
