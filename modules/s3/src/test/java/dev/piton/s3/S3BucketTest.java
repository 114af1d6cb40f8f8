package dev.piton.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.S3Provider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The responses of a scripted server on loopback. */
@Timeout(120)
class S3BucketTest {
  private static final String CUT_RESPONSE = "HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\n";

  private final BlockingQueue<String> responses = new LinkedBlockingQueue<>();
  private ServerSocket server;
  private Bucket bucket;
  private Path credentials;
  private volatile String lastRequest = "";

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::serveResponses);
    credentials =
        Files.writeString(
            directory.resolve("credentials"),
            "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n");
    bucket =
        new S3BucketProvider()
            .openBucket(
                new S3Provider.Settings(
                    URI.create("s3://name"),
                    URI.create("http://127.0.0.1:" + server.getLocalPort()),
                    "us-east-1",
                    credentials));
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  private void serveResponses() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        lastRequest =
            reader.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining());
        socket
            .getOutputStream()
            .write(Objects.requireNonNullElse(responses.poll(), "").getBytes(UTF_8));
      } catch (IOException _) {
        // The test has ended.
      }
    }
  }

  private static String formatResponse(String body) {
    return "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(body.length(), body);
  }

  private static String formatPage(boolean isTruncated, String token, String... keys) {
    return formatResponse(
        "<ListBucketResult><Prefix>d/</Prefix><IsTruncated>"
            + isTruncated
            + "</IsTruncated>"
            + (token.isEmpty()
                ? ""
                : "<NextContinuationToken>" + token + "</NextContinuationToken>")
            + Stream.of(keys)
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining())
            + "</ListBucketResult>");
  }

  static Stream<String> listIncompletePages() {
    return Stream.of(
        CUT_RESPONSE,
        formatResponse(""),
        formatResponse("<html><body>Sign in</body></html>"),
        formatPage(true, "", "d/a"),
        formatPage(false, "", "other/a"));
  }

  @ParameterizedTest
  @MethodSource("listIncompletePages")
  void rejectsAnIncompleteListing(String response) {
    responses.add(response);

    assertThatThrownBy(() -> bucket.listKeys("d")).hasMessageContaining("incomplete response");
  }

  @Test
  void rejectsAReadThatEndsInsideItsHeaders() {
    responses.addAll(List.of(CUT_RESPONSE, CUT_RESPONSE));

    assertThatThrownBy(() -> bucket.readBytes("d/a")).hasMessageContaining("incomplete response");
    assertThatThrownBy(() -> bucket.findSize("d/a")).hasMessageContaining("incomplete response");
  }

  @Test
  void sortsAnUnsortedListing() throws IOException {
    responses.addAll(List.of(formatPage(true, "t", "d/c", "d/b"), formatPage(false, "", "d/a")));

    assertThat(bucket.findFirstKey("d")).contains("d/a");
  }

  @Test
  void rejectsAPageThatPrecedesVisitedKeys() {
    responses.addAll(List.of(formatPage(true, "t", "d/b", "d/c"), formatPage(false, "", "d/a")));

    assertThatThrownBy(() -> bucket.listKeys("d")).hasMessageContaining("key=d/a after key=d/c");
  }

  @Test
  void followsAReplacedCredentialsFile() throws IOException {
    Files.writeString(
        credentials, "[default]\naws_access_key_id = rotated\naws_secret_access_key = secret\n");

    while (!lastRequest.contains("Credential=rotated/")) {
      responses.add(formatPage(false, ""));
      assertThat(bucket.listKeys("d")).isEmpty();
    }
  }
}
