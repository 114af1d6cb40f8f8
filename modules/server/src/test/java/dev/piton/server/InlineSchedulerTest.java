package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.security.TlsContexts;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class InlineSchedulerTest {
  private final CountDownLatch spinStarted = new CountDownLatch(1);
  private volatile boolean isSpinReleased;
  private TestServer server;
  private HttpClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    List<Route> routes =
        List.of(
            Route.ofGet("/thread", RequestClass.READ, InlineSchedulerTest::sendThreadName),
            Route.ofGet("/land-thread", RequestClass.LAND, InlineSchedulerTest::sendThreadName),
            Route.ofGet("/spin", RequestClass.READ, _ -> spinUntilReleased()),
            Route.ofGet("/release", RequestClass.READ, _ -> isSpinReleased = true),
            Route.ofGet(
                "/spin-for-child",
                RequestClass.READ,
                _ -> {
                  Thread.startVirtualThread(() -> isSpinReleased = true);
                  spinUntilReleased();
                }));
    server =
        new TestServer(
            directory, new InMemoryRepository(), AdmissionLimits.ofThisMachine(), routes);
    client =
        HttpClient.newBuilder()
            .sslContext(TlsContexts.createClientContext(server.config.keys().caCertificate()))
            .build();
    // Opens the one HTTP/2 connection that the requests share.
    sendRequest("/thread").join();
  }

  @AfterEach
  void stopServer() {
    isSpinReleased = true;
    client.shutdownNow();
    server.close();
  }

  /** A selector that is preempted for two watchdog intervals passes its request to a carrier. */
  @Test
  void readRunsOnTheSelectorThreadAndLandDoesNot() {
    assertThat(Stream.generate(() -> sendRequest("/thread").join().body()).limit(20))
        .anyMatch(thread -> thread.contains("@http-"));
    assertThat(sendRequest("/land-thread").join().body()).contains("@ForkJoinPool");
  }

  @Test
  void connectionIsReadWhileARequestOccupiesItsSelectorThread() throws InterruptedException {
    CompletableFuture<HttpResponse<String>> spinning = sendRequest("/spin");
    spinStarted.await();

    assertThat(sendRequest("/release")).succeedsWithin(Duration.ofSeconds(10));
    assertThat(spinning.join().statusCode()).isEqualTo(200);
  }

  @Test
  void threadQueuedBehindARequestThatNeverParksStillRuns() {
    assertThat(sendRequest("/spin-for-child")).succeedsWithin(Duration.ofSeconds(10));
  }

  private static void sendThreadName(Exchange exchange) throws IOException {
    exchange.sendBytes("text/plain", Thread.currentThread().toString().getBytes(UTF_8));
  }

  /** Occupies the carrier, as a read of a hung disk does. */
  private void spinUntilReleased() {
    spinStarted.countDown();
    while (!isSpinReleased) {
      Thread.onSpinWait();
    }
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(String path) {
    URI url = URI.create("https://127.0.0.1:" + server.config.listeners().tls().port() + path);
    return client.sendAsync(
        HttpRequest.newBuilder(url).header("Authorization", "Bearer " + server.token).build(),
        BodyHandlers.ofString());
  }
}
