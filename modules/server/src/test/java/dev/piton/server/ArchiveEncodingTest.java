package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import dev.piton.api.FileEdit;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ArchiveEncodingTest {
  private static final String TARGET = "/v1/archive";
  private static final String HEADER = "Accept-Encoding";

  private static volatile Runnable beforeBlob = () -> {};
  private static TestServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            super.fetch(
                wants,
                object -> {
                  if (object.id() instanceof BlobId) {
                    beforeBlob.run();
                  }
                  sink.accept(object);
                });
          }
        };
    String text =
        new Random(1).longs(50_000).mapToObj(Long::toString).collect(Collectors.joining("\n"));
    repository.landFiles(FileEdit.writeText("a", text), FileEdit.writeText("b", "text"));
    server = new TestServer(directory, repository);
  }

  @AfterEach
  void removeFault() {
    beforeBlob = () -> {};
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zstd                       | zstd
          GZip                       | gzip
          x-gzip                     | gzip
          deflate, gzip, br, zstd    | zstd
          zstd;q=0.5, gzip ; Q=0.501 | gzip
          gzip;q=0.001               | gzip
          *                          | zstd
          *, zstd;q=0                | gzip
          gzip;q=0.5, identity       | identity
          gzip;q=0.000               | identity
          *;q=0, identity;q=0.1      | identity
          gzip;q=2, zstd;q=x,,       | identity
          br                         | identity
          """)
  void archiveHasThePreferredEncoding(String accepted, String expected) throws Exception {
    for (String target : List.of(TARGET, TARGET + "?path=b")) {
      HttpResponse<byte[]> plain = server.sendGet(target);
      HttpResponse<byte[]> response = server.sendGet(target, HEADER, accepted);
      assertThat(response.headers().firstValue("Content-Encoding").orElse("identity"))
          .isEqualTo(expected);
      assertThat(List.of(plain, response))
          .allMatch(result -> result.headers().allValues("Vary").equals(List.of(HEADER)));
      assertThat(decodeBody(expected, response.body())).isEqualTo(plain.body());
    }
  }

  @Test
  void errorsAreNotEncoded() throws Exception {
    assertThat(server.sendGet(TARGET, HEADER, "br, identity;q=0").statusCode()).isEqualTo(406);
    for (String coding : List.of("zstd", "gzip")) {
      HttpResponse<byte[]> response = server.sendGet(TARGET + "?path=absent", HEADER, coding);
      TestServer.expectError(response, ErrorCode.NOT_FOUND);
      assertThat(response.headers().firstValue("Content-Encoding")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "gzip"})
  void compressorIsChargedAndATruncatedStreamIsAnError(String coding) throws Exception {
    AtomicInteger blobCount = new AtomicInteger();
    CompletableFuture<Boolean> failure = new CompletableFuture<>();
    beforeBlob =
        () -> {
          if (blobCount.incrementAndGet() == 2 && failure.join()) {
            throw PitonException.unavailable("injected");
          }
        };
    try (InputStream body =
        server
            .http
            .send(
                server.createRequest(TARGET).header(HEADER, coding).build(),
                HttpResponse.BodyHandlers.ofInputStream())
            .body()) {
      assertThat(readCompressorBytes()).isGreaterThan(256 << 10);
      failure.complete(true);
      assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
    }
    while (readCompressorBytes() > 0) {
      Thread.onSpinWait();
    }
  }

  private static double readCompressorBytes() throws Exception {
    return new String(server.sendGet("/metrics").body(), UTF_8)
        .lines()
        .filter(line -> line.contains("budget=\"compressor\""))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static byte[] decodeBody(String coding, byte[] body) throws IOException {
    InputStream input = new ByteArrayInputStream(body);
    try (InputStream decoded =
        switch (coding) {
          case "zstd" -> new ZstdInputStream(input);
          case "gzip" -> new GZIPInputStream(input);
          default -> input;
        }) {
      return decoded.readAllBytes();
    }
  }
}
