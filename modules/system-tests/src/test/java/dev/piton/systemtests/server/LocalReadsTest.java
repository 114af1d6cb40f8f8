package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.MainRequest;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.client.protocol.Codec;
import dev.piton.client.protocol.Rpc;
import dev.piton.cluster.LocalCluster;
import dev.piton.model.Changeset;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/**
 * The stores confirm every read of main, whatever round trip a region declares. On one machine 0 is
 * a true minimum round trip, and 200 ms is false.
 */
class LocalReadsTest {
  private static final byte[] NO_BODY = {};
  private static TestCluster cluster;
  private static HttpApi localHost;
  private static HttpApi localRegion;
  private static Map<Integer, Duration> declaredRegions = Map.of();

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--regions", 2, "--hosts", 1);
    localHost = cluster.getApi(cluster.getNodes("host").getLast());
    localRegion = cluster.getApi(cluster.getNodes("region").getLast());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void clientOfTheFirstReleaseGetsTheTipWithoutASchedule() throws IOException {
    declareRoundTrip(Duration.ZERO);
    waitForConfirmedReads(1);
    for (String role : List.of("store", "central", "region", "host")) {
      for (TestNode node : cluster.getNodes(role)) {
        long sequence = landFile(localHost);

        byte[] encodedTip = callUnversionedRpc(node, Rpc.READ_MAIN, true);
        byte[] bundle = callUnversionedRpc(node, Rpc.READ_MAIN_BUNDLE, MainRequest.TIP_ONLY);

        Tip tip = new Codec<>(Tip::writeTo, Tip::readFrom).decode(encodedTip);
        assertThat(tip.sequence()).as(node.name()).isEqualTo(sequence);
        assertThat(Rpc.READ_MAIN_BUNDLE.responseCodec().decode(bundle))
            .isEqualTo(TipBundle.of(tip));
      }
    }
  }

  @Test
  void noNodeShowsATipThatALaterReadLacks() throws Exception {
    AtomicLong shownSequence = new AtomicLong();
    AtomicLong readCount = new AtomicLong();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    List<CompletableFuture<Void>> clients = new ArrayList<>();
    for (String role : List.of("store", "central", "region", "host")) {
      for (TestNode node : cluster.getNodes(role)) {
        HttpApi api = cluster.getApi(node);
        clients.add(
            repeatWhile(
                isRunning,
                () -> {
                  long expected = shownSequence.get();
                  HttpResponse<byte[]> response = api.sendRequest("GET", "/v1/main", NO_BODY);
                  if (response.statusCode() == 200) {
                    long sequence =
                        JsonMapper.shared().readTree(response.body()).get("sequence").asLong();
                    assertThat(sequence).as(node.name()).isGreaterThanOrEqualTo(expected);
                    shownSequence.accumulateAndGet(sequence, Math::max);
                    readCount.incrementAndGet();
                  }
                  shownSequence.accumulateAndGet(
                      api.getJson("/v1/status").get("sequence").asLong(), Math::max);
                }));
      }
    }
    for (int index = 0; index < 3; index++) {
      clients.add(
          repeatWhile(
              isRunning, () -> shownSequence.accumulateAndGet(landFile(localHost), Math::max)));
    }
    try {
      for (int round = 0; round < 2; round++) {
        declareRoundTrip(Duration.ZERO);
        waitForConfirmedReads(20);
        long declaredSequence = shownSequence.get() + 10;
        Polling.waitUntil("lands with a declaration", () -> shownSequence.get() > declaredSequence);
        declareRoundTrip(null);
        long lastSequence = shownSequence.get() + 10;
        Polling.waitUntil("lands without a declaration", () -> shownSequence.get() > lastSequence);
      }
    } finally {
      isRunning.set(false);
      clients.forEach(CompletableFuture::join);
    }
    assertThat(readCount.get()).isGreaterThan(40);
    cluster
        .getNodes("region")
        .forEach(region -> assertThat(readLocalCount(cluster.getApi(region))).isZero());
  }

  @Test
  void regionThatIsCutOffStopsServingMainAndDelaysNoLand() throws IOException {
    declareRoundTrip(Duration.ZERO);
    waitForConfirmedReads(1);
    ProcessHandle central = cluster.getProcess(cluster.getNodes("central").getFirst());
    long sequence;
    Signal.STOP.sendTo(central);
    try {
      sequence = landFile(cluster.getApi(cluster.findLeader()));
      assertThat(localHost.sendRequest("GET", "/v1/main", NO_BODY).statusCode()).isEqualTo(503);
    } finally {
      Signal.CONT.sendTo(central);
    }
    waitForConfirmedReads(1);
    assertThat(localHost.getJson("/v1/main").get("sequence").asLong()).isEqualTo(sequence);
  }

