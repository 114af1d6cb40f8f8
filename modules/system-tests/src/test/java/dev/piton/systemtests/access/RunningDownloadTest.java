package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.Digest;
import dev.piton.systemtests.harness.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RunningDownloadTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @Test
  void archiveInProgressEndsBeforeABlobThatIsRedactedMeanwhile() throws Exception {
    Random random = new Random(1);
    for (int batch = 0; batch < 8; batch++) {
      Map<String, String> files = new HashMap<>();
      for (int index = 0; index < 8; index++) {
        byte[] bytes = new byte[375_000];
        random.nextBytes(bytes);
        files.put("slow/a" + batch + index, HexFormat.of().formatHex(bytes));
      }
      CLUSTER.getApi().landFiles("Add", files);
    }
    String secret = "password=marker";
    String leak = CLUSTER.getApi().landFiles("Leak", Map.of("slow/z", secret));
    CLUSTER.getApi().landFiles("Fix", Map.of("slow/z", "fixed"));
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(CLUSTER.getFirstHost().url() + "/v1/archive?path=slow&rev=" + leak))
            .header("Authorization", "Bearer " + CLUSTER.getToken())
            .build();

    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        InputStream body = client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      AccessChecks.changePolicy(CLUSTER, "redact", Digest.compute(secret.getBytes(UTF_8)));
      assertThatThrownBy(() -> body.transferTo(received)).isInstanceOf(IOException.class);
    }

    assertThat(received.toString(UTF_8).contains(secret)).isFalse();
  }
}
