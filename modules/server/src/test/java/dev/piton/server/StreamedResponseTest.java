package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.Description;
import dev.piton.model.FileList;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.testing.InMemoryRepository;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What standard clients and proxies make of archives, patches and watches. */
@Timeout(60)
class StreamedResponseTest {
  private static final List<String> TARGETS =
      List.of("/v1/archive", "/v1/diff?from=0&format=patch");
  private static final String URLLIB_SCRIPT =
      """
      import os, shutil, sys, urllib.request as r
      request = r.Request(sys.argv[1], headers={"Authorization": "Bearer " + sys.argv[2]})
      shutil.copyfileobj(r.build_opener(r.ProxyHandler({})).open(request), open(os.devnull, "wb"))
      """;

  /** The number of blobs that are read before a fetch fails. */
  private final AtomicInteger remainingBlobCount = new AtomicInteger(Integer.MAX_VALUE);

  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
          super.fetch(
              wants,
              object -> {
                if (object.id() instanceof BlobId && remainingBlobCount.decrementAndGet() < 0) {
                  throw PitonException.unavailable("injected");
                }
                sink.accept(object);
              });
        }
      };

  @TempDir private Path directory;
  private TestServer server;

  private record Result(int exitCode, String output) {}

  @BeforeEach
  void startServer() throws IOException {
    server = new TestServer(directory, repository);
    Random random = new Random(1);
    List<FileEdit> files = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      files.add(FileEdit.writeText("file" + index, createText(random, 600_000)));
    }
    files.add(FileEdit.writeText("large", createText(random, 3 << 20)));
    repository.landFiles(files);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void truncatedResponseIsAnErrorAfterConnectionClose() throws Exception {
    checkClientsSeeTruncation(server.getUrl());
    for (String target : TARGETS) {
      assertThat(server.sendRawRequest("GET " + target))
          .contains("Transfer-Encoding: chunked\r\n")
          .endsWith("\r\n0\r\n\r\n");
    }
  }

  @Test
  void truncatedFileIsAnErrorForAClientThatIgnoresItsLength() throws Exception {
    remainingBlobCount.set(2);
    assertThat(runUrllib(server.getUrl() + "/v1/file?path=large").exitCode()).isEqualTo(1);
  }

  /** Ten times the documented minimum, for longer than the timeout of a stalled client. */
  @Test
  @Timeout(180)
  void steadySlowReaderReceivesEverything() throws Exception {
    int sizeBytes = 16 << 20;
    repository.landFiles(FileEdit.writeText("huge", "x".repeat(sizeBytes)));
    try (Socket socket = server.openRawRequest("GET /v1/file?path=huge")) {
      int readBytes = 0;
      for (int step = 0; step < 330; step++) {
        readBytes += socket.getInputStream().readNBytes(2 << 10).length;
        Thread.sleep(100);
      }

      assertThat(socket.getInputStream().readNBytes(sizeBytes - readBytes))
          .hasSize(sizeBytes - readBytes);
    }
  }

  @Test
  void http10GetsALengthOrARejection() throws Exception {
    for (String target : TARGETS) {
      assertThat(runCurl(server.getUrl() + target, "--http1.0", "--include").output())
          .contains(" 400 ", "use HTTP/1.1");
    }
    List<FileEdit> files = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      files.add(FileEdit.writeText("many/" + index, ""));
    }
    repository.landFiles(files);
    for (String target : List.of("/v1/list?path=many", "/v1/file?path=large", "/metrics")) {
      String[] parts =
          runCurl(server.getUrl() + target, "--http1.0", "--include").output().split("\r\n\r\n", 2);
      assertThat(parts[0]).contains(" 200 ", "Content-Length: " + parts[1].length());
    }
  }

  @Test
  void defaultNginxRelaysWatchesAndRejectsArchivesWithTheRemedy() throws Exception {
    try (Nginx nginx = new Nginx(directory, server.getUrl(), "")) {
      for (String target : TARGETS) {
        assertThat(runCurl(nginx.getUrl() + target).output()).contains("proxy_http_version 1.1;");
      }
      try (BufferedReader events = openWatch(nginx.getUrl() + "/v1/watch?after=0")) {
        assertThat(events.lines().filter(line -> line.startsWith("data: ")).findFirst())
            .hasValueSatisfying(line -> assertThat(line).contains("\"sequence\":1"));
      }
    }
  }

  @Test
  void nginxWithTheRemedyRelaysTruncation() throws Exception {
    try (Nginx nginx = new Nginx(directory, server.getUrl(), "proxy_http_version 1.1;")) {
      checkClientsSeeTruncation(nginx.getUrl());
    }
  }

  @Test
  void watchStatesItsPositionAsAnIdBeforeAnyEvent() throws Exception {
    try (BufferedReader events = openWatch(server.getUrl() + "/v1/watch?path=absent")) {
      assertThat(readMessage(events)).contains("id: 1").noneMatch(line -> line.startsWith("data"));
      repository.landFiles(FileEdit.writeText("unwatched", ""));
      assertThat(readMessage(events)).contains("id: 2").noneMatch(line -> line.startsWith("data"));
    }
  }

  @Test
  void entriesOfAnImportedCommitHaveItsCommitterTime() throws Exception {
    Description description =
        new Description(
            InMemoryRepository.AUTHOR,
            "",
            OffsetDateTime.parse("2001-01-01T00:00:00Z"),
            Text.empty(),
            new GitCommitId("a".repeat(40)),
            null,
            Text.empty(),
            Map.of("git.committer", "Test 1 <test@example.com> 1700000000 -0800"));
    repository.land(
        InMemoryRepository.ADMIN,
        new LandRequest.OfImport(
            "import",
            repository.readMain().changeset(),
            List.of(new ImportedCommit(description, FileList.EMPTY))));
    byte[] archive = server.sendGet("/v1/archive?path=file0").body();
    try (TarArchiveInputStream tar = new TarArchiveInputStream(new ByteArrayInputStream(archive))) {
      assertThat(tar.getNextEntry().getLastModifiedTime().toInstant())
          .isEqualTo(Instant.ofEpochSecond(1_700_000_000));
    }
  }

  private void checkClientsSeeTruncation(String url) throws Exception {
    for (String target : TARGETS) {
      for (int blobCount : new int[] {8, Integer.MAX_VALUE}) {
        remainingBlobCount.set(blobCount);
        Result curl = runCurl(url + target, "--fail", "-H", "Connection: close", "-o", "/dev/null");
        remainingBlobCount.set(blobCount);
        Result urllib = runUrllib(url + target);
        assertThat(List.of(curl, urllib))
            .as("target=%s blobCount=%d", target, blobCount)
            .allMatch(result -> (result.exitCode() == 0) == (blobCount == Integer.MAX_VALUE))
            .noneMatch(result -> result.output().contains("HTTP Error"));
      }
    }
  }

  private BufferedReader openWatch(String url) throws Exception {
    HttpRequest request = server.createRequest("").uri(URI.create(url)).build();
    return new BufferedReader(
        new InputStreamReader(
            server.http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body(), UTF_8));
  }

  private static List<String> readMessage(BufferedReader events) {
    return events.lines().takeWhile(line -> !line.isEmpty()).toList();
  }

  private Result runCurl(String url, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("curl", "-s", "--noproxy", "*", url));
    command.addAll(List.of("-H", "Authorization: Bearer " + server.token));
    command.addAll(List.of(options));
    return runCommand(command);
  }

  private Result runUrllib(String url) throws Exception {
    return runCommand(List.of("python3", "-c", URLLIB_SCRIPT, url, server.token));
  }

  private static Result runCommand(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }

  private static String createText(Random random, int entropyBytes) {
    byte[] bytes = new byte[entropyBytes];
    random.nextBytes(bytes);
    return Base64.getMimeEncoder().encodeToString(bytes);
  }
}
