package dev.piton.server;

import static dev.piton.server.TestServer.createChange;
import static dev.piton.server.TestServer.expectError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client sees when a request, the repository or another client goes wrong. */
@Timeout(60)
class FailureTest {
  private static final List<?> ONE_FILE = List.of(Map.of("path", "new", "content", "text"));

  private final FaultyRepository repository = new FaultyRepository();
  private TestServer server;

  private static final class FaultyRepository extends InMemoryRepository {
    volatile Runnable beforeMain = () -> {};
    volatile Consumer<StoredObject> beforeObject = _ -> {};
    volatile Runnable duringUpload = () -> {};
    volatile Supplier<LandResult> landResult;

    @Override
    public Tip readMain() {
      beforeMain.run();
      return super.readMain();
    }

    @Override
    public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
      super.fetch(wants, beforeObject.andThen(sink));
    }

    @Override
    public synchronized BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
      duringUpload.run();
      BlobRef blob = super.putBlob(caller, id, content);
      duringUpload.run();
      return blob;
    }

    @Override
    public synchronized LandResult land(Caller caller, LandRequest request) {
      return landResult == null ? super.land(caller, request) : landResult.get();
    }
  }

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    AdmissionLimits defaults = AdmissionLimits.of(2, 256 << 20);
    AdmissionLimits limits =
        new AdmissionLimits(
            defaults.maxRunning(),
            100,
            8,
            Duration.ofSeconds(30),
            Duration.ofMillis(300),
            4 << 20,
            4 << 20);
    server = new TestServer(directory, repository, limits);
    repository.landFiles(
        FileEdit.writeText("small", "text"),
        new FileEdit.Write(
            RepositoryPath.of("large"), new FileEdit.Inline(new byte[16 << 20]), null, null));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void requestThatIsBlockedOnADiskEndsSoonAfterItsDeadline() throws Exception {
    Semaphore disk = new Semaphore(0);
    repository.beforeMain = disk::acquireUninterruptibly;
    try (Socket socket = server.openRawRequest("GET /v1/main", "Piton-Timeout: 1000");
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> server.server.abortOverdueRequests(Duration.ofSeconds(1)),
              0,
              20,
              TimeUnit.MILLISECONDS);

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      disk.release();
    }
  }

  @Test
  void watchThatIsBlockedOnADiskEndsOnceItHasBeenSilentForItsTimeout() throws Exception {
    Semaphore disk = new Semaphore(0);
    repository.beforeMain = disk::acquireUninterruptibly;
    try (Socket socket = server.openRawRequest("GET /v1/watch", "Piton-Timeout: 1000");
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> server.server.abortOverdueRequests(Duration.ofSeconds(5)),
              0,
              20,
              TimeUnit.MILLISECONDS);

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      disk.release();
    }
  }

  @Test
  void fetchThatIsBlockedOnADiskEndsSoonAfterItsDeadline() throws Exception {
    byte[] body =
        FetchProtocol.Request.CODEC.encode(
            new FetchProtocol.Request(
                List.of(new Want.Single(repository.readMain().changeset())), 0));
    Semaphore disk = new Semaphore(0);
    repository.beforeObject = _ -> disk.acquireUninterruptibly();
    try (Socket socket =
            server.openRawRequest(
                "POST " + FetchProtocol.PATH,
                "Piton-Timeout: 1000",
                "Content-Length: " + body.length);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      socket.getOutputStream().write(body);
      var _ =
          timer.scheduleWithFixedDelay(
              () -> server.server.abortOverdueRequests(Duration.ofSeconds(1)),
              0,
              20,
              TimeUnit.MILLISECONDS);

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      disk.release();
    }
  }

  @Test
  void failureInMidStreamAbortsTheConnection() {
    for (String target : List.of("/v1/archive", "/v1/file?path=large")) {
      AtomicInteger blobCount = new AtomicInteger();
      repository.beforeObject =
          object -> {
            if (object.id() instanceof BlobId && blobCount.incrementAndGet() == 3) {
              throw PitonException.unavailable("injected");
            }
          };
      assertThatThrownBy(() -> server.sendGet(target)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void failureBeforeTheFirstByteIsAnErrorResponse() throws Exception {
    repository.beforeObject =
        object -> {
          if (object.id() instanceof BlobId) {
            throw PitonException.unavailable("injected");
          }
        };
    HttpResponse<byte[]> response = server.sendGet("/v1/file?path=large");
    expectError(response, ErrorCode.UNAVAILABLE);
    assertThat(response.headers().firstValue("ETag")).isEmpty();
  }

  @Test
  void unavailableMainNamesTheLastKnownTip() throws Exception {
    String lastKnown = "1".repeat(64);
    repository.beforeMain =
        () -> {
          throw new MainUnavailableException("injected", ChangesetId.parse(lastKnown), null);
        };
    assertThat(
            expectError(server.sendGet("/v1/archive"), ErrorCode.UNAVAILABLE)
                .get("last_known")
                .asString())
        .isEqualTo(lastKnown);

    repository.beforeMain =
        () -> {
          throw new MainUnavailableException("injected", Changeset.GENESIS_ID, null);
        };
    assertThat(expectError(server.sendGet("/v1/main"), ErrorCode.UNAVAILABLE).has("last_known"))
        .isFalse();
  }

  @Test
  void landErrorSaysWhetherItLanded() throws Exception {
    assertThat(sendFailingLand(() -> new LandResult.Unknown("injected"), ErrorCode.UNAVAILABLE))
        .isEqualTo("unknown");
    assertThat(
            sendFailingLand(
                () -> {
                  throw new IllegalStateException("injected");
                },
                ErrorCode.UNAVAILABLE))
        .isEqualTo("unknown");
    assertThat(
            sendFailingLand(
                () -> {
                  throw PitonException.overloaded("injected");
                },
                ErrorCode.OVERLOADED))
        .isEqualTo("no");
    assertThat(
            sendFailingLand(
                () -> new LandResult.Conflict(List.of(RepositoryPath.of("new"))),
                ErrorCode.CONFLICT))
        .isEqualTo("no");
  }

  /** Otherwise a change whose upload takes longer than the timeout could never land. */
  @Test
  void uploadOfInlineContentRestartsTheDeadline() throws Exception {
    List<Long> deadlineNanos = new CopyOnWriteArrayList<>();
    Runnable recordDeadline =
        () -> deadlineNanos.add(RequestContext.getCurrent().getDeadline().nanos());
    repository.duringUpload = recordDeadline;
    List<?> files = List.of(Map.of("path", "new", "content", "x".repeat(2 << 20)));

    assertThat(
            server
                .sendPost("/v1/land", createChange(Changeset.GENESIS_ID, "key", files))
                .statusCode())
        .isEqualTo(200);
    assertThat(deadlineNanos).hasSize(2).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void oversizedLengthIsRejectedBeforeTheBody() throws Exception {
    assertThat(server.sendRawRequest("POST /v1/land", "Content-Length: 67108865"))
        .startsWith("HTTP/1.1 413")
        .contains("67108864", "\"landed\":\"no\"");
  }

  @Test
  void oversizedChunkedBodyIsRejected() throws Exception {
    byte[] spaces = " ".repeat(Limits.MAX_REQUEST_BYTES + 1).getBytes(UTF_8);
    var body = HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(spaces));
    expectError(
        server.sendRequest(server.createRequest("/v1/land").POST(body)), ErrorCode.TOO_LARGE);
  }

  @Test
  void errorReachesClientThatIsStillSending() throws Exception {
    byte[] body = ("{\"base\": 1" + " ".repeat(32 << 20)).getBytes(UTF_8);
    try (Socket socket = server.openRawRequest("POST /v1/land", "Content-Length: " + body.length)) {
      socket.getOutputStream().write(body);
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void protocolErrorsAreJson() throws Exception {
    assertThat(server.sendRawRequest("GET /v1/main", "Bad Header: 1"))
        .startsWith("HTTP/1.1 400")
        .contains("invalid_request");
    assertThat(server.sendRawRequest("GET /v1/file?path=%zz"))
        .startsWith("HTTP/1.1 400")
        .contains("invalid_request");
    assertThat(server.sendRawRequest("GET /v1/file?path=" + "a".repeat(140_000)))
        .startsWith("HTTP/1.1 413")
        .contains("too_large");
    expectError(server.sendGet("/v2/main"), ErrorCode.NOT_FOUND);
  }

  @Test
  void slowReadersAndStalledUploadsYieldToOtherRequests() throws Exception {
    List<Socket> stalled = new ArrayList<>();
    try {
      for (int index = 0; index < 8; index++) {
        stalled.add(server.openRawRequest("GET /v1/archive"));
        stalled.add(server.openRawRequest("POST /v1/land", "Content-Length: 1000000"));
      }
      assertThat(server.sendGet("/v1/archive?path=small").statusCode()).isEqualTo(200);
      List<?> files = List.of(Map.of("path", "new", "content", "x".repeat(1 << 20)));
      assertThat(
              server
                  .sendPost("/v1/land", createChange(Changeset.GENESIS_ID, "key", files))
                  .statusCode())
          .isEqualTo(200);
      assertThat(server.sendGet("/metrics").body())
          .asString(UTF_8)
          .containsPattern("piton_stalled_requests_total\\{.*} [1-9]");
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void drainFinishesAcceptedRequestsAndRejectsNewOnes() throws Exception {
    Semaphore started = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    repository.beforeMain =
        () -> {
          started.release();
          released.acquireUninterruptibly();
        };
    var accepted =
        server.http.sendAsync(
            server.createRequest("/v1/main").build(), HttpResponse.BodyHandlers.ofByteArray());
    started.acquire();
    server.server.drainRequests(Duration.ZERO);
    expectError(server.sendGet("/v1/main"), ErrorCode.UNAVAILABLE);
    expectError(server.sendGet("/healthz"), ErrorCode.UNAVAILABLE);
    released.release();
    server.server.drainRequests(Duration.ofMinutes(5));
    server.server.close();
    assertThat(accepted.join().statusCode()).isEqualTo(200);
  }

  private String sendFailingLand(Supplier<LandResult> result, ErrorCode code) throws Exception {
    repository.landResult = result;
    return expectError(
            server.sendPost("/v1/land", createChange(Changeset.GENESIS_ID, "key", ONE_FILE)), code)
        .get("landed")
        .asString();
  }
}
