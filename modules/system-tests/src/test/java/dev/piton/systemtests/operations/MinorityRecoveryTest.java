package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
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
import org.junit.jupiter.api.Test;

class MinorityRecoveryTest {
  private static HttpResponse<byte[]> readFile(HttpApi api, String revision) {
    return api.sendRequest("GET", "/v1/file?path=a&rev=" + revision, new byte[0]);
  }

  @Test
  void cachesDropWhatTheLostEntriesWrote() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 3, "--regions", 1, "--hosts", 1)) {
      HttpApi api = cluster.getApi();
      String shared = api.landFiles("shared", Map.of("a", "shared"));
      TestNode leader = cluster.findLeader();
      List<TestNode> stores = new ArrayList<>(cluster.getNodes("store"));
      TestNode survivor =
          stores.stream().filter(store -> !store.equals(leader)).findFirst().orElseThrow();
      stores.remove(survivor);
      assertThat(cluster.getApi(survivor).readTip()).isEqualTo(shared);
      cluster.stopNode(survivor, Signal.TERM);
      api.landFiles("lost", Map.of("a", "lost"));
      assertThat(readFile(api, "2").body()).asString(UTF_8).isEqualTo("lost");
      for (String subject : List.of("first", "second", "third")) {
        cluster.createCommand("revoke", "--subject", subject).runSuccessfully();
      }
      for (TestNode store : stores) {
        cluster.stopNode(store, Signal.KILL);
        FileOperations.deleteRecursively(store.dataDirectory());
      }
      cluster.startNode(survivor);
      stores.forEach(cluster::startNode);
      cluster.getNodes("store").forEach(cluster::waitUntilReady);

      cluster.getApi(survivor).landFiles("new", Map.of("a", "new"));
      cluster
          .createCommand("redact", Digest.compute("shared".getBytes(UTF_8)))
          .withVariable("PITON_URL", survivor.url())
          .runSuccessfully();

      Polling.waitUntil(
          "the host to serve the new changeset and policy",
          () ->
              new String(readFile(api, "2").body(), UTF_8).equals("new")
                  && readFile(api, shared).statusCode() == 410);
      assertThat(api.sendRequest("GET", "/v1/watch?after=2", new byte[0]).statusCode())
          .isEqualTo(400);
    }
  }
}
