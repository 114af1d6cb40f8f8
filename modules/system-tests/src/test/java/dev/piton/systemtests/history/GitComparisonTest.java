package dev.piton.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * Imports any Git repository and compares Piton's results with Git's; see scripts/compare-with-git.
 */
@EnabledIfEnvironmentVariable(named = GitComparisonTest.DIRECTORY_VARIABLE, matches = ".+")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class GitComparisonTest {
  static final String DIRECTORY_VARIABLE = "PITON_COMPARED_GIT_DIRECTORY";

  private static final long SEED = 1;
  private static final int REVISION_COUNT = 20;
  private static final int BLAME_FILE_COUNT = 200;
  private static final int REPLAY_COUNT = 200;

  @AutoClose private final TestCluster cluster = TestCluster.startSmall();
  @AutoClose private final HttpTransport transport = new HttpTransport(null);
  @AutoClose private final GitHistoryFixture git;
  private final PitonClient client =
      new PitonClient(
          ClientOptions.of(cluster.getFirstHost().url().toString(), cluster.getToken()), transport);

  GitComparisonTest() throws IOException {
    git =
        new GitHistoryFixture(
            Path.of(requireNonNull(System.getenv(DIRECTORY_VARIABLE))), cluster.allocatePath());
    cluster
        .createCommand(
            "import",
            git.getDirectory(),
            "--branch",
            git.readText("symbolic-ref", "--short", "HEAD").strip())
        .withTimeout(Duration.ofHours(1))
        .runSuccessfully();
    assertThat(client.readMain().sequence()).isEqualTo(git.getCommitCount());
  }

  @Test
  void checkoutsEqualGitsFiles() throws IOException {
    Path workspace = cluster.allocatePath();
    long tip = git.getCommitCount();
    long fileCount = 0;
    for (long sequence :
        LongStream.concat(LongStream.of(tip), new Random(SEED).longs(REVISION_COUNT, 1, tip + 1))
            .toArray()) {
      cluster.createCommand("checkout", workspace, "--rev", sequence).runSuccessfully();
      Map<String, String> expected = new TreeMap<>();
      git.listFiles(git.getCommit(sequence))
          .forEach((path, entry) ->
              expected.put(
                  path,
                  entry.mode() == FileMode.SUBMODULE
                      ? "empty directory"
                      : git.describeEntry(entry)));
      Map<String, String> actual = new TreeMap<>();
      describeFiles(workspace, workspace, actual);
      assertThat(actual).as("sequence %d", sequence).isEqualTo(expected);
      fileCount += actual.size();
    }
    System.out.printf(
        "checkout: %d files of %d revisions are equal%n", fileCount, REVISION_COUNT + 1);
  }

  @Test
  void blameAgreesWithGit() {
    BlameComparison.Result result =
        BlameComparison.compareFiles(git, client, BLAME_FILE_COUNT, new Random(SEED));
    System.out.printf(
        "blame: %d of %d lines in %d files differ%n",
        result.differingLineCount(), result.lineCount(), result.fileCount());
    result.notes().forEach(System.out::println);
    assertThat(result.getAgreement()).isGreaterThanOrEqualTo(0.98);
  }

  @Test
  void mergesNeverDifferFromGitsCleanResult() {
    List<MergeComparison.Result> results =
        new MergeComparison(git, client, client, Caller.ofToken(cluster.getToken()))
            .compareMerges(REPLAY_COUNT, new Random(SEED));
    System.out.println(
        "merge: "
            + results.stream()
                .collect(
                    Collectors.groupingBy(
                        MergeComparison.Result::outcome, TreeMap::new, Collectors.counting())));
    results.stream().filter(result -> !result.outcome().isAgreement()).forEach(System.out::println);
    assertThat(results)
        .isNotEmpty()
        .noneMatch(result -> result.outcome() == MergeComparison.Outcome.DIFFERENT_RESULT);
  }

  @Test
  void timedQueriesReturnAsManyItemsAsGit() {
    new SpeedComparison(git, client).measureQueries().forEach(System.out::println);
  }

  private static void describeFiles(Path workspace, Path path, Map<String, String> files)
      throws IOException {
    String name = workspace.relativize(path).toString();
    if (Files.isSymbolicLink(path)) {
      files.put(
          name,
          FileMode.SYMLINK
              + " "
              + Digest.compute(Files.readSymbolicLink(path).toString().getBytes(UTF_8)));
    } else if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      files.put(
          name,
          (Files.isExecutable(path) ? FileMode.EXECUTABLE : FileMode.FILE)
              + " "
              + Digest.compute(Files.readAllBytes(path)));
    } else if (!name.equals(".piton")) {
      try (Stream<Path> listing = Files.list(path)) {
        List<Path> children = listing.toList();
        if (children.isEmpty()) {
          files.put(name, "empty directory");
        }
        for (Path child : children) {
          describeFiles(workspace, child, files);
        }
      }
    }
  }
}
