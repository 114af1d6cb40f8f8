package dev.piton.systemtests.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import java.util.Base64;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ReadCommandsTest {
  private static final String ODD_PATH = "odd/line\nfeed\033[2J";
  private static final String LARGE_TEXT = "0123456789\n".repeat(250_000);
  private static final int WIDE_FILE_COUNT = 10_001;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();
  private static String first;
  private static String second;

  @BeforeAll
  static void landHistory() {
    HttpApi api = CLUSTER.getApi();
    first =
        api.landFiles(
            "Add files",
            Map.of(
                "src/a.txt", "one\ntwo\n", "src/empty", "", ODD_PATH, "odd", "large", LARGE_TEXT));
    second =
        api.landFiles("Edit \033[31m\n\nchangeset forged", Map.of("src/a.txt", "one\nTwo\nthree"));
    api.landFiles(
        "Add a wide directory",
        IntStream.range(0, WIDE_FILE_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> "wide/" + index, _ -> "x")));
  }

  @Test
  void catPrintsTheBytesAtEachKindOfRevision() {
    assertThat(runText("cat", "./src/a.txt")).isEqualTo("one\nTwo\nthree");
    assertThat(runText("cat", "src/a.txt", "--rev", first)).isEqualTo("one\ntwo\n");
    assertThat(runText("cat", "src/a.txt", "--rev", 1)).isEqualTo("one\ntwo\n");
  }

  @Test
  void catJsonHoldsTextOrBase64() {
    assertThat(runJson("cat", "src/a.txt").get("content").asString()).isEqualTo("one\nTwo\nthree");
    assertThat(runJson("cat", "src/empty").get("content").asString()).isEmpty();
    assertThat(Base64.getDecoder().decode(runJson("cat", "large").get("content_base64").asString()))
        .isEqualTo(LARGE_TEXT.getBytes(UTF_8));
  }

  @Test
  void grepExcludesPathsInEachSpelling() {
    assertThat(runText("grep", "^[o0x]", "--exclude", "large", "--", ":!wide", ":(exclude)odd"))
        .isEqualTo("src/a.txt:1:one\n");
    assertThat(runText("grep", "one", "src", ":^src/a.txt")).isEmpty();
  }

  @Test
  void optionsOfOneCommandDoNotReachTheNext() {
    runText("log", "odd", "--rev", 1, "--oneline", "-n", 1, "--json");
    assertThat(runText("log").lines().filter(line -> line.startsWith("sequence ")))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void listQuotesOddNamesAndMarksDirectories() {
    assertThat(runText("ls", "--rev", 1)).isEqualTo("large\nodd/\nsrc/\n");
    assertThat(runText("ls", "odd")).isEqualTo("\"odd/line\\nfeed\\u001b[2J\"\n");
    assertThat(runJson("ls", "odd").at("/entries/0/path").asString()).isEqualTo(ODD_PATH);
    assertThat(runText("ls", "-l", "src/a.txt")).matches("file +[0-9a-f]{64} +13 src/a.txt\n");
  }

  @Test
  void resultsOfSeveralPagesAreComplete() {
    assertThat(runText("ls", "-r", "wide").lines().distinct().count()).isEqualTo(WIDE_FILE_COUNT);
    JsonNode changeset = runJson("show", "--rev", 3);
    assertThat(changeset.get("files").size()).isEqualTo(WIDE_FILE_COUNT);
    assertThat(changeset.get("parent").asString()).isEqualTo(second);
    assertThat(changeset.has("next")).isFalse();
  }

  @Test
  void logSelectsByPathAndEscapesMessages() {
    assertThat(runText("log", "--oneline", "src"))
        .isEqualTo(second + " 2 Edit \\u001b[31m\n" + first + " 1 Add files\n");
    assertThat(runText("log", "-n", 1, "src").lines().filter(line -> line.startsWith("changeset")))
        .containsExactly("changeset " + second);
    assertThat(runText("log", "-1", "src")).isEqualTo(runText("log", "-n", 1, "src"));
    assertThat(runText("log", "--", "-1")).isEmpty();
  }

  @Test
  void showListsTheTouchedFiles() {
    assertThat(runText("show", "--rev", second))
        .contains("parent    " + first)
        .endsWith("\nfile       src/a.txt\n");
  }

  @Test
  void blameAnnotatesEachLine() {
    assertThat(runText("blame", "src/a.txt").replaceAll("\\d{4}-\\d\\d-\\d\\d", "DATE"))
        .isEqualTo(
            "1 DATE [admin] Test 1) one\n2 DATE [admin] Test 2) Two\n2 DATE [admin] Test 3) three\n");
    assertThat(runText("blame", "src/empty")).isEmpty();
    assertThat(runJson("blame", "src/a.txt").at("/ranges/1/changeset").asString())
        .isEqualTo(second);
  }

  @Test
  void grepPrintsPathLineAndText() {
    assertThat(runText("grep", "-i", "^tw", "src")).isEqualTo("src/a.txt:2:Two\n");
    assertThat(runText("grep", "^tw", "src")).isEmpty();
  }

  @Test
  void watchPrintsPastAndNewChangesets() {
    String past = CLUSTER.getApi().landFiles("Past", Map.of("watched/a", "a"));
    try (RunningCommand watch = CLUSTER.createCommand("watch", "--after", 0, "watched").start()) {
      Polling.waitUntil("the past changeset", () -> watch.readStdout().contains(past));
      String latest = CLUSTER.getApi().landFiles("New", Map.of("watched/b", "b"));
      Polling.waitUntil("the new changeset", () -> watch.readStdout().contains(latest));
      assertThat(watch.readStdout()).isEqualTo(past + " 4 Past\n" + latest + " 5 New\n");
    }
    try (RunningCommand watch = CLUSTER.createCommand("watch", "--after", past).start()) {
      Polling.waitUntil("the later changeset", () -> watch.readStdout().contains(" 5 New"));
      assertThat(watch.readStdout()).doesNotContain(past);
    }
    CLUSTER.createCommand("watch", "--after", "1".repeat(64)).run().assertExitCode(1);
  }

  @ParameterizedTest
  @CsvSource({
    "cat absent, 1, does not exist",
    "cat src, 1, is a directory",
    "cat ., 1, is a directory",
    "cat src/a.txt/b, 1, does not exist",
    "cat ../a, 2, PATH",
    "cat src/a.txt --rev tip, 2, --rev",
    "cat src/a.txt --rev 999, 1, 999",
    "log -n 0, 2, --limit=0",
    "log -n -1, 2, --limit=-1",
    "ls -3, 2, Unknown option: '-3'",
    "grep one :(icase)*.txt, 2, unsupported magic",
    "grep one\\|two, 2, write a|b",
    "watch src/?.txt, 2, not a pattern",
    "grep (, 1, pattern",
    "chekout, 2, checkout",
  })
  void badInputNamesItsCause(String arguments, int expectedExitCode, String expectedText) {
    CommandResult result = CLUSTER.createCommand((Object[]) arguments.split(" ", -1)).run();
    assertThat(result.assertExitCode(expectedExitCode).stderr())
        .startsWith("piton: ")
        .contains(expectedText);
    assertThat(result.getStdout()).isEmpty();
  }

  @Test
  void unreachableServerIsExitCode4() {
    CLUSTER
        .createCommand("show")
        .withVariable("PITON_URL", "unix://" + CLUSTER.allocatePath())
        .run()
        .assertExitCode(4);
  }

  private static String runText(Object... arguments) {
    return CLUSTER.createCommand(arguments).runSuccessfully().getStdout();
  }

  private static JsonNode runJson(Object... arguments) {
    return CLUSTER
        .createCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
        .runSuccessfully()
        .parseJson();
  }
}
