package dev.piton.client;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.routing.EndpointHealth;
import dev.piton.client.routing.Router;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The router's I/O, over sockets. Its decisions have scripted tests. */
@Timeout(60)
class RoutingTest {
  private static final MockNode.Handler GENESIS_TIP =
      (_, exchange) ->
          MockNode.sendResponse(
              exchange, 200, Rpc.READ_MAIN.responseCodec().encode(TipBundle.of(Tip.GENESIS)));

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
  void startingHostMeasuresEachCacheAndOpensItsFetchConnection() throws IOException {
    List<MockNode> nodes = List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    connectHost("host-0", nodes);

    // A probe that is much faster than the other node's is repeated, so the count has no upper
    // bound.
    waitUntil(() ->
        nodes.stream()
            .allMatch(node ->
                node.probeCount.get() > EndpointHealth.MIN_SAMPLE_COUNT
                    && node.probingPorts.size() >= 2));
  }

  @Test
  void streamEndsOnceAnotherCallHasFoundItsNodeUnresponsive() throws Exception {
    CountDownLatch streaming = new CountDownLatch(1);
    MockNode unresponsive =
        startNode((body, exchange) -> {
          if (streaming.getCount() > 0) {
            OPEN_STREAM.handleRequest(body, exchange);
          }
        });
    unresponsive.isReady = false;
    PitonClient client = connectInOrder(List.of(unresponsive, startNode(GENESIS_TIP)));
    try (Attempt stream = client.router.openStream(Call.ofGet("/v1/watch", Call.Kind.BULK))) {
      streaming.countDown();
      stream.setReadTimeout(Duration.ofHours(1));
      stream.setReplaceable(
          () -> client.router.shouldFailOver(stream.getEndpoint(), Call.Kind.FETCH));
      client.readMain();

      assertThatThrownBy(stream::read).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void longCallLeavesANodeThatAnotherCallHasFoundUnresponsive() throws IOException {
    MockNode unresponsive = startNode((_, _) -> {});
    unresponsive.isReady = false;
    PitonClient client = connectInOrder(List.of(unresponsive, startNode(GENESIS_TIP)));
    var longCall =
        CompletableFuture.supplyAsync(
            () -> client.router.exchange(Call.ofGet("/v1/grep", Call.Kind.BULK)),
            Thread::startVirtualThread);
    waitUntil(() -> !unresponsive.getRequestBodies().isEmpty());
    client.readMain();

    assertThat(longCall.join()).isNotEmpty();
  }

  @Test
  void reconnectReplacesAnIdleConnectionAndRetriesItsCalls() throws IOException {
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

    client
        .router
        .rankEndpoints()
        .getFirst()
        .getPool(Call.TrafficClass.CONTROL)
        .reconnect(0, () -> {});
    assertThat(read.join()).isEqualTo(Tip.GENESIS);
  }

  @Test
  void probesReportTheLeaderAndIsolation() throws IOException {
    List<MockNode> nodes = List.of(startNode(GENESIS_TIP), startNode(GENESIS_TIP));
    PitonClient client = connectNode("central", nodes, RoutingPolicy.CENTRAL);

    for (MockNode leader : nodes) {
      nodes.forEach(node -> node.isLeader = node.equals(leader));
      waitUntil(() -> client.router.rankEndpoints().getFirst().toString().equals(leader.getUrl()));
    }
    nodes.forEach(node -> node.isIsolated = true);
    waitUntil(client::isIsolated);
    nodes.getFirst().isIsolated = false;
    waitUntil(() -> !client.isIsolated());
  }

  @Test
  void concurrentFeedsUseDifferentNodesAndLeaveAnIsolatedOne() throws IOException {
    List<MockNode> nodes =
        List.of(startNode(OPEN_STREAM), startNode(OPEN_STREAM), startNode(OPEN_STREAM));
    PitonClient client = connectInOrder(nodes);
    List<CompletableFuture<Void>> feeds = new ArrayList<>();
    for (MockNode node : nodes.subList(0, 2)) {
      feeds.add(
          CompletableFuture.runAsync(
              () -> client.streamFeed(0, _ -> {}), Thread::startVirtualThread));
      waitUntil(() -> node.getRequestBodies().size() == 1);
    }

    nodes.getFirst().isIsolated = true;
    client.router.recordFailure(client.router.rankEndpoints().getFirst());

    assertThatThrownBy(feeds.getFirst()::join).hasMessageContaining("moves from");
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
    return connectNode(name, nodes, RoutingPolicy.HOST);
  }

  private PitonClient connectNode(String name, List<MockNode> nodes, RoutingPolicy policy) {
    List<String> urls = nodes.stream().map(MockNode::getUrl).toList();
    PitonClient client =
        new PitonClient(
            ClientOptions.ofNode(name, urls, "epoch", policy, Duration.ofSeconds(30)), transport);
    resources.add(client);
    return client;
  }
}
