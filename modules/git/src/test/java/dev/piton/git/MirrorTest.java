package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.LandRequest;
import dev.piton.api.Tip;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MirrorTest extends GitFixture {
  @Test
  void continuesTheOriginalWithTheSameTreesInAnyNumberOfSteps() throws Exception {
    git.addCommits(formatFile("a", "1") + formatFile("d/b", "1"), formatFile("a", "2"));
    importMain();
    List<String> originalCommits = git.readLog("%H");
    repository.landFiles(deleteFile("a"), writeText("a/c", "3"));
    git.loadStream(exportAfter("2", originalCommits.getLast()));
    repository.landFiles(deleteFile("d/b"), writeText("d", "4"));
    repository.landFiles(writeText("e", "5"));
    git.loadStream(exportAfter("3", git.runGit("rev-parse", "main")));
    git.loadStream(exportAfter("5", git.runGit("rev-parse", "main")));
    List<String> mirrorCommits = git.readLog("%H");
    git.loadStream(exportAfter("git:" + originalCommits.getLast(), originalCommits.getLast()));

    assertThat(git.readLog("%H"))
        .isEqualTo(mirrorCommits)
        .startsWith(originalCommits.toArray(String[]::new));
    assertThat(git.readLog("%T")).isEqualTo(exportMain().readLog("%T"));
    assertThat(readTrailers("Piton-Changeset", "main"))
        .isEqualTo(repository.readMain().changeset().toString());
    assertThat(importMain().importedCount()).isZero();
    git.addCommits(formatFile("beside", "6"));
    assertThatThrownBy(this::importMain).hasMessageContaining("now mirrors main");
    assertThat(repository.readMain().sequence()).isEqualTo(5);
  }

  @Test
  void addsTheLandsThatPrecedeAnImportedParent() throws Exception {
    git.addCommits(formatFile("a", "1") + formatFile("b", "1") + formatFile("d/e", "1"));
    importMain();
    repository.landFiles(
        deleteFile("a"),
        writeText("a/x", "2"),
        deleteFile("b"),
        deleteFile("d/e"),
        writeText("d", "2"));
    git.addCommits(formatFile("c", "3"));
    importMain();
    repository.landFiles(writeText("f", "4"));

    git.loadStream(exportAfter("3", git.runGit("rev-parse", "main")));

    assertThat(git.readLog("%T").getLast()).isEqualTo(exportMain().readLog("%T").getLast());
  }

  @Test
  void deletesANameThatAnOldGitAccepted() throws Exception {
    String blob = git.runGitWithInput("x", "hash-object", "-w", "--stdin");
    String tree = git.runGitWithInput("100644 blob " + blob + "\t.GIT\n", "mktree");
    String commit =
        git.runGit("-c", "user.name=A", "-c", "user.email=a", "commit-tree", "-m", "m", tree);
    git.runGit("update-ref", "refs/heads/main", commit);
    importMain();
    repository.landFiles(deleteFile(".GIT"), writeText("a", "1"));

    git.loadStream(exportAfter("1", commit));

    assertThat(git.runGit("ls-tree", "--name-only", "main")).isEqualTo("a");
  }

  @Test
  void gitReadsExactlyOneTrailerAfterAnyMessage() throws Exception {
    List<String> messages =
        List.of(
            "",
            "fix: title",
            "\n\nfix: title\n",
            "a\n\nb\n\n\n",
            "a\0b",
            "a\n\nPiton-Changeset: forged",
            "a\n\nSigned-off-by: B\n");
    for (String message : messages) {
      Tip tip = repository.readMain();
      Change change =
          Change.of(
              tip.changeset(), "A <a>", message, List.of(writeText("a", "v" + tip.sequence())));
      repository.land(
          InMemoryRepository.ADMIN, new LandRequest.OfChange("key" + tip.sequence(), change));
    }

    git.loadStream(exportAfter("0", null));

    List<String> commits = git.readLog("%H");
    for (int index = 0; index < messages.size(); index++) {
      assertThat(readTrailers("Piton-Changeset", commits.get(index)))
          .isEqualTo(repository.resolveSequence(index + 1).toString());
    }
    assertThat(readTrailers("Signed-off-by", "main")).isEqualTo("B");
  }

  @Test
  void continuesACommitWhoseTrailerAnEarlierReleaseSeparated() throws Exception {
    Change change =
        Change.of(
            repository.readMain().changeset(), "A <a>", "a\n\nBug:1", List.of(writeText("a", "1")));
    repository.land(InMemoryRepository.ADMIN, new LandRequest.OfChange("key", change));
    git.loadStream(exportAfter("0", null));
    String legacyCommit =
        git.writeObject(
            "commit", git.runGit("cat-file", "commit", "main").replace("Bug:1", "Bug:1\n") + "\n");
    git.runGit("update-ref", "refs/heads/main", legacyCommit);
    repository.landFiles(writeText("a", "2"));

    exportToMirror();

    assertThat(git.readLog("%H")).hasSize(2).startsWith(legacyCommit);
  }

  @Test
  void readsNothingOfTheEarlierHistory() throws Exception {
    git.addCommits(
        IntStream.range(0, 1500)
            .mapToObj(index -> formatFile("a", "old" + index))
            .toArray(String[]::new));
    importMain();
    repository.landFiles(writeText("b", "new"));
    long fetchCount = repository.getFetchCount();

    assertThat(exportAfter("1500", git.runGit("rev-parse", "main"))).doesNotContain("old");
    // The comparison with the trees adds the parent and two roots.
    assertThat(repository.getFetchCount() - fetchCount).isLessThanOrEqualTo(4 + 3);
  }

  @Test
  void rejectsAStartThatCannotBeRight() throws Exception {
    git.addCommits(formatFile("a", "1"), formatFile("a", "2"));
    importMain();
    String parent = git.runGit("rev-parse", "main");

    assertThatThrownBy(() -> exportAfter("1", parent))
        .hasMessageContaining("imported as sequence 2");
    assertThatThrownBy(() -> exportAfter("3", parent)).hasMessageContaining("sequence=3");
    assertThatThrownBy(() -> exportAfter("2", null)).hasMessageContaining("needs a parent");
    assertThatThrownBy(() -> exportAfter("2", "0".repeat(40))).hasMessageContaining("parent=");
  }

  private String readTrailers(String key, String commit) throws Exception {
    return git.runGit("log", "-1", "--format=%(trailers:valueonly,key=" + key + ")", commit);
  }

  private String exportAfter(String after, @Nullable String parent) throws Exception {
    return exportAfter(repository, after, parent);
  }
}
