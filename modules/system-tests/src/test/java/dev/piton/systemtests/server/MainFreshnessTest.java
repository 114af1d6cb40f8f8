package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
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

/** The stores confirm every read of main, on every tier. */
class MainFreshnessTest {
  private static final byte[] NO_BODY = {};
  private static TestCluster cluster;
  private static HttpApi localHost;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--regions", 2, "--hosts", 1);
    localHost = cluster.getApi(cluster.getNodes("host").getLast());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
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
      long lastSequence = shownSequence.get() + 100;
      Polling.waitUntil(
          "lands beside reads", () -> shownSequence.get() > lastSequence && readCount.get() > 200);
    } finally {
      isRunning.set(false);
      clients.forEach(CompletableFuture::join);
    }
  }

  @Test
  void regionThatIsCutOffStopsServingMainAndDelaysNoLand() throws IOException {
    waitUntilMainIsReadable();
    ProcessHandle central = cluster.getProcess(cluster.getNodes("central").getFirst());
    long sequence;
    Signal.STOP.sendTo(central);
    try {
      sequence = landFile(cluster.getApi(cluster.findLeader()));
      assertThat(localHost.sendRequest("GET", "/v1/main", NO_BODY).statusCode()).isEqualTo(503);
    } finally {
      Signal.CONT.sendTo(central);
    }
    waitUntilMainIsReadable();
    assertThat(localHost.getJson("/v1/main").get("sequence").asLong()).isEqualTo(sequence);
  }

  @Test
  void everyNodeLearnsOfALandUnderANewLeader() throws IOException {
    TestNode leader = cluster.findLeader();
    cluster.stopNode(leader, Signal.KILL);
    cluster.startNode(leader);
    cluster.waitUntilReady(leader);
    waitUntilMainIsReadable();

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

  private static void waitUntilMainIsReadable() {
    Polling.waitUntil(
        "a read of main",
        () -> localHost.sendRequest("GET", "/v1/main", NO_BODY).statusCode() == 200);
  }
}
