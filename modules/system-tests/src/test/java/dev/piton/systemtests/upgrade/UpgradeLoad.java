package dev.piton.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Clients of the previous release, which check every response while the nodes are replaced. */
final class UpgradeLoad implements AutoCloseable {
  private interface Operation {
    void runIteration(String text) throws IOException;
  }

  private record Worker(AtomicInteger iterationCount, Future<?> result) {}

  private final TestCluster cluster;
  private final Path clientExecutable;
  private final Path workspace;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Worker> workers = new ArrayList<>();
  private final Queue<String> landedIds = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopping;

  UpgradeLoad(TestCluster cluster, Path clientExecutable) {
    this.cluster = cluster;
    this.clientExecutable = clientExecutable;
    this.workspace = cluster.allocatePath();
    landedIds.add(cluster.getApi().landFiles("Begin", Map.of("command/file", "")));
    createCommand("checkout", workspace, "command").runSuccessfully();
    startWorker("land", this::landAndReplay);
    startWorker("review", this::rebaseAndLandDraft);
    startWorker("command", this::landFromWorkspace);
  }

  Path getWorkspace() {
    return workspace;
  }

  /** Returns the id of every acknowledged land. */
  List<String> getLandedIds() {
    return List.copyOf(landedIds);
  }

  private void startWorker(String name, Operation operation) {
    AtomicInteger iterationCount = new AtomicInteger();
    Future<?> result =
        executor.submit(() -> {
          for (; !isStopping; iterationCount.incrementAndGet()) {
            operation.runIteration(name + "-" + iterationCount.get());
          }
          return null;
        });
    workers.add(new Worker(iterationCount, result));
  }

  /** Returns once every client has run a whole iteration that began after this call. */
  void waitForProgress() {
    for (Worker worker : workers) {
      int expectedCount = worker.iterationCount().get() + 2;
      Polling.waitUntil(
          "a client's progress",
          () -> worker.result().isDone() || worker.iterationCount().get() >= expectedCount);
    }
    throwFirstFailure();
  }

  private void landAndReplay(String text) {
    Map<String, Object> request = createLand(readTip(), "land/file", text);
    String id = postForChangeset("/v1/land", request);
    landedIds.add(id);
    assertThat(postForChangeset("/v1/land", request)).isEqualTo(id);
    assertFileAtMain("land/file", text);
  }

  private void rebaseAndLandDraft(String text) {
    String base = readTip();
    String draft =
        postForChangeset(
            "/v1/drafts",
            Map.of(
                "base",
                base,
                "author",
                HttpApi.AUTHOR,
                "message",
                text,
                "files",
                listFile("review/file", text)));
    landedIds.add(postForChangeset("/v1/land", createLand(base, "review/other", text)));
    String rebased = postForChangeset("/v1/rebase", Map.of("draft", draft, "onto", readTip()));
    String id =
        postForChangeset("/v1/land", Map.of("draft", rebased, "idempotency_key", "draft-" + text));
    landedIds.add(id);
    assertFileAtMain("review/file", text);
    JsonNode landed = getJson("/v1/drafts?state=landed&path=review/file&limit=1").at("/drafts/0");
    assertThat(landed.path("changeset").asString()).isEqualTo(rebased);
    assertThat(landed.path("landed_as").asString()).isEqualTo(id);
  }

  /** No command is repeated: with a second address, none may fail. */
  private void landFromWorkspace(String text) throws IOException {
    Files.writeString(workspace.resolve("command/file"), text);
    String output =
        createCommand("land", "-m", text, "--author", HttpApi.AUTHOR)
            .inDirectory(workspace)
            .runSuccessfully()
            .getStdout();
    landedIds.add(output.substring(0, 64));
    Path directory = cluster.allocatePath();
    createCommand("checkout", directory, "command").runSuccessfully();
    assertThat(directory.resolve("command/file")).hasContent(text);
  }

  private TestCommand createCommand(Object... arguments) {
    String urls =
        cluster.getNodes("host").stream().map(TestNode::url).collect(Collectors.joining(","));
    return TestCommand.of(clientExecutable, arguments)
        .withVariables(cluster.getClientVariables())
        .withVariable("PITON_URL", urls);
  }

  private static Map<String, Object> createLand(String base, String path, String text) {
    return Map.of(
        "base",
        base,
        "idempotency_key",
        text,
        "author",
        HttpApi.AUTHOR,
        "message",
        text,
        "files",
        listFile(path, text));
  }

  private static List<Map<String, String>> listFile(String path, String text) {
    return List.of(Map.of("path", path, "content", text));
  }

  private void assertFileAtMain(String path, String expected) {
    assertThat(sendRequest("GET", "/v1/file?path=" + path, new byte[0]))
        .asString(UTF_8)
        .isEqualTo(expected);
  }

  private String readTip() {
    return getJson("/v1/main").get("changeset").asString();
  }

  private JsonNode getJson(String target) {
    return JsonMapper.shared().readTree(sendRequest("GET", target, new byte[0]));
  }

  private String postForChangeset(String target, Object request) {
    byte[] response = sendRequest("POST", target, JsonMapper.shared().writeValueAsBytes(request));
    return JsonMapper.shared().readTree(response).get("changeset").asString();
  }

  /** Repeats a request on the next host after a 503 or a lost connection, as the API permits. */
  private byte[] sendRequest(String method, String target, byte[] body) {
    List<TestNode> hosts = cluster.getNodes("host");
    AtomicInteger attemptCount = new AtomicInteger();
    HttpResponse<byte[]> response =
        Polling.waitForValue(
            "a response to " + method + " " + target,
            Polling.DEFAULT_TIMEOUT,
            () -> {
              TestNode host = hosts.get(attemptCount.getAndIncrement() % hosts.size());
              HttpResponse<byte[]> attempt = cluster.getApi(host).sendRequest(method, target, body);
              if (attempt.statusCode() == 503) {
                throw new IOException(new String(attempt.body(), UTF_8));
              }
              return Optional.of(attempt);
            });
    assertThat(response.statusCode())
        .as("status of %s %s, with body=%s", method, target, new String(response.body(), UTF_8))
        .isEqualTo(200);
    return response.body();
  }

  private void throwFirstFailure() {
    for (Worker worker : workers) {
      if (worker.result().state() == Future.State.FAILED) {
        throw new AssertionError("a client failed", worker.result().exceptionNow());
      }
    }
  }

  @Override
  public void close() {
    isStopping = true;
    executor.close();
    throwFirstFailure();
  }
}
