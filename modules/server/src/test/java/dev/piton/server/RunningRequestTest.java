package dev.piton.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Policy;
import dev.piton.security.UnverifiedTokens;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Route;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A running request is held to the rule of a new one, without the node's main thread. */
@Timeout(60)
class RunningRequestTest {
  enum Cause {
    REVOKED_TOKEN,
    REVOKED_KEY,
    EXPIRY
  }

  private volatile Policy policy = Policy.EMPTY;
  private final CountDownLatch testEnd = new CountDownLatch(1);
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public Policy getPolicy() {
          return policy;
        }
      };

  private TestServer startServer(Path directory, Route route) throws IOException {
    return new TestServer(directory, repository, AdmissionLimits.of(2, 256 << 20), List.of(route));
  }

  private void invalidateToken(TestServer server, Cause cause) throws IOException {
    switch (cause) {
      case REVOKED_TOKEN ->
          policy =
              policy.withRevocations(
                  policy.revocations().addTokenId(UnverifiedTokens.readTokenId(server.token)));
      case REVOKED_KEY -> server.tokenKeys.addRevokedKeyIds(server.tokenKeys.getKeyIds());
      case EXPIRY -> server.clock.recordTime(Instant.now().plus(Duration.ofDays(36_500)), true);
    }
  }

  @ParameterizedTest
  @EnumSource(Cause.class)
  void idleResponseIsAborted(Cause cause, @TempDir Path directory) throws Exception {
    Route route =
        Route.ofGet(
            "/v1/idle",
            RequestClass.BULK,
            exchange -> {
              exchange.openResponse("text/plain").flush();
              try {
                testEnd.await();
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
    try (TestServer server = startServer(directory, route);
        InputStream body =
            server
                .http
                .send(
                    server.createRequest("/v1/idle").build(),
                    HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
      invalidateToken(server, cause);

      assertThatThrownBy(body::read).isInstanceOf(IOException.class);
      testEnd.countDown();
    }
  }

  /** A 401 would state that nothing was written. */
  @ParameterizedTest
  @EnumSource(Cause.class)
  void writeReportsItsOutcome(Cause cause, @TempDir Path directory) throws Exception {
    AtomicReference<TestServer> running = new AtomicReference<>();
    Route route =
        Route.ofPost(
            "/v1/write",
            RequestClass.QUERY,
            exchange -> {
              var _ = exchange.getWriter();
              invalidateToken(requireNonNull(running.get()), cause);
              exchange.sendJson("written");
            });
    try (TestServer server = startServer(directory, route)) {
      running.set(server);

      assertThat(server.sendPost("/v1/write", "").statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @EnumSource(Cause.class)
  void everyRouteRejectsANewRequest(Cause cause, @TempDir Path directory) throws Exception {
    try (TestServer server = new TestServer(directory, repository)) {
      invalidateToken(server, cause);

      for (Route route : server.server.getRoutes()) {
        String target =
            route.path().replace("{id}", "f".repeat(64)).replace("{repository}", "repo.git");
        assertThat(
                server
                    .sendRequest(
                        server
                            .createRequest(target)
                            .method(route.method(), HttpRequest.BodyPublishers.noBody()))
                    .statusCode())
            .as(target)
            .isEqualTo(401);
      }
    }
  }
}
