package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Content far larger than a node's heap, which is the default; a node exits when it is exhausted.
 */
class LargeContentTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms("--regions", 1, "--hosts", 2);

  @AutoClose
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final HttpApi writer = CLUSTER.getApi();
  private final HttpApi reader = CLUSTER.getApi(CLUSTER.getNodes("host").getLast());

  @ParameterizedTest
  @ValueSource(longs = {0, (1 << 20) + 1, (2L << 30) + 1})
  void fileComesBackWithTheSameBytes(long sizeBytes) throws Exception {
    String id = computeId(new GeneratedContent(sizeBytes), sizeBytes);
    HttpRequest upload =
        createRequest(writer, "/v1/blobs/" + id)
            .PUT(HttpRequest.BodyPublishers.ofInputStream(() -> new GeneratedContent(sizeBytes)))
            .build();
    assertThat(CLIENT.send(upload, HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"size\":" + sizeBytes);
    String path = "size-" + sizeBytes;
    writer.postJson(
        "/v1/land",
        Changes.createChange(writer.readTip(), List.of(Map.of("path", path, "blob", id))));

    try (InputStream file = openStream("/v1/file?path=" + path)) {
      assertThat(computeId(file, sizeBytes)).isEqualTo(id);
      assertThat(file.read()).isEqualTo(-1);
    }
    try (InputStream archive = openStream("/v1/archive?path=" + path)) {
      assertThat(Long.parseLong(new String(archive.readNBytes(512), 124, 11, UTF_8), 8))
          .isEqualTo(sizeBytes);
      assertThat(computeId(archive, sizeBytes)).isEqualTo(id);
      assertThat(archive.readAllBytes()).containsOnly(0);
    }
  }

  @Test
  void severalChangesOfTheLargestSizeLandAtOnce() throws Exception {
    String base = writer.readTip();
    Random random = new Random(1);
    List<List<?>> changes =
        List.of(
            List.of(Map.of("path", "text", "content", "x".repeat(63 << 20))),
            List.of(Map.of("path", "binary", "content_base64", createBase64(random, 47 << 20))),
            IntStream.range(0, 4000)
                .mapToObj(index ->
                    Map.of(
                        "path", "small/" + index, "content_base64", createBase64(random, 12_000)))
                .toList());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<String>> lands =
          changes.stream()
              .<Callable<String>>map(files -> () -> landUntilAdmitted(base, files))
              .toList();
      for (Future<String> result : executor.invokeAll(lands)) {
        assertThat(result.get()).contains("\"sequence\"");
      }
    }
    assertThat(reader.getJson("/v1/list?path=text").at("/entries/0/size").asLong())
        .isEqualTo(63 << 20);
  }

  @Test
  void changeWithTheLargestFileCountLands() {
    List<?> files =
        IntStream.range(0, 500_000)
            .mapToObj(index ->
                Map.of("path", "count/" + index % 700 + "/file-" + index, "content", "" + index))
            .toList();
    assertThat(landUntilAdmitted(writer.readTip(), files)).contains("\"sequence\"");
    assertThat(reader.getJson("/v1/show").get("file_count").asInt()).isEqualTo(files.size());
  }

  /** Sends the same key again after the responses for which the API prescribes that. */
  private String landUntilAdmitted(String base, List<?> files) {
    byte[] body = JsonMapper.shared().writeValueAsBytes(Changes.createChange(base, files));
    for (int attempt = 1; ; attempt++) {
      HttpResponse<byte[]> response = writer.sendRequest("POST", "/v1/land", body);
      String result = new String(response.body(), UTF_8);
      if (attempt == 10
          || (response.statusCode() != 429 && !result.contains("\"landed\":\"unknown\""))) {
        return result;
      }
    }
  }

  private static String createBase64(Random random, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return Base64.getEncoder().encodeToString(content);
  }

  private InputStream openStream(String target) throws Exception {
    HttpResponse<InputStream> response =
        CLIENT.send(
            createRequest(reader, target).build(), HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      throw new AssertionError(new String(response.body().readAllBytes(), UTF_8));
    }
    return response.body();
  }

  private static HttpRequest.Builder createRequest(HttpApi api, String target) {
    return HttpRequest.newBuilder(URI.create(api.url() + target))
        .header("Authorization", "Bearer " + api.token());
  }

  private static String computeId(InputStream content, long sizeBytes) throws Exception {
    MessageDigest hasher = MessageDigest.getInstance("SHA-256");
    byte[] buffer = new byte[1 << 16];
    for (long remaining = sizeBytes; remaining > 0; remaining -= buffer.length) {
      hasher.update(
          buffer, 0, content.readNBytes(buffer, 0, (int) Math.min(remaining, buffer.length)));
    }
    return HexFormat.of().formatHex(hasher.digest());
  }

  /** Every 4 KiB begins with its own index, so that chunks differ and still take little disk. */
  private static final class GeneratedContent extends InputStream {
    private final ByteBuffer block = ByteBuffer.allocate(4096);
    private final long sizeBytes;
    private long position;

    GeneratedContent(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    @Override
    public int read() {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : value[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      if (position == sizeBytes) {
        return -1;
      }
      int blockOffset = (int) (position % block.capacity());
      int count =
          (int) Math.min(Math.min(length, block.capacity() - blockOffset), sizeBytes - position);
      block.putLong(0, ~(position / block.capacity())).get(blockOffset, bytes, offset, count);
      position += count;
      return count;
    }
  }
}
