package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A host with the smallest heap, at which it exits if a limit does not hold. */
class OverloadTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--host-heap", "64MiB");

  private static final byte[] NO_BODY = {};
  private static final String SMALL_ARCHIVE = "/v1/archive?path=small";
  private static final int FILE_BYTES = 500_000;

  private final HttpApi host = CLUSTER.getApi();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void landFiles() {
    Map<String, Integer> fileCounts = Map.of("small", 1, "medium", 16, "huge", 80);
    fileCounts.forEach((directory, fileCount) ->
        CLUSTER
            .getApi()
            .landFiles(
                directory,
                IntStream.range(0, fileCount)
                    .boxed()
                    .collect(
                        Collectors.toMap(
                            index -> directory + "/" + index, _ -> "x".repeat(FILE_BYTES)))));
  }

  @AfterEach
  void checkThatEverythingIsReleased() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    // The one running request is the scrape.
    Polling.waitUntil(
        "an idle host",
        () ->
            host.readMetric("queued_requests")
                    + host.readMetric("reserved_bytes")
                    + host.readMetric("running_requests")
                == 1);
    assertThat(host.sendRequest("GET", SMALL_ARCHIVE, NO_BODY).statusCode()).isEqualTo(200);
  }

  @Test
  void floodIsRejectedExplicitlyAndAnotherSubjectIsServed() {
    String token =
        CLUSTER
            .createCommand("token", "issue", CLUSTER.getDirectory(), "--subject", "other")
            .runSuccessfully()
            .getStdout()
            .strip();
    HttpApi other = new HttpApi(host.url(), token);
    Map<String, Integer> responseCounts = new ConcurrentHashMap<>();
    AtomicBoolean isFlooding = new AtomicBoolean(true);
    Runnable client =
        () -> {
          while (isFlooding.get()) {
            responseCounts.merge(sendAndDiscard("/v1/archive?path=medium"), 1, Integer::sum);
          }
        };
    List<CompletableFuture<Void>> clients =
        Stream.generate(() -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
            .limit(1500)
            .toList();
    try {
      Polling.waitUntil(
          "rejections",
          () -> {
            assertThat(other.sendRequest("GET", SMALL_ARCHIVE, NO_BODY).statusCode())
                .isEqualTo(200);
            return responseCounts.getOrDefault("429", 0) > 1500;
          });
    } finally {
      isFlooding.set(false);
    }
    clients.forEach(CompletableFuture::join);

    assertThat(responseCounts).containsOnlyKeys("200", "429");
  }

  @Test
  void smallJobDoesNotWaitBehindHugeCheckoutsOfItsOwnSubject() throws IOException {
    for (int index = 0; index < 100; index++) {
      sockets.add(openRequest("GET /v1/archive?path=huge"));
    }
    Polling.waitUntil(
        "queued checkouts", () -> host.readMetric("queued_requests", "\"large\"") > 50);

    assertThat(host.sendRequest("GET", SMALL_ARCHIVE, NO_BODY).statusCode()).isEqualTo(200);
    assertThat(host.readMetric("queued_requests", "\"large\"")).isPositive();
  }

  @Test
  void slowReadersAndStalledUploadsAreAbortedForAnotherRequest() throws IOException {
    double stalledCount = host.readMetric("stalled_requests_total");
    for (int index = 0; index < 12; index++) {
      sockets.add(openRequest("GET /v1/archive?path=medium"));
      sockets.add(openRequest("POST /v1/land", "Content-Length: 1000000"));
    }
    Polling.waitUntil("an abort", () -> host.readMetric("stalled_requests_total") > stalledCount);

    assertThat(host.sendRequest("GET", SMALL_ARCHIVE, NO_BODY).statusCode()).isEqualTo(200);
    assertThat(host.landFiles("beside stalled uploads", Map.of("new", "y".repeat(FILE_BYTES))))
        .hasSize(64);
  }

  /** Returns the status of a complete response, or else a description of the failure. */
  private String sendAndDiscard(String target) {
    try (Socket socket = openRequest("GET " + target)) {
      String head = new String(socket.getInputStream().readNBytes(1000), UTF_8);
      long sizeBytes = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      boolean isComplete =
          head.startsWith("HTTP/1.1 200")
              ? sizeBytes > 16 * FILE_BYTES
              : head.contains("Retry-After");
      return isComplete ? head.substring(9, 12) : "incomplete: " + head.lines().findFirst();
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Sends the request's headers, and no body. */
  private Socket openRequest(String requestLine, String... headers) throws IOException {
    URI url = URI.create(host.url());
    Socket socket = new Socket();
    socket.setReceiveBufferSize(256 << 10);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String text =
        Stream.concat(
                Stream.of(
                    requestLine + " HTTP/1.1",
                    "Host: test",
                    "Connection: close",
                    "Authorization: Bearer " + host.token()),
                Stream.of(headers))
            .collect(Collectors.joining("\r\n", "", "\r\n\r\n"));
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