  @Test
  void newLeaderIgnoresTheDeclarationAndEveryNodeLearnsOfALand() throws IOException {
    declareRoundTrip(Duration.ZERO);
    TestNode leader = cluster.findLeader();
    cluster.stopNode(leader, Signal.KILL);
    cluster.startNode(leader);
    cluster.waitUntilReady(leader);
    waitForConfirmedReads(5);

    long sequence = landFile(localHost);

    for (String role : List.of("store", "central", "region")) {
      for (TestNode node : cluster.getNodes(role)) {
        HttpApi api = cluster.getApi(node);
        Polling.waitUntil(
            node.name(), () -> api.getJson("/v1/status").get("sequence").asLong() == sequence);
        assertThat(api.getJson("/v1/show?rev=" + sequence).get("sequence").asLong())
            .isEqualTo(sequence);
      }
    }
  }

  @Test
  void falseDeclarationLosesNoLand() throws IOException {
    declareRoundTrip(null);

    declareRoundTrip(Duration.ofMillis(200));
    for (int index = 0; index < 5; index++) {
      long sequence = landFile(cluster.getApi());
      assertThat(localHost.getJson("/v1/main").get("sequence").asLong()).isEqualTo(sequence);
    }
    assertThat(localRegion.readMetric("clock_contradictions_total")).isZero();
    declareRoundTrip(null);
  }

  /** Declares region 1, or with null no region, and waits until every store has reloaded it. */
  private static void declareRoundTrip(Duration roundTrip) throws IOException {
    Map<Integer, Duration> regions = roundTrip == null ? Map.of() : Map.of(1, roundTrip);
    LocalCluster files = LocalCluster.open(cluster.getDirectory());
    if (regions.equals(declaredRegions)) {
      return;
    }
    declaredRegions = regions;
    Map<TestNode, Long> reloadCounts = new HashMap<>();
    for (TestNode store : cluster.getNodes("store")) {
      reloadCounts.put(store, countReloads(store));
      files.updateConfig(store.name(), config -> config.withMinRoundTrips(regions));
    }
    reloadCounts.forEach((store, count) ->
        Polling.waitUntil("the reload of " + store.name(), () -> countReloads(store) > count));
  }

  private static long countReloads(TestNode store) throws IOException {
    return Files.readAllLines(cluster.getDirectory().resolve("logs/" + store.name() + ".log"))
        .stream()
        .filter(line -> line.contains("Reloaded file="))
        .count();
  }

  /** Without a schedule, no cache can answer a read by its clock. */
  private static void waitForConfirmedReads(int readCount) {
    double upstreamCount = readUpstreamCount();
    for (int index = 0; index < readCount; index++) {
      Polling.waitUntil(
          "a read of main",
          () -> localHost.sendRequest("GET", "/v1/main", NO_BODY).statusCode() == 200);
    }
    // An absent metric reads as 0, so this also shows that the next assertion can fail.
    assertThat(readUpstreamCount()).isGreaterThanOrEqualTo(upstreamCount + readCount);
    assertThat(readLocalCount(localRegion)).isZero();
    for (TestNode store : cluster.getNodes("store")) {
      assertThat(cluster.getApi(store).readMetric("local_read_regions")).isZero();
    }
  }

  private static double readUpstreamCount() {
    return localRegion.readMetric("main_reads_total", "source=\"upstream\"");
  }

  private static double readLocalCount(HttpApi region) {
    return region.readMetric("main_reads_total", "source=\"local\"");
  }

  /** Repeats the land until it is acknowledged, and returns its sequence. */
  private static long landFile(HttpApi api) {
    Map<String, Object> change =
        Changes.createChange(
            Changeset.GENESIS_ID.toString(),
            List.of(Map.of("path", UUID.randomUUID().toString(), "content", "text")));
    return Polling.waitForValue(
        "a land",
        Polling.DEFAULT_TIMEOUT,
        () -> Optional.of(api.postJson("/v1/land", change).get("sequence").asLong()));
  }

  private static CompletableFuture<Void> repeatWhile(AtomicBoolean isRunning, Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          while (isRunning.get()) {
            step.run();
          }
        },
        Thread::startVirtualThread);
  }

  private static <Q> byte[] callUnversionedRpc(TestNode node, Rpc<Q, ?> rpc, Q request) {
    byte[] body = rpc.requestCodec().encode(request);
    HttpResponse<byte[]> response = cluster.getApi(node).sendRequest("POST", rpc.path(), body);
    assertThat(response.statusCode())
        .as("%s: %s", node.name(), new String(response.body(), UTF_8))
        .isEqualTo(200);
    return response.body();
  }
}
