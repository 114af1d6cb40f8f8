package dev.piton.server;

import static dev.piton.server.TestServer.expectError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReadEndpointsTest {
  private static final String ODD_NAME = "odd/ é\"\\\n+%";
  private static final byte[] LARGE = new byte[(2 << 20) + 1];
  private static final InMemoryRepository REPOSITORY = new InMemoryRepository();
  private static TestServer server;
  private static Tip tip;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(LARGE);
    tip =
        REPOSITORY.landFiles(
            FileEdit.writeText("x.yaml", "0123456789"),
            FileEdit.writeText("d/x.yaml", "d"),
            FileEdit.writeText("lib/f", "f"),
            FileEdit.writeText("lib2/f", "g"),
            FileEdit.writeText("empty", ""),
            FileEdit.writeText(ODD_NAME, "odd"),
            new FileEdit.Write(
                RepositoryPath.of("a/large"), new FileEdit.Inline(LARGE), null, null));
    server = new TestServer(directory, REPOSITORY);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void servesFileWithRevisionHeadersInOneFetch() throws Exception {
    long fetchCount = REPOSITORY.getFetchCount();
    HttpResponse<byte[]> response = server.sendGet("/v1/file?path=./a/large");
    assertThat(response.body()).isEqualTo(LARGE);
    assertThat(response.headers().firstValue("ETag")).contains("\"" + Digest.compute(LARGE) + "\"");
    assertThat(response.headers().firstValue("Piton-Changeset"))
        .contains(tip.changeset().toString());
    assertThat(response.headers().firstValue("Piton-Sequence")).contains("1");
    assertThat(response.headers().firstValue("Content-Type")).contains("application/octet-stream");
    assertThat(REPOSITORY.getFetchCount() - fetchCount).isEqualTo(1);
  }

  @Test
  void onlyResponsesNamedByIdAreImmutable() throws Exception {
    for (String rev : List.of("main", "1", tip.changeset().toString())) {
      String header =
          server
              .sendGet("/v1/file?path=empty&rev=" + rev)
              .headers()
              .firstValue("Cache-Control")
              .orElseThrow();
      assertThat(header.contains("immutable")).as(rev).isEqualTo(rev.length() == 64);
    }
    assertThat(
            server
                .sendGet("/v1/file?path=absent&rev=" + tip.changeset())
                .headers()
                .allValues("Cache-Control"))
        .containsExactly("no-store");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "bytes=2-4; 206; 234", "bytes=7-; 206; 789", "bytes=-2; 206; 89",
            "bytes=-99; 206; 0123456789",
        "bytes=8-99999999999999999999999; 206; 89", "bytes=4-2; 200; 0123456789",
            "bytes=0-1,3-4; 200; 0123456789", "lines=1-2; 200; 0123456789"
      })
  void servesRange(String range, int status, String expected) throws Exception {
    HttpResponse<byte[]> response = server.sendGet("/v1/file?path=x.yaml", "Range", range);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).asString(UTF_8).isEqualTo(expected);
  }

  @Test
  void servesRangeAcrossChunksOfBlob() throws Exception {
    HttpResponse<byte[]> response =
        server.sendGet("/v1/blobs/" + Digest.compute(LARGE), "Range", "bytes=1048570-");
    assertThat(response.body()).isEqualTo(Arrays.copyOfRange(LARGE, 1_048_570, LARGE.length));
    assertThat(response.headers().firstValue("Content-Range"))
        .contains("bytes 1048570-2097152/2097153");
  }

  @Test
  void rejectsRangePastTheEnd() throws Exception {
    HttpResponse<byte[]> response = server.sendGet("/v1/file?path=x.yaml", "Range", "bytes=10-");
    assertThat(response.statusCode()).isEqualTo(416);
    assertThat(response.headers().firstValue("Content-Range")).contains("bytes */10");
  }

  @Test
  void honorsConditions() throws Exception {
    String target = "/v1/file?path=x.yaml";
    String tag = server.sendGet(target).headers().firstValue("ETag").orElseThrow();
    assertThat(server.sendGet(target, "If-None-Match", "\"other\", W/" + tag).statusCode())
        .isEqualTo(304);
    assertThat(server.sendGet(target, "If-None-Match", "\"other\"").body()).hasSize(10);
    assertThat(server.sendGet(target, "Range", "bytes=5-", "If-Range", tag).body()).hasSize(5);
    assertThat(server.sendGet(target, "Range", "bytes=5-", "If-Range", "\"other\"").body())
        .hasSize(10);
  }

  @Test
  void servesHeadWithLength() throws Exception {
    HttpResponse<byte[]> response =
        server.sendRequest(
            server
                .createRequest("/v1/file?path=a/large")
                .method("HEAD", HttpRequest.BodyPublishers.noBody()));
    assertThat(response.headers().firstValueAsLong("Content-Length")).hasValue(LARGE.length);
    assertThat(response.body()).isEmpty();
  }

  @Test
  void archivesExactlyTheSelectedPathsInOneFetch() throws Exception {
    long fetchCount = REPOSITORY.getFetchCount();
    assertThat(readArchive("path=x.yaml&path=lib/&path=lib/f"))
        .containsExactly("lib/", "lib/f", "x.yaml");
    assertThat(REPOSITORY.getFetchCount() - fetchCount).isEqualTo(1);
    assertThat(readArchive("path=" + URLEncoder.encode(ODD_NAME, UTF_8)))
        .containsExactly("odd/", ODD_NAME);
    assertThat(readArchive("rev=0")).isEmpty();
    assertThat(readArchive("path=.&path=lib")).isEqualTo(readArchive(""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "path=a&path=zzz",
        "path=lib&path=lib/absent",
        "path=li",
        "path=x.yaml/f",
        "path=d/absent",
        "path=.&path=zzz",
        "rev=0&path=a&path=b",
        "rev=9"
      })
  void rejectsAbsentPathBeforeTheFirstByteOfArchive(String query) throws Exception {
    expectError(server.sendGet("/v1/archive?" + query), ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/file, path",
    "/v1/file?path=lib, directory",
    "/v1/file?path=, directory",
    "/v1/file?path=a&path=b, 2 values",
    "/v1/file?path=%ff, UTF-8",
    "/v1/archive?paths=lib, paths",
    "/v1/file?path=a&rev=tip, tip",
    "/v1/log?limit=-1, -1",
    "/v1/log?limit=0, limit=0",
    "/v1/list?recursive=yes, yes",
    "/v1/diff?from=0&format=xml, xml",
    "/v1/trees/ABC, ABC",
    "/v1/land, POST"
  })
  void namesTheCauseOfInvalidRequest(String target, String expected) throws Exception {
    assertThat(
            expectError(server.sendGet(target), ErrorCode.INVALID_REQUEST)
                .get("message")
                .asString())
        .contains(expected);
  }

  private static List<String> readArchive(String query) throws Exception {
    HttpResponse<byte[]> response = server.sendGet("/v1/archive?" + query);
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Piton-Sequence")).isPresent();
    List<String> names = new ArrayList<>();
    try (TarArchiveInputStream tar =
        new TarArchiveInputStream(new ByteArrayInputStream(response.body()), "UTF-8")) {
      for (var entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
        names.add(entry.getName());
      }
    }
    return names;
  }
}
