package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Counts the requests that reach the store while a region refills under load. */
class RefillTest {
  private static final int CENTRAL_COUNT = 2;
  private static final int DIRECTORY_COUNT = 100;
  private static final int JOB_COUNT = 1000;

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores",
          1,
          "--centrals",
          CENTRAL_COUNT,
          "--regions",
          1,
          "--region-caches",
          2,
          "--hosts",
          2);

  private final HttpApi store = CLUSTER.getApi(CLUSTER.getNodes("store").getFirst());

  @Test
  void coldRegionRefillsFromTheCentralCaches() {
    String tip = landVersion("cold");
    for (TestNode central : CLUSTER.getNodes("central")) {
      assertThat(
              CLUSTER.getApi(central).sendRequest("GET", "/v1/archive", new byte[0]).statusCode())
          .isEqualTo(200);
    }
    List<TestNode> region =
        Stream.of("region", "host").flatMap(role -> CLUSTER.getNodes(role).stream()).toList();
    for (TestNode node : region) {
      CLUSTER.stopNode(node, Signal.KILL);
      TestCommand.of("rm", "-r", node.dataDirectory()).runSuccessfully();
    }
    double objectCount = store.readMetric("store_fetched_objects_total");

    region.forEach(CLUSTER::startNode);
    region.forEach(CLUSTER::waitUntilReady);
    checkJobs(startJobs("&rev=" + tip), "cold");

    assertThat(store.readMetric("store_fetched_objects_total")).isEqualTo(objectCount);
  }

  @Test
  void backlogOfAPartitionCostsTheStoreEachObjectOncePerCentralCache() {
    landVersion("before");
    checkJobs(startJobs(""), "before");
    List<TestNode> centrals = CLUSTER.getNodes("central");
    centrals.forEach(central -> Signal.STOP.sendTo(CLUSTER.getProcess(central)));
    double objectCount = store.readMetric("store_fetched_objects_total");
    double requestCount = store.readMetric("requests_total", "\"POST /v1/");
    landVersion("during");
    List<CompletableFuture<HttpResponse<byte[]>>> jobs = startJobs("");
    Polling.waitUntil("a backlog", () -> CLUSTER.getApi().readMetric("idle_requests") > 0);

    centrals.forEach(central -> Signal.CONT.sendTo(CLUSTER.getProcess(central)));
    checkJobs(jobs, "during");

    // A tree and a blob for each directory; the root's shards and the changeset are in the rest.
    assertThat(store.readMetric("store_fetched_objects_total") - objectCount)
        .isLessThanOrEqualTo(CENTRAL_COUNT * (2 * DIRECTORY_COUNT + 20));
    assertThat(store.readMetric("requests_total", "\"POST /v1/") - requestCount)
        .isLessThan(JOB_COUNT);
  }

  private String landVersion(String version) {
    return store.landFiles(
        version,
        IntStream.range(0, DIRECTORY_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> "d" + index + "/file", index -> version + index)));
  }

  private static List<CompletableFuture<HttpResponse<byte[]>>> startJobs(String parameters) {
    List<TestNode> hosts = CLUSTER.getNodes("host");
    return IntStream.range(0, JOB_COUNT)
        .mapToObj(index ->
            CLUSTER
                .getApi(hosts.get(index / DIRECTORY_COUNT % hosts.size()))
                .startRequest(
                    "GET",
                    "/v1/archive?path=d" + index % DIRECTORY_COUNT + parameters,
                    new byte[0]))
        .toList();
  }

  /** A cold JVM on a small machine may reject part of a burst, but never returns a wrong result. */
  private static void checkJobs(
      List<CompletableFuture<HttpResponse<byte[]>>> jobs, String version) {
    for (int index = 0; index < jobs.size(); index++) {
      HttpResponse<byte[]> response = jobs.get(index).join();
      assertThat(response.statusCode()).isIn(200, 429, 503);
      if (response.statusCode() == 200) {
        assertThat(response.body())
            .asString(UTF_8)
            .contains(version + index % DIRECTORY_COUNT + "\0");
      }
    }
    assertThat(jobs).anyMatch(job -> job.join().statusCode() == 200);
  }
}
