package dev.piton.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.git.GitImporter;
import dev.piton.git.ImportProgress;
import dev.piton.model.ChangesetId;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * An in-memory repository behind a minimal HTTP server, and the real {@code git}, which the
 * variable PITON_TEST_GIT may replace. Text is bytes, as ISO 8859-1.
 */
@Timeout(180)
abstract class RemoteFixture {
  private static final String GIT = System.getenv().getOrDefault("PITON_TEST_GIT", "git");

  @TempDir Path directory;
  final InMemoryRepository repository = new InMemoryRepository();

  /** Keeps so little that most fetches also load trees a second time. */
  volatile GitRemote remote = new GitRemote(repository, 500);

  final AtomicInteger requestCount = new AtomicInteger();
  final AtomicLong sentBytes = new AtomicLong();
  final AtomicLong receivedBytes = new AtomicLong();
  volatile Caller caller = InMemoryRepository.ADMIN;
  volatile RequestContext requestContext = RequestContext.getCurrent();
  volatile boolean compresses;

  /** A fetch whose plan needs more is relayed to a second remote without a limit. */
  volatile long maxPlanBytes = Long.MAX_VALUE;

  /** Replaces the context of fetches, and thereby {@link #maxPlanBytes}. */
  volatile @Nullable RequestContext fetchContext;

  volatile String lastResponse = "";
  final AtomicInteger relayCount = new AtomicInteger();

  /** The relayed responses with a keep-alive from the selection of commits. */
  final AtomicInteger earlyKeepAliveCount = new AtomicInteger();

  int protocolVersion = 2;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  String getUrl(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/git/" + name;
  }

  String getUrl() {
    return getUrl("repo.git");
  }

  String readGitId(ChangesetId changeset) {
    return repository.getGitIndex().readCommit(changeset).id().toString();
  }

  String readGitId(long sequence) {
    return readGitId(repository.resolveSequence(sequence));
  }

  ChangesetId createDraft(ChangesetId base, FileEdit file) {
    return repository.createDraft(
        InMemoryRepository.ADMIN, Change.of(base, "D <d@example.com>", "Draft", List.of(file)));
  }

  ImportProgress importBranch(String name) throws Exception {
    return GitImporter.importBranch(
        directory.resolve(name), "main", repository, InMemoryRepository.ADMIN, _ -> {});
  }

  /** Runs {@code git} with the words of {@code command}, and returns its output. */
  String runGit(String command) throws Exception {
    return runGit(command, "");
  }

  String runGit(String command, String input) throws Exception {
    List<String> words =
        new ArrayList<>(
            List.of(
                GIT, "-c", "maintenance.auto=false", "-c", "protocol.version=" + protocolVersion));
    words.addAll(List.of(command.split(" ", -1)));
    ProcessBuilder builder =
        new ProcessBuilder(words).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "GIT_CONFIG_GLOBAL", "/dev/null",
                "GIT_CONFIG_NOSYSTEM", "1",
                "GIT_AUTHOR_NAME", "A",
                "GIT_AUTHOR_EMAIL", "a@example.com",
                "GIT_COMMITTER_NAME", "C",
                "GIT_COMMITTER_EMAIL", "c@example.com",
                "no_proxy", "*"));
    Process process = builder.start();
    try (OutputStream stdin = process.getOutputStream()) {
      stdin.write(input.getBytes(ISO_8859_1));
    }
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    if (process.waitFor() != 0) {
      throw new IOException("git " + command + " failed: " + output);
    }
    return output.strip();
  }

  void assertComplete(String clone) throws Exception {
    assertThat(runGit("-C " + clone + " fsck --strict --no-dangling --no-progress").lines())
        .allMatch(line -> line.startsWith("notice:"));
  }

  List<String> listObjects(String clone) throws Exception {
    return runGit("-C " + clone + " cat-file --batch-all-objects --batch-check")
        .lines()
        .filter(line -> !line.startsWith("warning"))
        .toList();
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    String path = exchange.getRequestURI().getRawPath();
    String protocol = exchange.getRequestHeaders().getFirst("Git-Protocol");
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    int status = 200;
    String type = "application/x-git-upload-pack-";
    try {
      RemoteUrl url = RemoteUrl.parse(path.replaceFirst("/(info/refs|git-\\w+-pack)$", ""));
      if (exchange.getRequestURI().toString().endsWith(GitRemote.RECEIVE_PACK)) {
        boolean isAdvertisement = exchange.getRequestMethod().equals("GET");
        type = "application/x-git-receive-pack-" + (isAdvertisement ? "advertisement" : "result");
        if (isAdvertisement) {
          remote.writePushAdvertisement(url, caller, body);
        } else {
          byte[] request = exchange.getRequestBody().readAllBytes();
          receivedBytes.addAndGet(request.length);
          ScopedValue.where(RequestContext.CURRENT, requestContext)
              .call(() ->
                  remote.serveReceivePack(url, caller, new ByteArrayInputStream(request), body));
        }
      } else if (exchange.getRequestMethod().equals("GET")) {
        String service = exchange.getRequestURI().getQuery().substring("service=".length());
        remote.writeAdvertisement(url, service, protocol, body);
        type += "advertisement";
      } else {
        InputStream request = exchange.getRequestBody();
        if (exchange.getRequestHeaders().containsKey("Content-Encoding")) {
          request = new GZIPInputStream(request);
        }
        RemoteResponse response = new RemoteResponse(body, compresses, _ -> {});
        serveFetch(url, protocol, request, response);
        lastResponse = body.toString(ISO_8859_1);
        type += "result";
      }
    } catch (RuntimeException e) {
      status = 400;
      type = "text/plain";
      body.writeBytes(e.toString().getBytes(ISO_8859_1));
    }
    sentBytes.addAndGet(body.size());
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.size() == 0 ? -1 : body.size());
    try (OutputStream output = exchange.getResponseBody()) {
      body.writeTo(output);
    }
  }

  private void serveFetch(RemoteUrl url, String protocol, InputStream body, RemoteResponse response)
      throws IOException {
    RequestContext unlimited = RequestContext.getCurrent();
    response.setUpstream(request -> {
      relayCount.incrementAndGet();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      RemoteResponse relayed = new RemoteResponse(output, true, _ -> {});
      relayed.markRelayed();
      try {
        serveInContext(unlimited, url, "version=2", new ByteArrayInputStream(request), relayed);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      String text = output.toString(ISO_8859_1);
      if (text.lastIndexOf("0005\1", text.indexOf("packfile")) >= 0) {
        earlyKeepAliveCount.incrementAndGet();
      }
      return new ByteArrayInputStream(output.toByteArray());
    });
    RequestContext limited =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void holdMemory(long sizeBytes) {
            MemoryLimitException.checkLimit("size_bytes", sizeBytes, maxPlanBytes);
          }
        };
    serveInContext(requireNonNullElse(fetchContext, limited), url, protocol, body, response);
  }

  private void serveInContext(
      RequestContext context,
      RemoteUrl url,
      String protocol,
      InputStream body,
      RemoteResponse response)
      throws IOException {
    try {
      ScopedValue.where(RequestContext.CURRENT, context)
          .call(() -> {
            remote.serveUploadPack(url, protocol, body, response);
            return true;
          });
    } catch (PitonException e) {
      response.sendError(e);
    }
  }
}
