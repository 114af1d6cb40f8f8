package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Reads that other systems got wrong, through every tier of a real cluster. */
class ReadingCasesTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms("--regions", 2, "--hosts", 1);

  private final HttpApi writer = CLUSTER.getApi();
  private final HttpApi reader = CLUSTER.getApi(CLUSTER.getNodes("host").getLast());

  @Test
  void pathThatWasMissingIsFoundThroughLaggingRegion() {
    TestNode region = CLUSTER.getNodes("region").getLast();
    String target = "/v1/file?path=lagging/file";
    assertThat(reader.sendRequest("GET", target, new byte[0]).statusCode()).isEqualTo(404);
    Signal.STOP.sendTo(CLUSTER.getProcess(region));
    CompletableFuture<HttpResponse<byte[]>> response;
    try {
      writer.landFiles("add", Map.of("lagging/file", "content"));
      response =
          CompletableFuture.supplyAsync(() -> reader.sendRequest("GET", target, new byte[0]));
    } finally {
      Signal.CONT.sendTo(CLUSTER.getProcess(region));
    }
    assertThat(response.join().body()).asString(UTF_8).isEqualTo("content");
  }

  @Test
  void tarExtractsExactlyTheSelectedNames() throws IOException {
    Map<String, String> expected = new HashMap<>(Map.of("x.yaml", "x"));
    for (String name :
        List.of(
            "é",
            "quote\"",
            "back\\slash",
            "new\nline",
            " leading",
            "ü".repeat(127),
            "d".repeat(140) + "/" + "f".repeat(90))) {
      expected.put("lib/" + name, name);
    }
    writer.landFiles("selected", expected);
    writer.landFiles("not selected", Map.of("d/x.yaml", "", "lib2/f", ""));
    Path archive =
        Files.write(
            CLUSTER.allocatePath(),
            reader.sendRequest("GET", "/v1/archive?path=x.yaml&path=lib", new byte[0]).body());
    Path directory = Files.createDirectory(CLUSTER.allocatePath());
    TestCommand.of(Path.of("/bin/sh"), "-c", "LC_ALL=C tar -xf \"$0\"", archive)
        .inDirectory(directory)
        .runSuccessfully();

    Map<String, String> extracted = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        // A URI holds a name's bytes whatever the locale of this JVM.
        extracted.put(directory.toUri().relativize(file.toUri()).getPath(), Files.readString(file));
      }
    }
    assertThat(extracted).isEqualTo(expected);
    expected.remove("x.yaml");
    assertThat(
            readPages("/v1/list?path=lib&recursive=true", "entries", () -> {}).stream()
                .map(entry -> entry.get("path").asString()))
        .containsExactlyInAnyOrderElementsOf(expected.keySet());
  }

  @Test
  void pagesOfSiblingsComeFromOneChangesetWhileMergesLand() {
    Map<String, String> files = createFiles("wide/", 150_000);
    writer.landFiles("wide", files);
    List<JsonNode> entries =
        readPages("/v1/list?path=wide&limit=10000", "entries", createLander("wide/"));
    assertThat(entries.stream().map(entry -> entry.get("path").asString()).toList())
        .isEqualTo(files.keySet().stream().sorted().toList());
  }

  @Test
  void pagesOfDiffComeFromOneChangesetWhileMergesLand() {
    String base = writer.readTip();
    Map<String, String> files = createFiles("many/", 5001);
    writer.landFiles("many", files);
    List<JsonNode> entries = readPages("/v1/diff?from=" + base, "files", createLander("many/"));
    assertThat(entries.stream().map(entry -> entry.get("path").asString()).toList())
        .isEqualTo(files.keySet().stream().sorted().toList());
  }

  @Test
  void blameOfLongHistoryCostsColdHostOneRequest() {
    int revisionCount = Integer.getInteger("piton.test.revisions", 1000);
    String[] lines = new String[100];
    Arrays.fill(lines, "");
    String[] expected = new String[lines.length];
    HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
    for (int index = 0; index < revisionCount; index++) {
      lines[index % lines.length] = index + "\r\n";
      expected[index % lines.length] =
          store.landFiles("edit", Map.of("blamed", String.join("", lines).strip()));
    }
    String tip = reader.getJson("/v1/show").get("changeset").asString();
    long requestCount = reader.getJson("/v1/status").get("upstream_requests").asLong();
    JsonNode blame = reader.getJson("/v1/blame?path=blamed&rev=" + tip);
    assertThat(reader.getJson("/v1/status").get("upstream_requests").asLong() - requestCount)
        .isEqualTo(1);
    assertThat(blame.get("ranges").findValuesAsString("changeset")).containsExactly(expected);
  }

  @Test
  void logShowsAdditionDeletionAndAddition() {
    String added = writer.landFiles("add", Map.of("again", "one"));
    Map<String, Object> deletion =
        Changes.createChange(added, List.of(Map.of("path", "again", "delete", true)));
    String deleted = writer.postJson("/v1/land", deletion).get("changeset").asString();
    String addedAgain = writer.landFiles("add", Map.of("again", "one"));
    assertThat(
            reader.getJson("/v1/log?path=again").get("changesets").findValuesAsString("changeset"))
        .containsExactly(addedAgain, deleted, added);
  }

  private static Map<String, String> createFiles(String prefix, int count) {
    return IntStream.range(0, count)
        .boxed()
        .collect(Collectors.toMap(index -> prefix + index, index -> "content " + index));
  }

  /** Each run adds a file that sorts before the original ones, and one that sorts after them. */
  private Runnable createLander(String prefix) {
    AtomicInteger count = new AtomicInteger();
    return () ->
        writer.landFiles(
            "concurrent",
            Map.of(prefix + "!" + count.incrementAndGet(), "", prefix + "z" + count.get(), ""));
  }

  private List<JsonNode> readPages(String target, String field, Runnable betweenPages) {
    List<JsonNode> items = new ArrayList<>();
    for (JsonNode page = reader.getJson(target);
        ;
        page =
            reader.getJson(
                target + "&cursor=" + URLEncoder.encode(page.get("next").asString(), UTF_8))) {
      page.get(field).forEach(items::add);
      if (page.get("next").isNull()) {
        return items;
      }
      betweenPages.run();
    }
  }
}
