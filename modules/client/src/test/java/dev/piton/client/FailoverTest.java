package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.SettledLandException;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.client.protocol.Bodies;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.protocol.Json;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);
  private static final LandRequest LAND = new LandRequest.OfDraft("key", Changeset.GENESIS_ID);
  private static final LandResult LANDED = new LandResult.Landed(Changeset.GENESIS_ID, 7);
  private static final Caller CALLER = Caller.ofToken("token");
  private static final MockNode.Handler UNRESPONSIVE = (_, _) -> {};
  private static final MockNode.Handler DISCONNECT =
      (_, _) -> {
        throw new IOException("dropped connection");
      };
  private static final MockNode.Handler GENESIS_TIP =
      respondWith(Rpc.READ_MAIN, TipBundle.of(Tip.GENESIS));

  private final HttpTransport transport = new HttpTransport(null);
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(transport));
  private final InMemoryRepository repository = new InMemoryRepository();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void readFailsOverAfterRefusedConnection() throws IOException {
    PitonClient client = connect(reserveClosedPortUrl(), startNode(GENESIS_TIP).getUrl());

    assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
  }

  @Test
  void unresponsiveNodeIsHedgedAndThenRanksLast() throws IOException {
    MockNode unresponsive = startNode(UNRESPONSIVE);
    PitonClient client = connect(unresponsive.getUrl(), startNode(GENESIS_TIP).getUrl());

    assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
    assertThat(client.router.rankEndpoints().getLast()).hasToString(unresponsive.getUrl());
  }

  @Test
  void readFailsOverFromNodeThatStallsAfterItsHeaders() throws IOException {
    MockNode stalled =
        startNode((_, exchange) -> {
          exchange.sendResponseHeaders(200, 66);
          exchange.getResponseBody().flush();
        });
    PitonClient client = connect(stalled.getUrl(), startNode(GENESIS_TIP).getUrl());

    assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
  }

  @Test
  void timeoutOnEveryNodeIsUnavailableForAReadAndUnknownForALand() throws IOException {
    PitonClient client = connect(Duration.ofMillis(500), startNode(UNRESPONSIVE).getUrl());

    assertErrorCode(client::readMain, ErrorCode.UNAVAILABLE);
    assertThat(client.land(CALLER, LAND)).isInstanceOf(LandResult.Unknown.class);
  }

  @Test
  void errorOfALandThatDoesNotDenyItLeavesTheOutcomeUnknown() throws IOException {
    PitonClient client =
        connect(
            Duration.ofMillis(500), startNode(rejectWith(ErrorCode.UNAVAILABLE, null)).getUrl());
    List<RepositoryPath> paths =
        IntStream.range(0, 2000)
            .mapToObj(index -> RepositoryPath.of(index + "x".repeat(200)))
            .toList();

    assertThat(client.land(CALLER, LAND)).isInstanceOf(LandResult.Unknown.class);
    assertThat(client.land(CALLER, new LandRequest.OfDraft("large", Changeset.GENESIS_ID, paths)))
        .isInstanceOf(LandResult.Unknown.class);
  }

  @Test
  void onlyTheLeadersRejectionSettlesAnAttemptWithoutAResponse() throws IOException {
    MockNode.Handler settled =
        (_, exchange) ->
            MockNode.sendResponse(
                exchange,
                400,
                ErrorBody.of(new SettledLandException(ErrorCode.INVALID_REQUEST, "invalid"), "no")
                    .toBytes());

    assertThat(
            connect(
                    startNode(DISCONNECT).getUrl(),
                    startNode(rejectWith(ErrorCode.INVALID_REQUEST, "no")).getUrl())
                .land(CALLER, LAND))
        .isInstanceOf(LandResult.Unknown.class);
    PitonClient client = connect(startNode(DISCONNECT).getUrl(), startNode(settled).getUrl());
    assertErrorCode(() -> client.land(CALLER, LAND), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void overloadDoesNotDenyADraftThatAnotherAttemptMayHaveCreated() throws IOException {
    PitonClient client =
        connect(
            startNode(DISCONNECT).getUrl(),
            startNode(rejectWith(ErrorCode.OVERLOADED, null)).getUrl());
    Change change =
        Change.of(Changeset.GENESIS_ID, "author", "message", List.of(FileEdit.writeText("a", "1")));

    assertErrorCode(() -> client.createDraft(CALLER, change), ErrorCode.UNAVAILABLE);
  }

  @Test
  void overloadIsRetriedOnOneOtherNode() throws IOException {
    MockNode overloaded = startNode(rejectWith(ErrorCode.OVERLOADED, null));

    assertThat(connect(overloaded.getUrl(), startNode(GENESIS_TIP).getUrl()).readMain())
        .isEqualTo(Tip.GENESIS);
    assertErrorCode(connect(overloaded.getUrl())::readMain, ErrorCode.OVERLOADED);
    assertThat(overloaded.getRequestBodies()).hasSize(2);
  }

  @Test
  void landFailsOverFromNodeThatAloneRejectsTheToken() throws IOException {
    MockNode skewed = startNode(rejectWith(ErrorCode.UNAUTHENTICATED, null));
    PitonClient client =
        connect(skewed.getUrl(), startNode(respondWith(Rpc.LAND, LANDED)).getUrl());

    assertThat(client.land(CALLER, LAND)).isEqualTo(LANDED);
    assertThat(client.router.rankEndpoints().getLast()).hasToString(skewed.getUrl());
  }

  @Test
  void tokenThatTwoNodesRejectIsNotSentToAThird() throws IOException {
    MockNode.Handler rejection = rejectWith(ErrorCode.UNAUTHENTICATED, null);
    MockNode third = startNode(rejection);
    PitonClient client =
        connect(startNode(rejection).getUrl(), startNode(rejection).getUrl(), third.getUrl());

    // An upload is never hedged, so only rejections start attempts.
    assertErrorCode(() -> client.putObjects(CALLER, List.of()), ErrorCode.UNAUTHENTICATED);
    assertThat(third.getRequestBodies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchResumesInMidStreamOnAnotherNode(boolean isDisconnected) throws IOException {
    List<Want> wants = landWants();
    List<StoredObject> expected = new ArrayList<>();
    repository.fetch(wants, expected::add);
    MockNode failing =
        startNode((body, exchange) -> {
          byte[] response = serveFetch(body);
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(response, 0, response.length - 10);
          exchange.getResponseBody().flush();
          if (isDisconnected) {
            DISCONNECT.handleRequest(body, exchange);
          }
        });
    // Rejecting a fetch from the start keeps a hedge from winning on a slow machine.
    MockNode resuming =
        startNode((body, exchange) -> {
          if (FetchProtocol.Request.CODEC.decode(body).skipCount() > 0) {
            MockNode.sendResponse(exchange, 200, serveFetch(body));
          }
        });
    List<StoredObject> actual = new ArrayList<>();

    connect(failing.getUrl(), resuming.getUrl()).fetch(wants, actual::add);

    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void fetchWithoutItsEndFrameIsNeverComplete() throws IOException {
    MockNode truncating =
        startNode((body, exchange) -> {
          byte[] response = serveFetch(body);
          MockNode.sendResponse(exchange, 200, Arrays.copyOf(response, response.length - 1));
        });
    PitonClient client = connect(truncating.getUrl());

    assertErrorCode(() -> client.fetch(landWants(), _ -> {}), ErrorCode.UNAVAILABLE);
    assertThat(truncating.getRequestBodies()).hasSize(3);
  }

  @Test
  void landWithoutResponseIsSentAgainWithTheSameKey() throws IOException {
    MockNode second = startNode(respondWith(Rpc.LAND, LANDED));

    assertThat(connect(startNode(DISCONNECT).getUrl(), second.getUrl()).land(CALLER, LAND))
        .isEqualTo(LANDED);
    assertThat(Rpc.LAND.requestCodec().decode(second.getRequestBodies().getFirst()))
        .isEqualTo(LAND);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "FORBIDDEN", "UNAUTHENTICATED", "NOT_FOUND"})
  void landIsUnknownAfterAnAttemptWithoutResponseEvenIfALaterOneIsRejected(ErrorCode code)
      throws IOException {
    MockNode.Handler proxyError =
        (_, exchange) -> MockNode.sendResponse(exchange, 502, "Bad Gateway".getBytes(UTF_8));
    for (MockNode.Handler first :
        List.of(
            DISCONNECT, UNRESPONSIVE, proxyError, rejectWith(ErrorCode.UNAVAILABLE, "unknown"))) {
      PitonClient client =
          connect(
              Duration.ofSeconds(1),
              startNode(first).getUrl(),
              startNode(rejectWith(code, "no")).getUrl());

      assertThat(client.land(CALLER, LAND)).isInstanceOf(LandResult.Unknown.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE", "FORBIDDEN", "INVALID_REQUEST"})
  void landIsRejectedIfEveryAttemptWasRejected(ErrorCode code) throws IOException {
    PitonClient client = connect(startNode(rejectWith(code, "no")).getUrl());

    assertErrorCode(() -> client.land(CALLER, LAND), code);
  }

  @Test
  void hedgedLandIsRejectedOnceBothNodesHaveRejected() throws IOException {
    CompletableFuture<Boolean> hedgeRejected = new CompletableFuture<>();
    MockNode.Handler forbidden = rejectWith(ErrorCode.FORBIDDEN, "no");
    MockNode slow =
        startNode((body, exchange) -> {
          hedgeRejected.join();
          LockSupport.parkNanos(100_000_000);
          forbidden.handleRequest(body, exchange);
        });
    MockNode fast =
        startNode((body, exchange) -> {
          forbidden.handleRequest(body, exchange);
          hedgeRejected.complete(true);
        });
    PitonClient client = connect(slow.getUrl(), fast.getUrl());

    assertErrorCode(() -> client.land(CALLER, LAND), ErrorCode.FORBIDDEN);
  }

  /** A node that received the land and did not reject it may have landed it. */
  @Test
  void landIsNeverRejectedUnlessEveryNodeThatReceivedItRejected() throws Exception {
    List<MockNode.Handler> rejections =
        Stream.of(
                ErrorCode.OVERLOADED,
                ErrorCode.UNAVAILABLE,
                ErrorCode.UNAUTHENTICATED,
                ErrorCode.FORBIDDEN)
            .map(code -> rejectWith(code, "no"))
            .toList();
    List<MockNode.Handler> handlers = new ArrayList<>(rejections);
    handlers.addAll(
        List.of(UNRESPONSIVE, DISCONNECT, rejectWith(ErrorCode.UNAVAILABLE, "unknown")));
    Random random = new Random(1);
    List<Future<?>> lands = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(10)) {
      for (int caseIndex = 0; caseIndex < 40; caseIndex++) {
        AtomicBoolean mayHaveLanded = new AtomicBoolean();
        String[] urls = new String[3];
        for (int index = 0; index < urls.length; index++) {
          MockNode.Handler handler = handlers.get(random.nextInt(handlers.size()));
          long delayNanos = random.nextBoolean() ? 0 : random.nextLong(400_000_000);
          MockNode node =
              startNode((body, exchange) -> {
                mayHaveLanded.compareAndSet(false, !rejections.contains(handler));
                LockSupport.parkNanos(delayNanos);
                handler.handleRequest(body, exchange);
              });
          urls[index] = node.getUrl();
        }
        PitonClient client = connect(Duration.ofMillis(700), urls);
        lands.add(
            executor.submit(() -> {
              try {
                assertThat(client.land(CALLER, LAND)).isInstanceOf(LandResult.Unknown.class);
              } catch (PitonException rejection) {
                assertThat(mayHaveLanded).as(rejection.getMessage()).isFalse();
              }
            }));
      }
    }
    for (Future<?> land : lands) {
      land.get();
    }
  }

  @Test
  void landThatReachedNoNodeIsRejected() throws IOException {
    PitonClient client = connect(reserveClosedPortUrl(), reserveClosedPortUrl());

    assertErrorCode(() -> client.land(CALLER, LAND), ErrorCode.UNAVAILABLE);
  }

  @Test
  void malformedResponseToALandIsUnknown() throws IOException {
    MockNode node =
        startNode((_, exchange) -> MockNode.sendResponse(exchange, 200, new byte[] {1, 0}));

    assertThat(connect(node.getUrl()).land(CALLER, LAND)).isInstanceOf(LandResult.Unknown.class);
  }

  private List<Want> landWants() {
    Tip tip = repository.landFiles(FileEdit.writeText("a/f", "1"), FileEdit.writeText("b/f", "2"));
    return List.of(new Want.Walk(tip.changeset(), PathSelection.ALL, Want.Depth.CONTENT));
  }

  private byte[] serveFetch(byte[] body) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    FetchProtocol.serveRequest(repository, FetchProtocol.Request.CODEC.decode(body), response);
    return response.toByteArray();
  }

  private static <A> MockNode.Handler respondWith(Rpc<?, A> rpc, A response) {
    return (_, exchange) ->
        MockNode.sendResponse(exchange, 200, rpc.responseCodec().encode(response));
  }

  private static MockNode.Handler rejectWith(ErrorCode code, @Nullable String landed) {
    byte[] error = ErrorBody.of(new PitonException(code, "rejected"), landed).toBytes();
    return (_, exchange) -> MockNode.sendResponse(exchange, ErrorBody.getStatus(code), error);
  }

  private MockNode startNode(MockNode.Handler handler) throws IOException {
    MockNode node = new MockNode(handler);
    resources.add(node);
    return node;
  }

  /** A socket that is bound but not listening refuses connections, and keeps its port. */
  private String reserveClosedPortUrl() throws IOException {
    Socket socket = new Socket();
    resources.add(socket);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return "http://127.0.0.1:" + socket.getLocalPort();
  }

  private PitonClient connect(String... urls) {
    return connect(LONG_TIMEOUT, urls);
  }

  private PitonClient connect(Duration timeout, String... urls) {
    PitonClient client =
        new PitonClient(
            new ClientOptions(
                List.of(urls), "token", null, null, RoutingPolicy.APPLICATION, timeout),
            transport);
    resources.add(client);
    return client;
  }

  private static void assertErrorCode(Runnable call, ErrorCode expected) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            PitonException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }

  @Test
  void draftWriteIsHedged() throws IOException {
    MockNode slow = startNode(UNRESPONSIVE);
    slow.isReady = true;
    PitonClient client =
        connect(
            slow.getUrl(), startNode(respondWith(Rpc.CREATE_DRAFT, Changeset.GENESIS_ID)).getUrl());
    Change change =
        Change.of(Changeset.GENESIS_ID, "A <a@b>", "m", List.of(FileEdit.writeText("a", "1")));

    assertThat(client.createDraft(CALLER, change)).isEqualTo(Changeset.GENESIS_ID);
  }

  @Test
  void landWithALargeFileFailsOver() throws IOException {
    String text = "x".repeat(2 << 20);
    byte[] uploaded =
        Json.MAPPER.writeValueAsBytes(
            Bodies.Uploaded.of(BlobWriter.writeBlob(text.getBytes(UTF_8), _ -> {})));
    MockNode second =
        startNode((body, exchange) -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            MockNode.sendResponse(exchange, 200, uploaded);
          } else {
            respondWith(Rpc.LAND, LANDED).handleRequest(body, exchange);
          }
        });
    Change change =
        Change.of(Changeset.GENESIS_ID, "A <a@b>", "m", List.of(FileEdit.writeText("a", text)));

    for (MockNode.Handler first : List.of(DISCONNECT, rejectWith(ErrorCode.UNAVAILABLE, "no"))) {
      PitonClient client = connect(startNode(first).getUrl(), second.getUrl());
      assertThat(client.land(CALLER, new LandRequest.OfChange("key", change))).isEqualTo(LANDED);
    }
  }
}
