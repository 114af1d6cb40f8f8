package dev.piton.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.client.protocol.Headers;
import dev.piton.client.routing.Router;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads through a Unix socket, from a server that sends exactly the bytes that a test chooses. */
class UnixSocketTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final String CHUNKED = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
  private static final Pattern CONTENT_LENGTH = Pattern.compile("Content-Length: (\\d+)");
  private static final Call QUERY = Call.ofGet("/v1/log?path=a%20b", Call.Kind.QUERY);

  private interface Handler {
    /** Returns whether the connection stays open. */
    boolean sendResponse(String body, OutputStream output) throws IOException;
  }

  private final HttpTransport transport = new HttpTransport(null);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<SocketChannel> connections = new CopyOnWriteArrayList<>();
  private final List<String> requestHeads = new CopyOnWriteArrayList<>();
  private final Semaphore receivedRequests = new Semaphore(0);
  private @TempDir Path directory;

  @AfterEach
  void closeResources() {
    executor.shutdownNow();
    transport.close();
  }

  @Test
  void responsesSurviveAnySplit() throws IOException {
    Random random = new Random(5);
    Router router =
        startServer(
            LONG_TIMEOUT,
            (body, output) -> {
              byte[] response = frameResponse(body, random).getBytes(ISO_8859_1);
              for (int index = 0, count; index < response.length; index += count) {
                count = Math.min(response.length - index, 1 + random.nextInt(1 + index));
                output.write(response, index, count);
              }
              return true;
            });
    Random bodies = new Random(6);

    for (int index = 0; index < 95; index++) {
      byte[] body = new byte[bodies.nextInt(1 << index % 19)];
      bodies.nextBytes(body);
      Call call = Call.ofBody("POST", "/v1/echo", Call.Kind.FETCH, Headers.BINARY_TYPE, body, null);
      assertThat(router.exchange(call)).isEqualTo(body);
    }
  }

  @Test
  void requestHasItsTargetAndToken() throws IOException {
    startServer(LONG_TIMEOUT, respondWith(CHUNKED + "0\r\n\r\n", true)).exchange(QUERY);

    assertThat(requestHeads.getFirst())
        .startsWith("GET /v1/log?path=a%20b HTTP/1.1\r\n")
        .contains("\r\nAuthorization: Bearer token\r\n", "\r\nHost: localhost\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "HTTP/1.1 200 OK\r\nContent-",
        "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nabcd",
        CHUNKED + "4\r\nabcd\r\n",
        CHUNKED + "4\r\nab",
        CHUNKED + "z\r\n",
        "\u0001 is not HTTP\r\n\r\n"
      })
  void truncatedOrMalformedResponseIsUnavailable(String response) throws IOException {
    Router router = startServer(LONG_TIMEOUT, respondWith(response, false));

    assertUnavailable(() -> router.exchange(QUERY), "no response from unix://");
  }

  @Test
  void abandonedResponseDoesNotReachTheNextCall() throws IOException {
    Router router =
        startServer(
            LONG_TIMEOUT,
            (_, output) ->
                respondWith(CHUNKED + "1\r\n" + requestHeads.size() + "\r\n0\r\n\r\n", true)
                    .sendResponse("", output));

    router.openStream(QUERY).close();

    assertThat(router.exchange(QUERY)).containsExactly('2');
  }

  @Test
  void unresponsiveNodeTimesOut() throws IOException {
    Router router = startServer(SHORT_TIMEOUT, respondWith("", true));

    assertUnavailable(() -> router.exchange(QUERY), "within 200 ms");
  }

  @Test
  void stalledResponseTimesOut() throws IOException {
    Router router = startServer(LONG_TIMEOUT, respondWith(CHUNKED + "1\r\na\r\n", true));

    try (Attempt attempt = router.openStream(QUERY)) {
      attempt.setReadTimeout(SHORT_TIMEOUT);
      assertThatThrownBy(attempt::readAllBytes).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptEndsTheWait(boolean isVirtual) throws Exception {
    Router router = startServer(Duration.ofHours(1), respondWith("", true));
    FutureTask<Boolean> call =
        new FutureTask<>(() -> {
          assertUnavailable(() -> router.exchange(QUERY), "interrupted");
          return Thread.currentThread().isInterrupted();
        });
    Thread thread = (isVirtual ? Thread.ofVirtual() : Thread.ofPlatform()).start(call);

    assertThat(receivedRequests.tryAcquire(LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    thread.interrupt();

    assertThat(call).succeedsWithin(LONG_TIMEOUT).isEqualTo(true);
  }

  @Test
  void absentSocketIsUnavailable() {
    assertUnavailable(() -> createRouter(LONG_TIMEOUT).exchange(QUERY), "Could not connect to");
  }

  private static void assertUnavailable(Runnable call, String message) {
    assertThatThrownBy(call::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            PitonException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private static Handler respondWith(String response, boolean staysOpen) {
    return (_, output) -> {
      output.write(response.getBytes(ISO_8859_1));
      return staysOpen;
    };
  }

  private static String frameResponse(String body, Random random) {
    if (random.nextBoolean()) {
      return "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
    StringBuilder response = new StringBuilder(CHUNKED);
    for (int index = 0, count; index < body.length(); index += count) {
      count = 1 + random.nextInt(body.length() - index);
      response.append("%x\r\n%s\r\n".formatted(count, body.substring(index, index + count)));
    }
    return response + "0\r\n\r\n";
  }

  private Router createRouter(Duration timeout) {
    List<String> urls = List.of("unix://" + directory.resolve("socket"));
    return transport.createRouter(
        new ClientOptions(urls, "token", null, null, RoutingPolicy.APPLICATION, timeout));
  }

  private Router startServer(Duration timeout, Handler handler) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(directory.resolve("socket")));
    executor.execute(() -> {
      try (server) {
        while (true) {
          SocketChannel connection = server.accept();
          connections.add(connection);
          executor.execute(() -> serveConnection(connection, handler));
        }
      } catch (IOException _) {
        // The test has ended.
      }
    });
    return createRouter(timeout);
  }

  private void serveConnection(SocketChannel connection, Handler handler) {
    try (connection) {
      InputStream input = Channels.newInputStream(connection);
      String body;
      do {
        String head = readHead(input);
        Matcher length = CONTENT_LENGTH.matcher(head);
        int bodyBytes = length.find() ? Integer.parseInt(length.group(1)) : 0;
        body = new String(input.readNBytes(bodyBytes), ISO_8859_1);
        requestHeads.add(head);
        receivedRequests.release();
      } while (handler.sendResponse(body, Channels.newOutputStream(connection)));
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }

  private static String readHead(InputStream input) throws IOException {
    ByteArrayOutputStream head = new ByteArrayOutputStream();
    while (!head.toString(ISO_8859_1).endsWith("\r\n\r\n")) {
      int value = input.read();
      if (value < 0) {
        throw new IOException("the connection is closed");
      }
      head.write(value);
    }
    return head.toString(ISO_8859_1);
  }
}
