package dev.piton.git;

import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.Changeset;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImportExportTest extends GitFixture {
  @Test
  void roundTripKeepsCommitIdsThroughEveryKindOfEntry() throws Exception {
    git.addCommits(
        formatFile("a", "file")
            + formatFile("a-b/c", "sorts between a and a/ in Git")
            + formatFile("100755", "tool", "exit 0\n")
            + formatFile("120000", "link", "a")
            + formatFile("empty", "")
            + formatFile("\" quote\\\" back\\\\slash new\\nline\"", "x")
            + formatFile("caf\u00e9/\u00c3\u00a9", "a Latin-1 directory")
            + formatFile(".piton/state", "reserved")
            + formatFile("%%.piton", "looks escaped")
            + formatFile("large", "0123456789abcdef".repeat(400_000))
            + "M 160000 "
            + "1".repeat(40)
            + " module\n",
        "",
        "D a\n" + formatFile("a/b/c", "file to directory") + formatFile("tool", "exit 0\n"),
        formatFile("a", "directory to file") + formatFile("module", "submodule to file"),
        "deleteall\n");

    assertThat(importMain().sequence()).isEqualTo(5);
    assertThat(exportMain().readLog("%H")).isEqualTo(git.readLog("%H"));
  }

  @Test
  void roundTripKeepsRandomHistoriesWithLargeCommits() throws Exception {
    Random random = new Random(1);
    List<String> names =
        List.of("a", "a.b", "a-", "b", "\u00ef\u00bf\u00bd", "\u00f0\u009f\u0098\u0080");
    String[] commits = new String[300];
    for (int index = 0; index < commits.length; index++) {
      StringBuilder commands = new StringBuilder();
      for (int remaining = random.nextInt(index % 50 == 0 ? 3000 : 6); remaining > 0; remaining--) {
        String path =
            random
                .ints(1 + random.nextInt(3), 0, names.size())
                .mapToObj(names::get)
                .collect(Collectors.joining("/"));
        commands.append(
            random.nextInt(4) == 0
                ? "D " + path + "\n"
                : formatFile(path, "v" + random.nextInt(50)));
        if (index % 50 == 0) {
          commands.append(formatFile("wide/" + remaining, "v" + index + "." + remaining));
        }
      }
      commits[index] = commands.toString();
    }
    git.addCommits(commits);

    importMain();
    assertThat(exportMain().readLog("%T")).isEqualTo(git.readLog("%T"));
  }

  @Test
  void importsMergeAsOneChangesetWithAuthorTimeAndDecodedMessage() throws Exception {
    git.addCommits(formatFile("a", "1"));
    String message = "caf\u00e9\n" + "long ".repeat(1000);
    git.loadStream(
        "commit refs/heads/side\ncommitter S <s@example.com> 1 +0000\ndata 0\nfrom refs/heads/main^0\n"
            + formatFile("b", "2")
            + "commit refs/heads/main\nauthor M <m@example.com> 1700000000 +0530\n"
            + "committer C <c@example.com> 1800000000 +0000\nencoding ISO-8859-1\n"
            + "data "
            + message.length()
            + "\n"
            + message
            + "\nfrom refs/heads/main^0\nmerge refs/heads/side\n"
            + formatFile("b", "2"));

    assertThat(importMain().sequence()).isEqualTo(2);
    Description description = readTip().description();
    assertThat(description.author()).isEqualTo("M <m@example.com>");
    assertThat(description.time()).isEqualTo(OffsetDateTime.parse("2023-11-15T03:43:20+05:30"));
    assertThat(Blobs.readText(repository, description.message())).isEqualTo(message);
    assertThat(description.gitCommit()).hasToString(git.runGit("rev-parse", "main"));
  }

  @Test
  void recordsTheSourcesThatGitBlameFollows() throws Exception {
    git.addCommits(
        formatFile("old/exact", formatLines("exact", 20))
            + formatFile("old/edited", formatLines("edited", 20))
            + formatFile("old/rewritten", formatLines("rewritten", 20))
            + formatFile("kept", formatLines("kept", 20)),
        "D old\n"
            + formatFile("new/exact", formatLines("exact", 20))
            + formatFile("new/second-copy", formatLines("exact", 19))
            + formatFile("new/other-name", formatLines("edited", 15))
            + formatFile("new/rewritten", formatLines("rewritten", 5))
            + formatFile("new/copy-of-kept", formatLines("kept", 20)));

    importMain();

    List<FileChange> addedFiles =
        readTip().files().files().stream().filter(file -> !file.isDeletion()).toList();
    assertThat(addedFiles).hasSize(5);
    for (FileChange file : addedFiles) {
      String source =
          (file.copySource() == null ? file.path() : file.copySource().path()).toString();
      assertThat(git.runGit("blame", "--porcelain", "-L1,1", "main", "--", file.path().toString()))
          .contains("\nfilename " + source + "\n");
    }
  }

  @Test
  void secondRunImportsOnlyNewCommits() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    importMain();
    assertThat(importMain().importedCount()).isZero();
    git.addCommits(formatFile("b", "3"));

    assertThat(importMain().importedCount()).isEqualTo(1);
    assertThat(exportMain().readLog("%H")).isEqualTo(git.readLog("%H"));
  }

  @Test
  void resumesAfterFailureAndRetriesLostReplies() throws Exception {
    git.addCommits(
        IntStream.range(0, 600)
            .mapToObj(index -> formatFile("a", "v" + index))
            .toArray(String[]::new));
    AtomicInteger landCount = new AtomicInteger();
    repository =
        new InMemoryRepository() {
          @Override
          public synchronized LandResult land(Caller caller, LandRequest request) {
            LandResult result = super.land(caller, request);
            return switch (landCount.incrementAndGet()) {
              case 1 -> new LandResult.Unknown("reply lost");
              case 2 -> throw new IllegalStateException("crash");
              default -> result;
            };
          }
        };

    assertThatThrownBy(this::importMain).hasMessage("crash");
    assertThat(importMain().importedCount()).isBetween(1L, 599L);
    assertThat(exportMain().readLog("%H")).isEqualTo(git.readLog("%H"));
  }

  @Test
  void importsBesideLandsButNeverOverwritesOne() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(FileEdit.writeText("landed/file", "x"));
    git.addCommits(formatFile("a", "2"));
    assertThat(importMain().sequence()).isEqualTo(3);
    git.addCommits(formatFile("landed/sibling", "y"), formatFile("landed/file", "z"));

    assertThatThrownBy(this::importMain)
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT))
        .hasMessageContaining("landed/file");
    assertThat(repository.readMain().sequence()).isEqualTo(4);
  }

  @Test
  void rejectsRewrittenHistory() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    importMain();
    git.runGit("update-ref", "refs/heads/main", "main^");
    git.addCommits(formatFile("a", "rewritten"));

    assertThatThrownBy(this::importMain).hasMessageContaining("not an ancestor");
    assertThat(repository.readMain().sequence()).isEqualTo(2);
  }

  @Test
  void importsShallowWorkTreeFromItsBoundary() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("b", "2"), formatFile("c", "3"));
    Path workTree = directory.resolve("work tree");
    git.runGit(
        "clone", "--quiet", "--depth=2", git.directory().toUri().toString(), workTree.toString());
    git = new TestGitRepository(workTree);

    assertThat(importMain().sequence()).isEqualTo(2);
    assertThat(exportMain().readLog("%T")).isEqualTo(git.readLog("%T"));
  }

  @Test
  void namesWhatIsWrongWithTheSource() throws Exception {
    git.addCommits(formatFile("x".repeat(256), "1"));
    assertThatThrownBy(this::importMain)
        .hasMessageContainingAll(git.runGit("rev-parse", "main"), "255");
    git.runGit("branch", "-m", "main", "master");
    assertThatThrownBy(this::importMain).hasMessageContainingAll("branch=\"main\"", "[master]");
    git = new TestGitRepository(directory);
    assertThatThrownBy(this::importMain).hasMessageContaining("is not a Git repository");
  }

  @Test
  void exportKeepsAuthorAndMessageOutOfTheCommandStream() throws Exception {
    String text = "x\nreset refs/heads/other\ndone\n<";
    Change change =
        Change.of(Changeset.GENESIS_ID, text, text, List.of(FileEdit.writeText("a", text)));
    repository.land(InMemoryRepository.ADMIN, new LandRequest.OfChange("key", change));

    TestGitRepository exported = exportMain();

    assertThat(exported.runGit("for-each-ref", "--format=%(refname)")).isEqualTo("refs/heads/main");
    assertThat(exported.runGit("log", "--format=%B")).isEqualTo(text);
    assertThat(exported.runGit("fsck", "--strict")).isEmpty();
  }

  private static String formatLines(String label, int lineCount) {
    return IntStream.range(0, lineCount)
        .mapToObj(index -> label + " " + index + "\n")
        .collect(Collectors.joining());
  }
}
