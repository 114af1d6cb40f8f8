package dev.piton.systemtests.history;

import static dev.piton.systemtests.harness.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/**
 * Compares searches through a host with Git's, on real source code, while changes land and the
 * caches restart. The source is this checkout, or the directory that PITON_SEARCHED_DIRECTORY
 * names.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.MethodName.class)
class SearchComparisonTest {
  private static final String DIRECTORY = System.getenv("PITON_SEARCHED_DIRECTORY");
  private static final int SEARCH_COUNT = DIRECTORY == null ? 12 : 60;
  private static final Pattern WORD = Pattern.compile("[A-Za-z_]{4,}");

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private final Path gitDirectory = cluster.allocatePath();
  private final TestNode region = cluster.getNodes("region").getFirst();
  private final Random random = new Random(1);

  /** The commit of each sequence from 1. It is added before its land. */
  private final List<String> commits = new CopyOnWriteArrayList<>();

  private final List<String> files;

  SearchComparisonTest() {
    TestCommand.of("git", "init", "--bare", "--initial-branch=main", gitDirectory)
        .runSuccessfully();
    Path source = DIRECTORY == null ? Distribution.getCheckout() : Path.of(DIRECTORY);
    createGit("--work-tree", source, "add", "--all").inDirectory(source).runSuccessfully();
    commitIndex();
    runGit("update-ref", "refs/heads/main", commits.getFirst());
    cluster
        .createCommand("import", gitDirectory)
        .withTimeout(Duration.ofMinutes(10))
        .runSuccessfully();
    files =
        splitFields(runGit("grep", "-lzI", "-e", "[a-z]\\{4\\}", "--cached"))
            .filter(path -> path.matches("[\\w./-]+/[\\w.-]+"))
            .toList();
  }

  private TestCommand createGit(Object... arguments) {
    Stream<Object> options =
        Stream.of(
            "--git-dir", gitDirectory, "-c", "user.name=Test", "-c", "user.email=test@example.com");
    return TestCommand.of("git", Stream.concat(options, Stream.of(arguments)).toArray())
        .inDirectory(gitDirectory)
        .withVariable("LC_ALL", "C");
  }

  private String runGit(Object... arguments) {
    return createGit(arguments).runSuccessfully().getStdout();
  }

  private static Stream<String> splitFields(String text) {
    return Stream.of(text.split("\0", -1)).filter(field -> !field.isEmpty());
  }

  private void commitIndex() {
    commits.add(runGit("commit-tree", "-m", "Edit", runGit("write-tree").strip()).strip());
  }

  /** Replaces one file by the text of another, and returns a word that only the result has. */
  private String landEdit(Random editRandom) {
    String marker = "landedMarker" + Long.toHexString(editRandom.nextLong());
    String path = "edits/" + files.get(editRandom.nextInt(files.size()));
    String text =
        runGit("show", ":" + files.get(editRandom.nextInt(files.size())))
                .lines()
                .limit(200)
                .collect(Collectors.joining("\n"))
            + "\n"
            + marker;
    Map<String, String> edits =
        Map.of(path, text, files.get(editRandom.nextInt(files.size())) + ".new", text);
    String blob =
        createGit("hash-object", "-w", "--stdin")
            .withInput(text)
            .runSuccessfully()
            .getStdout()
            .strip();
    edits
        .keySet()
        .forEach(
            each -> runGit("update-index", "--add", "--cacheinfo", "100644," + blob + "," + each));
    commitIndex();
    cluster.getApi(cluster.getNodes("store").getFirst()).landFiles("Edit", edits);
    return marker;
  }

  private void waitForIndex() {
    waitUntil(
        "the index holds the tip",
        () -> cluster.getApi(region).readMetric("search_index_sequence") == commits.size());
  }

  @Test
  void agreesWithGitWhileChangesLandAndCachesRestart() throws Exception {
    waitForIndex();
    Semaphore landPermits = new Semaphore(0);
    FutureTask<Boolean> lands =
        new FutureTask<>(() -> {
          Random editRandom = new Random(2);
          for (int count = 0; count < 3 * SEARCH_COUNT; count++) {
            landPermits.acquire();
            landEdit(editRandom);
          }
          return true;
        });
    Thread.ofPlatform().daemon().start(lands);
    long resultCount = 0;
    for (int count = 0; count < 3 * SEARCH_COUNT; count++) {
      if (count == SEARCH_COUNT) {
        restartNode(region);
        restartNode(cluster.getFirstHost());
      } else if (count == 2 * SEARCH_COUNT) {
        damageIndex();
      }
      String revision =
          random.nextBoolean()
              ? "main"
              : ""
                  + (1
                      + random.nextInt(
                          cluster.getApi().getJson("/v1/main").get("sequence").asInt()));
      landPermits.release();
      resultCount += compareGrep(revision) + compareListing(revision);
    }
    lands.get();
    assertThat(resultCount).isGreaterThan(3L * SEARCH_COUNT);
    waitForIndex();
  }

  private void restartNode(TestNode node) {
    cluster.stopNode(node, Signal.KILL);
    cluster.startNode(node);
    waitUntil(
        "the host reads main",
        () -> cluster.getApi().sendRequest("GET", "/v1/main", new byte[0]).statusCode() == 200);
  }

  private void damageIndex() throws IOException {
    for (Path file : FileOperations.listDirectory(region.dataDirectory().resolve("search"))) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate((int) channel.size() / 2), channel.size() / 2);
      } catch (NoSuchFileException _) {
        // A merge has replaced it.
      }
    }
  }

  /** Returns a glob that matches {@code file}, or nearly. */
  private String createGlob(String file) {
    String name = file.substring(file.lastIndexOf('/') + 1);
    String top = file.substring(0, file.indexOf('/'));
    String parent = Path.of(file).getParent().getFileName().toString();
    List<String> globs =
        List.of(
            "**/" + name,
            "**/" + name.substring(0, name.length() / 2) + "*",
            "**/[A-Za-z]" + name.substring(1),
            "**/" + parent + "/*",
            "**/" + parent + "/**",
            top + "/**/*" + name.substring(name.length() / 2),
            "*/*/?" + name.substring(1),
            file.replaceAll("[^/]+/", "*/"),
            top);
    return globs.get(random.nextInt(globs.size()));
  }

  private int compareGrep(String revision) {
    String file = files.get(random.nextInt(files.size()));
    List<String> words =
        WORD.matcher(runGit("show", commits.getFirst() + ":" + file))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
    int index = random.nextInt(words.size());
    String word = words.get(index);
    String next = words.get((index + 1) % words.size());
    List<String> patterns =
        List.of(
            word,
            "(?i)" + word.toUpperCase(Locale.ROOT),
            "\\b" + word + "\\b",
            word + ".*" + next,
            word + "|landedMarker",
            "[A-Z]" + word.substring(1) + "s?\\(",
            "[a-z]{12}[0-9]");
    String pattern = patterns.get(random.nextInt(patterns.size()));
    String pathspec =
        List.of(
                ".",
                ":(glob)" + createGlob(file),
                "*" + file.substring(file.length() - 5),
                ":!*.java")
            .get(random.nextInt(4));
    JsonNode result =
        cluster
            .createCommand("grep", "--json", "--rev", revision, "--", pattern, pathspec)
            .runSuccessfully()
            .parseJson();
    String commit = commits.get(result.get("sequence").asInt() - 1);
    // Each line is COMMIT:PATH, NUL, the line number, NUL and the text.
    List<String> expected =
        Stream.of(
                createGit("grep", "-zInP", "-e", pattern, commit, "--", pathspec)
                    .run()
                    .getStdout()
                    .split("\n", -1))
            .filter(line -> !line.isEmpty())
            .map(line ->
                line.substring(commit.length() + 1, line.indexOf('\0', line.indexOf('\0') + 1)))
            .sorted()
            .toList();
    assertThat(
            result
                .get("matches")
                .valueStream()
                .map(match -> match.get("path").asString() + "\0" + match.get("line").asLong())
                .sorted()
                .toList())
        .as("%s in %s at %s", pattern, pathspec, revision)
        .isEqualTo(expected);
    return expected.size();
  }

  private int compareListing(String revision) {
    String glob = createGlob(files.get(random.nextInt(files.size())));
    JsonNode result =
        cluster
            .createCommand("ls", "--json", "--rev", revision, "--glob", glob)
            .runSuccessfully()
            .parseJson();
    Path indexFile = cluster.allocatePath();
    createGit("read-tree", commits.get(result.get("sequence").asInt() - 1))
        .withVariable("GIT_INDEX_FILE", indexFile)
        .runSuccessfully();
    List<String> expected =
        splitFields(
                createGit("ls-files", "-z", "--", ":(glob)" + glob)
                    .withVariable("GIT_INDEX_FILE", indexFile)
                    .runSuccessfully()
                    .getStdout())
            .sorted()
            .toList();
    assertThat(
            result
                .get("entries")
                .valueStream()
                .map(entry -> entry.get("path").asString())
                .sorted()
                .toList())
        .as("%s at %s", glob, revision)
        .isEqualTo(expected);
    return expected.size();
  }

  @Test
  void checkoutAndArchiveAddGlobsToTheirPaths() throws IOException {
    String directory = Path.of(files.getFirst()).getParent().toString();
    List<String> expected =
        splitFields(runGit("ls-files", "-z", "--", ":(glob)**/pom.xml", directory)).toList();
    Path workspace = cluster.allocatePath();
    cluster
        .createCommand("checkout", workspace, directory, "--glob", "**/pom.xml")
        .runSuccessfully();
    try (Stream<Path> paths = Files.walk(workspace)) {
      assertThat(
              paths
                  .filter(Files::isRegularFile)
                  .map(path -> workspace.relativize(path).toString())
                  .filter(path -> !path.startsWith(".piton/")))
          .hasSizeGreaterThan(10)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
    Path archive =
        Files.write(
            cluster.allocatePath(),
            cluster
                .getApi()
                .sendRequest("GET", "/v1/archive?glob=**/pom.xml&path=" + directory, new byte[0])
                .body());
    assertThat(
            TestCommand.of("tar", "tf", archive)
                .runSuccessfully()
                .getStdout()
                .lines()
                .filter(path -> !path.endsWith("/")))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            cluster
                .createCommand("checkout", cluster.allocatePath(), "--glob", "*.java")
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("matches no file");
  }

  @Test
  void findsLandAndDraftAtOnceWithoutLoadingContentIntoTheHost() {
    String marker = landEdit(random);
    JsonNode draft =
        cluster
            .getApi()
            .postJson(
                "/v1/drafts",
                Map.of(
                    "base",
                    cluster.getApi().readTip(),
                    "author",
                    HttpApi.AUTHOR,
                    "message",
                    "Draft",
                    "files",
                    List.of(Map.of("path", "in/draft", "content", marker))));
    double loadedBytes = cluster.getApi().readMetric("upstream_bytes_total");
    assertThat(cluster.createCommand("grep", marker).runSuccessfully().getStdout().lines())
        .hasSize(2);
    assertThat(
            cluster
                .createCommand("grep", marker, "--rev", draft.get("changeset").asString())
                .runSuccessfully()
                .getStdout()
                .lines())
        .hasSize(3)
        .contains("in/draft:1:" + marker);
    assertThat(cluster.getApi().readMetric("upstream_bytes_total") - loadedBytes)
        .isLessThan(100_000);
  }

  @Test
  void hostSearchesItsCacheWhileTheRegionIsDown() {
    String changeset =
        cluster
            .createCommand("checkout", cluster.allocatePath())
            .runSuccessfully()
            .getStdout()
            .strip();
    TestCommand search =
        cluster.createCommand("grep", "[a-z]{12}[0-9]|class Search", "--rev", changeset);
    String expected = search.runSuccessfully().getStdout();
    cluster.stopNode(region, Signal.KILL);
    try {
      assertThat(search.runSuccessfully().getStdout()).isNotEmpty().isEqualTo(expected);
    } finally {
      cluster.startNode(region);
    }
  }
}
