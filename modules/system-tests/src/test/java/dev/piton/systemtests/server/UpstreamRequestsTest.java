package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts what cold reads and a stampede send up through the tiers of a real cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpstreamRequestsTest {
  private static final List<Integer> DEPTHS = List.of(1, 15);
  private static final List<String> READS = List.of("cat", "checkout", "file", "archive");

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--centrals", 2, "--regions", 1, "--hosts", 1);

  /** The upstream requests of each tier, reads of main included. */
  private record RequestCounts(long host, long region, long central) {}

  private static String oldChangeset = "";

  /**
   * The old changeset is replaced before the caches start, so it is cold at every tier. The second
   * central cache stays down, since hedged requests to it would make the counts vary.
   */
  @BeforeAll
  static void landBeforeTheCachesStart() {
    List<TestNode> caches =
        List.of(CLUSTER.getNodes("central").getFirst(), CLUSTER.getNodes("region").getFirst());
    CLUSTER.stopNode(CLUSTER.getNodes("central").getLast(), Signal.KILL);
    caches.forEach(cache -> CLUSTER.stopNode(cache, Signal.KILL));
    HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
    oldChangeset = store.landFiles("old", createFiles("old"));
    store.landFiles("tip", createFiles("tip"));
    caches.forEach(CLUSTER::startNode);
    caches.forEach(CLUSTER::waitUntilReady);
    CLUSTER.getApi().readTip();
  }

  /** The upper tiers ask for the path, then for the trees below it, then for the blobs. */
  @ParameterizedTest
  @CsvSource({"cat, 2", "file, 2", "checkout, 3", "archive, 3"})
  void readThatIsColdAtEveryTierTakesTheSameRequestsAtAnyDepth(String read, int upperTierCount) {
    for (int depth : DEPTHS) {
      assertThat(countRequests(read, getDirectory(read, "id", depth), oldChangeset))
          .as("depth=%d", depth)
          .isEqualTo(new RequestCounts(1, upperTierCount, upperTierCount));
    }
  }

  /** {@code piton cat} gets its file with the tip; the others also send one fetch. */
  @ParameterizedTest
  @CsvSource({"cat, 1", "file, 2", "checkout, 2", "archive, 2"})
  void readOfMainOnAColdHostFetchesNothingAboveTheRegion(String read, int maxHostCount) {
    for (int depth : DEPTHS) {
      RequestCounts counts = countRequests(read, getDirectory(read, "main", depth), "main");

      assertThat(counts.host()).as("depth=%d", depth).isBetween(1L, (long) maxHostCount);
      assertThat(List.of(counts.region(), counts.central())).containsOnly(1L);
    }
  }

  /** An overloaded machine can stall a feed during any of the reads above. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void reconnectionOfAStalledFeedIsCountedSeparately() {
    ProcessHandle central = CLUSTER.getProcess(CLUSTER.getNodes("central").getFirst());
    long requestCount = sumMetric("region", "upstream_requests_total");
    long feedRequestCount = sumMetric("region", "feed_requests_total");

    Signal.STOP.sendTo(central);
    try {
      Polling.waitUntil(
          "the region cache to reconnect its feed",
          () -> sumMetric("region", "feed_requests_total") >= feedRequestCount + 2);
    } finally {
      Signal.CONT.sendTo(central);
    }

    assertThat(sumMetric("region", "upstream_requests_total")).isEqualTo(requestCount);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void newObjectLeavesTheStoresOnceForEachCentralCache() {
    TestNode secondCentral = CLUSTER.getNodes("central").getLast();
    CLUSTER.startNode(secondCentral);
    CLUSTER.waitUntilReady(secondCentral);
    HttpApi host = CLUSTER.getApi();
    long sentBefore = countObjectsSentByStores();
    long receivedBefore = sumMetric("central", "upstream_objects_total");
    // The changeset, three trees and two blobs, for each of two central caches.
    long expectedCount = 12;

    host.landFiles("add", Map.of("new/directory/a", "new a", "new/directory/b", "new b"));
    Polling.waitUntil(
        "the feed to reach every central cache",
        () -> sumMetric("central", "upstream_objects_total") - receivedBefore >= expectedCount);
    List<CompletableFuture<HttpResponse<byte[]>>> jobs =
        IntStream.range(0, 200)
            .mapToObj(_ -> host.startRequest("GET", "/v1/archive?path=new", new byte[0]))
            .toList();

    assertThat(jobs).allMatch(job -> job.join().statusCode() == 200);
    assertThat(countObjectsSentByStores() - sentBefore).isEqualTo(expectedCount);
  }

  private static Map<String, String> createFiles(String version) {
    Map<String, String> files = new HashMap<>();
    for (String read : READS) {
      for (String group : List.of("id", "main")) {
        for (int depth : DEPTHS) {
          for (int index = 0; index < 30; index++) {
            String path = getDirectory(read, group, depth) + "/s" + index % 3 + "/f" + index;
            files.put(path, version + " " + path);
          }
        }
      }
    }
    return files;
  }

  private static String getDirectory(String read, String group, int depth) {
    return read + "-" + group + "-" + depth + "/d".repeat(depth - 1);
  }

  private static RequestCounts countRequests(String read, String directory, String revision) {
    String file = directory + "/s0/f0";
    RequestCounts before = readRequestCounts();
    switch (read) {
      case "cat" -> CLUSTER.createCommand("cat", file, "--rev", revision).runSuccessfully();
      case "checkout" ->
          CLUSTER
              .createCommand("checkout", CLUSTER.allocatePath(), directory, "--rev", revision)
              .runSuccessfully();
      default -> {
        String target =
            "/v1/%s?rev=%s&path=%s"
                .formatted(read, revision, read.equals("file") ? file : directory);
        assertThat(CLUSTER.getApi().sendRequest("GET", target, new byte[0]).statusCode())
            .isEqualTo(200);
      }
    }
    RequestCounts after = readRequestCounts();
    return new RequestCounts(
        after.host - before.host, after.region - before.region, after.central - before.central);
  }

  private static RequestCounts readRequestCounts() {
    String name = "upstream_requests_total";
    return new RequestCounts(
        sumMetric("host", name), sumMetric("region", name), sumMetric("central", name));
  }

  private static long countObjectsSentByStores() {
    return sumMetric("store", "store_feed_objects_total")
        + sumMetric("store", "store_fetched_objects_total");
  }

  private static long sumMetric(String role, String name) {
    return CLUSTER.getNodes(role).stream()
        .filter(CLUSTER::isRunning)
        .mapToLong(node -> (long) CLUSTER.getApi(node).readMetric(name))
        .sum();
  }
}
