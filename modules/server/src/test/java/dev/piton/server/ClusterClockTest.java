package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.RequestContext;
import dev.piton.api.Scope;
import dev.piton.api.Tip;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.io.RawClock;
import dev.piton.model.ErrorCode;
import dev.piton.security.TimeBounds;
import dev.piton.security.TlsContexts;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Route;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final Instant STORES_TIME = Instant.parse("2030-01-01T00:00:00Z");

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void storesTimeReplacesWrongClock(int skewSeconds) {
    Instant localTime = Instant.now();
    Instant storesTime = localTime.minusSeconds(skewSeconds);
    ClusterClock clock = new ClusterClock(null);
    assertThat(clock.getTimeBounds(localTime)).isEqualTo(TimeBounds.of(localTime));
    assertThat(clock.findClusterTime(localTime)).isEmpty();

    clock.recordTime(storesTime, true);

    TimeBounds bounds = clock.getTimeBounds(Instant.now());
    assertThat(bounds.earliest()).isBetween(storesTime, storesTime.plusSeconds(300));
    assertThat(bounds.latest()).isEqualTo(bounds.earliest());
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 0, 600})
  void boundsCoverAPauseOfTheBootClockAndAStepOfTheWallClock(int skewSeconds) {
    Instant storesTime = Instant.now().minusSeconds(skewSeconds);
    Duration pause = Duration.ofHours(1);
    ClusterClock clock = new ClusterClock(null);
    clock.recordTime(storesTime, true);
    // A response from before the pause is no evidence.
    clock.recordTime(storesTime.plusSeconds(1), false);

    for (Instant localTime : List.of(Instant.now().plus(pause), storesTime.plus(pause))) {
      TimeBounds bounds = clock.getTimeBounds(localTime);
      assertThat(bounds.earliest()).isBetween(storesTime, storesTime.plusSeconds(300));
      assertThat(bounds.latest()).isAfter(storesTime.plus(pause).minusSeconds(10));
      assertThat(clock.findClusterTime(localTime)).as("the time for the downstream tier").isEmpty();
    }
  }

  @Test
  void timeOfAnEarlierBootIsALowerBound(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("clock");
    new ClusterClock(file).recordTime(STORES_TIME, true);
    while (!Files.exists(file)) {
      Thread.sleep(10);
    }
    RecordFile.writeText(
        file, RecordFile.readText(file).replaceFirst(".*", UUID.randomUUID().toString()));

    ClusterClock clock = new ClusterClock(file);

    assertThat(clock.getTimeBounds(Instant.EPOCH).earliest())
        .isBetween(STORES_TIME, STORES_TIME.plusSeconds(300));
    Instant laterTime = STORES_TIME.plus(Duration.ofDays(1));
    assertThat(clock.getTimeBounds(laterTime)).isEqualTo(TimeBounds.of(laterTime));
    assertThat(clock.findClusterTime(laterTime)).isEmpty();

    Files.delete(file);
    clock.saveEstimate();
    while (!Files.exists(file)) {
      Thread.sleep(10);
    }
    assertThat(new ClusterClock(file).getTimeBounds(Instant.EPOCH).earliest())
        .as("after another boot in the same outage")
        .isBetween(STORES_TIME, STORES_TIME.plusSeconds(300));
  }

  @Test
  void onlyACurrentTimeSetsTheEstimateBack() {
    ClusterClock clock = new ClusterClock(null);
    Instant earlierTime = STORES_TIME.minusSeconds(600);
    clock.recordTime(STORES_TIME, false);

    clock.recordTime(earlierTime, false);
    assertThat(clock.findClusterTime(Instant.now()).orElseThrow()).isAfterOrEqualTo(STORES_TIME);
    clock.recordTime(earlierTime, true);
    assertThat(clock.findClusterTime(Instant.now()).orElseThrow()).isBefore(STORES_TIME);
  }

  @Test
  void recordOfThisBootCorrectsAFastClockOnlyIfItWasAlreadyFast(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("clock");
    Instant fastBootTime = Instant.now().minusNanos(RawClock.readBootNanos());
    Instant clusterBootTime = fastBootTime.minus(Duration.ofDays(3650));
    String times = clusterBootTime + "\n" + fastBootTime;
    RecordFile.writeText(file, UUID.randomUUID() + "\n" + times);
    assertThat(new ClusterClock(file).getTimeBounds(Instant.now()).earliest())
        .isAfter(fastBootTime);

    RecordFile.writeText(
        file, Files.readString(Path.of("/proc/sys/kernel/random/boot_id")) + times);
    ClusterClock clock = new ClusterClock(file);

    assertThat(clock.getTimeBounds(Instant.EPOCH).earliest()).isAfter(clusterBootTime);
    assertThat(clock.getTimeBounds(Instant.now()).latest()).isBefore(fastBootTime);
    assertThat(clock.findClusterTime(Instant.now()))
        .as("the time for the downstream tier")
        .isPresent();
    Instant timeAfterPause = fastBootTime.plus(Duration.ofDays(3650));
    assertThat(clock.getTimeBounds(timeAfterPause).latest()).isEqualTo(timeAfterPause);
  }

  @Test
  void responseToACallReportsTheTimeWithoutAProbe(@TempDir Path directory) throws IOException {
    ClusterClock clock = new ClusterClock(null);
    try (TestServer server = new TestServer(directory, new InMemoryRepository());
        HttpTransport transport =
            new HttpTransport(TlsContexts.createNodeContext(server.config.keys()))) {
      Instant storesTime = Instant.now().plusSeconds(600);
      server.clock.recordTime(storesTime, true);
      transport.setTimeListener(clock::recordTime);
      String url = "https://" + server.config.listeners().tls();

      try (PitonClient client = new PitonClient(ClientOptions.of(url, server.token), transport)) {
        client.readMain();
      }

      assertThat(clock.findClusterTime(Instant.now()).orElseThrow())
          .isAfter(storesTime.minusSeconds(1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/main, false",
    "/v1/main, true",
    "/v1/archive, false",
    "/v1/file?path=absent, false"
  })
  void readThatLearnsTheStoresTimeRejectsItsExpiredToken(
      String target, boolean hasLateEstimate, @TempDir Path directory) throws Exception {
    AtomicReference<ClusterClock> clock = new AtomicReference<>();
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            clock.get().recordTime(Instant.now().plus(Duration.ofDays(365)), false);
            return super.readMain();
          }
        };
    try (TestServer server = new TestServer(directory, repository)) {
      clock.set(server.clock);
      if (hasLateEstimate) {
        server.clock.recordTime(Instant.now(), true);
      }
      String token = server.issueToken("ci", Scope.READ);

      TestServer.expectError(
          server.sendGet(target, "Authorization", "Bearer " + token), ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void commandWhoseResponseHasBegunStopsAfterItsWaitForTheUpstream(@TempDir Path directory)
      throws Exception {
    AtomicReference<ClusterClock> clock = new AtomicReference<>();
    AtomicBoolean hasContinued = new AtomicBoolean();
    Route route =
        Route.ofPost(
            "/v1/command",
            RequestClass.QUERY,
            exchange -> {
              exchange.openResponse("text/plain").flush();
              clock.get().recordTime(Instant.now().plus(Duration.ofDays(365)), false);
              RequestContext.getCurrent().reclaimSlot();
              hasContinued.set(true);
            });
    try (TestServer server =
        new TestServer(
            directory,
            new InMemoryRepository(),
            AdmissionLimits.of(2, 256 << 20),
            List.of(route))) {
      clock.set(server.clock);

      assertThatThrownBy(() -> server.sendPost("/v1/command", "")).isInstanceOf(IOException.class);
      assertThat(hasContinued).isFalse();
    }
  }
}
