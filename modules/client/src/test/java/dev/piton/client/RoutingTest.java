package dev.piton.client;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.client.wire.Headers;
import dev.piton.client.wire.Rpc;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The load that nodes put on the tier above them. */
@Timeout(60)
class RoutingTest {
  private static final MockNode.Handler GENESIS_TIP =
      (_, exchange) ->
          MockNode.sendAnswer(exchange, 200, Rpc.READ_MAIN.answerCodec().encode(Tip.GENESIS));

  private static final MockNode.Handler OPEN_STREAM =
      (_, exchange) -> {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().flush();
      };

  private final HttpTransport transport = new HttpTransport(null);
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(transport));

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void hostsSpreadEvenlyAndAFailedCachesHostsSpreadOverTheOthers() {
    List<String> urls =
        IntStream.range(0, 3).mapToObj("https://cache-%d.example.com:7443"::formatted).toList();
    List<List<String>> rankings =
        IntStream.range(0, 1000).mapToObj(index -> Router.rankUrls(urls, "host-" + index)).toList();

    for (String url : urls) {
      assertThat(rankings)
          .filteredOn(ranking -> ranking.getFirst().equals(url))
          .hasSizeBetween(300, 366);
      assertThat(rankings)
          .filteredOn(ranking ->
              ranking.getFirst().equals(url) && ranking.get(1).compareTo(ranking.get(2)) < 0)
          .hasSizeBetween(135, 200);
    }
  }

  @Test
  void startingHostWarmsTwoConnectionsToEachCache() throws IOException {
    List<MockNode> nodes = List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    connectHost("host-0", nodes);

    waitUntil(() -> nodes.stream().allMatch(node -> node.probeCount.get() == 2));
  }

  @Test
  void slowTierGetsFewHedges() throws Exception {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    MockNode.Handler slow =
        (body, exchange) -> {
          released.join();
          GENESIS_TIP.handleRequest(body, exchange);
        };
    List<MockNode> nodes = List.of(startNode(slow), startNode(slow));
    LongSupplier requestCount =
        () -> nodes.stream().mapToLong(node -> node.getRequestBodies().size()).sum();
    PitonClient host = connectHost("host-0", nodes);
    int callCount = 200;
    long startNanos = System.nanoTime();
    List<CompletableFuture<Tip>> reads = startReads(host, callCount);
    waitUntil(() -> requestCount.getAsLong() > callCount);
    Thread.sleep(1000);

    // Once one node answers and the other does not, failovers follow, which have no budget.
    long hedgeCount = requestCount.getAsLong() - callCount;
    long freeCount = 1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    released.complete(true);
    assertThat(hedgeCount)
        .isLessThanOrEqualTo(
            ExtraAttemptBudget.BURST_COUNT
                + callCount / ExtraAttemptBudget.CALLS_PER_ATTEMPT
                + freeCount);
    assertThat(reads).allMatch(read -> read.join().equals(Tip.GENESIS));
  }

  @Test
  void callsBeyondTheHedgeBudgetLeaveASilentNode() throws Exception {
    List<MockNode> nodes = List.of(startNode((_, _) -> {}), startNode(GENESIS_TIP));
    nodes.getFirst().isReady = false;
    PitonClient client = connectInOrder(nodes);
    IntStream.rangeClosed(0, ExtraAttemptBudget.BURST_COUNT)
        .forEach(_ -> client.router.tryAcquireExtraAttempt());

    assertThat(startReads(client, 50)).allMatch(read -> read.join().equals(Tip.GENESIS));
  }

  @Test
  void streamEndsOnceAnotherCallHasFoundItsNodeSilent() throws Exception {
    CountDownLatch streaming = new CountDownLatch(1);
    MockNode silent =
        startNode((body, exchange) -> {
          if (streaming.getCount() > 0) {
            OPEN_STREAM.handleRequest(body, exchange);
          }
        });
    silent.isReady = false;
    PitonClient client = connectInOrder(List.of(silent, startNode(GENESIS_TIP)));
    try (Attempt stream = client.router.openStream(Call.ofGet("/v1/watch", Call.Kind.BULK))) {
      streaming.countDown();
      stream.setReadTimeout(Duration.ofHours(1));
      client.router.abandonIfSilent(stream);
      client.readMain();

      assertThatThrownBy(stream::read).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void longCallLeavesANodeThatAnotherCallHasFoundSilent() throws IOException {
    MockNode silent = startNode((_, _) -> {});
    silent.isReady = false;
    PitonClient client = connectInOrder(List.of(silent, startNode(GENESIS_TIP)));
    var longCall =
        CompletableFuture.supplyAsync(
            () -> client.router.exchange(Call.ofGet("/v1/grep", Call.Kind.BULK)),
            Thread::startVirtualThread);
    waitUntil(() -> !silent.getRequestBodies().isEmpty());
    client.readMain();

    assertThat(longCall.join()).isNotEmpty();
  }

  @Test
  void redialReplacesASilentConnectionAndRetriesItsCalls() throws IOException {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    MockNode node =
        startNode((body, exchange) -> {
          if (!isFirst.getAndSet(false)) {
            GENESIS_TIP.handleRequest(body, exchange);
          }
        });
    PitonClient client = connectInOrder(List.of(node));
    CompletableFuture<Tip> read = startReads(client, 1).getFirst();
    waitUntil(() -> !isFirst.get());

    client.router.rankEndpoints().getFirst().getPool(Call.Lane.CONTROL).redial();
    assertThat(read.join()).isEqualTo(Tip.GENESIS);
  }

  @Test
  void quietFeedLeavesAStandbyNode() throws IOException {
    MockNode preferred = startNode(GENESIS_TIP);
    preferred.isReady = false;
    MockNode standby = startNode(OPEN_STREAM);
    PitonClient client = connectInOrder(List.of(preferred, standby));
    client.router.rankEndpoints().getFirst().markSuspect();
    try (Attempt feed = client.router.openStream(Call.ofGet("/v1/feed", Call.Kind.BULK))) {
      assertThat(feed.getEndpoint()).hasToString(standby.getUrl());
      feed.setReadTimeout(Duration.ofHours(1));
      client.router.abandonIfQuietOnStandby(feed);
      preferred.isReady = true;
      waitUntil(
          () -> client.router.rankEndpoints().getFirst().toString().equals(preferred.getUrl()));

      assertThatThrownBy(feed::read).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void callsFollowTheLeaderUnlessItIsSuspect() throws IOException {
    List<MockNode> stores =
        List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    PitonClient client = connectInOrder(stores);

    for (MockNode leader : List.of(stores.get(2), stores.get(1))) {
      stores.forEach(store -> store.isLeader = store.equals(leader));
      client.router.rankEndpoints().forEach(Endpoint::warmConnections);
      waitUntil(() -> client.router.rankEndpoints().getFirst().toString().equals(leader.getUrl()));
      client.readMain();
      assertThat(leader.getRequestBodies()).isNotEmpty();
    }

    stores.get(1).isReady = false;
    client.router.rankEndpoints().getFirst().warmConnections();
    waitUntil(
        () -> client.router.rankEndpoints().getLast().toString().equals(stores.get(1).getUrl()));
  }

  @Test
  void readsOfMainAlternateBetweenTwoHealthyCachesButStayOnALeader() throws IOException {
    List<MockNode> nodes =
        List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    ClientOptions options =
        ClientOptions.of(
            nodes.stream().map(MockNode::getUrl).collect(Collectors.joining(",")), "token");
    PitonClient client = new PitonClient(options.withConnectionMonitoring(), transport);
    resources.add(client);
    Router router = client.router;
    List<Endpoint> ranked = router.rankEndpoints();

    assertThat(listFirstChoices(router, Call.Kind.MAIN))
        .containsExactlyInAnyOrderElementsOf(ranked.subList(0, 2));
    assertThat(listFirstChoices(router, Call.Kind.LAND)).containsExactly(ranked.getFirst());
    assertThat(listFirstChoices(connectInOrder(nodes).router, Call.Kind.MAIN)).hasSize(1);

    nodes.subList(1, 3).forEach(node -> node.isReady = false);
    ranked.subList(1, 3).forEach(Endpoint::markSuspect);
    assertThat(listFirstChoices(router, Call.Kind.MAIN)).containsExactly(ranked.getFirst());

    nodes.forEach(node -> node.isReady = true);
    nodes.getLast().isLeader = true;
    waitUntil(
        () -> router.rankEndpoints().equals(List.of(ranked.get(2), ranked.get(0), ranked.get(1))));
    assertThat(listFirstChoices(router, Call.Kind.MAIN)).containsExactly(ranked.getLast());
  }

  private static List<Endpoint> listFirstChoices(Router router, Call.Kind kind) {
    return IntStream.range(0, 4)
        .mapToObj(_ -> router.startCall(kind).getFirst())
        .distinct()
        .toList();
  }

  @Test
  void standbyFeedStaysOnTheSecondNodeWhateverItsHealth() throws IOException {
    List<MockNode> nodes = List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    Router router = connectInOrder(nodes).router;
    List<Endpoint> ranked = router.rankEndpoints();
    nodes.getFirst().isReady = false;
    ranked.getFirst().markSuspect();

    assertThat(router.startCall(Call.Kind.STANDBY_FEED)).containsExactly(ranked.getLast());
    assertThatThrownBy(() -> connectInOrder(nodes.subList(0, 1)).streamStandbyFeed(0, _ -> {}))
        .hasMessageContaining("no standby");
  }

  @Test
  void hedgeDelayIgnoresAFewSlowAnswers() {
    HedgeDelay delay = new HedgeDelay();
    IntStream.range(0, 30)
        .forEach(
            index -> delay.recordLatency(Duration.ofMillis(index % 4 == 0 ? 5000 : 80).toNanos()));

    assertThat(Duration.ofNanos(delay.getNanos())).hasMillis(120);
  }

  @Test
  void hostsReturnToARestartedCacheGradually() throws IOException {
    MockNode restarted = startNode(GENESIS_TIP);
    restarted.isReady = false;
    List<Router> hosts =
        IntStream.range(0, 20)
            .mapToObj(index -> connectHost("host-" + index, List.of(restarted)).router)
            .toList();
    waitUntil(() -> countHosts(hosts, Endpoint.Health.SUSPECT) == hosts.size());

    restarted.isReady = true;
    waitUntil(() -> countHosts(hosts, Endpoint.Health.SUSPECT) == 0);
    assertThat(countHosts(hosts, Endpoint.Health.RETURNING)).isPositive();
    waitUntil(() -> countHosts(hosts, Endpoint.Health.HEALTHY) > 0);
  }

  @Test
  void callPassesWhatRemainsOfItsRequestsDeadline() throws IOException {
    List<Long> timeoutMillis = new CopyOnWriteArrayList<>();
    MockNode node =
        startNode((body, exchange) -> {
          timeoutMillis.add(Long.parseLong(exchange.getRequestHeaders().getFirst(Headers.TIMEOUT)));
          GENESIS_TIP.handleRequest(body, exchange);
        });
    PitonClient host = connectHost("host-0", List.of(node));
    Deadline deadline = Deadline.after(Duration.ofSeconds(20));
    ScopedValue.where(RequestContext.CURRENT, () -> deadline).run(host::readMain);

    assertThat(timeoutMillis.getFirst()).isBetween(1L, 19_500L);
  }

  private static List<CompletableFuture<Tip>> startReads(PitonClient client, int callCount) {
    return Stream.generate(
            () -> CompletableFuture.supplyAsync(client::readMain, Thread::startVirtualThread))
        .limit(callCount)
        .toList();
  }

  private static long countHosts(List<Router> hosts, Endpoint.Health health) {
    return hosts.stream()
        .filter(host -> host.rankEndpoints().getFirst().getHealth() == health)
        .count();
  }

  private MockNode startNode(MockNode.Handler handler) throws IOException {
    MockNode node = new MockNode(handler);
    node.isReady = true;
    resources.add(node);
    return node;
  }

  private PitonClient connectInOrder(List<MockNode> nodes) {
    String urls = nodes.stream().map(MockNode::getUrl).collect(Collectors.joining(","));
    PitonClient client = new PitonClient(ClientOptions.of(urls, "token"), transport);
    resources.add(client);
    return client;
  }

  private PitonClient connectHost(String name, List<MockNode> nodes) {
    List<String> urls = nodes.stream().map(MockNode::getUrl).toList();
    PitonClient client =
        new PitonClient(
            ClientOptions.ofNode(
                name, urls, "epoch", ClientOptions.RetryPolicy.UNANSWERED, Duration.ofSeconds(30)),
            transport);
    resources.add(client);
    return client;
  }
}
