package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorParentTest extends GitFixture {
  @Test
  void carriesEarlierLandsWithoutALaterChangeset() throws Exception {
    String imported = importAfterLand();

    for (int index = 0; index < 3; index++) {
      updateMirror();
      updateMirror();
      repository.landFiles(writeText("c", "v" + index));
    }
    updateMirror();
    List<String> commits = git.readLog("%H");

    git.loadStream(exportAfter(repository, "git:" + imported, imported));
    assertThat(git.readLog("%H")).isEqualTo(commits).hasSize(6);
  }

  @Test
  void creditsEarlierLandsToPiton() throws Exception {
    importAfterLand();

    updateMirror();

    assertThat(git.readLog("%an,%ae,%cn,%ce,%s").getLast())
        .isEqualTo("Piton,,Piton,,Add the changes that landed in Piton during the import");
  }

  @Test
  void continuesEarlierLandsWithTheDescriptionOfTheImportedCommit() throws Exception {
    String imported = importAfterLand();
    updateMirror();
    String commit =
        "tree %s\nparent %s\n%s\n\nPiton-Changeset: %s\n"
            .formatted(
                git.runGit("rev-parse", "main^{tree}"),
                imported,
                git.runGit("cat-file", "commit", imported).split("\n", 3)[2],
                repository.readMain().changeset());
    git.runGit("update-ref", "refs/heads/main", git.writeObject("commit", commit));
    repository.landFiles(writeText("c", "1"));

    updateMirror();

    assertThat(git.readLog("%H")).hasSize(4);
  }

  @Test
  void continuesACommitThatHasBothEarlierLandsAndItsOwnFiles() throws Exception {
    String imported = importAfterLand();
    repository.landFiles(writeText("c", "1"));
    updateMirror();
    String commit =
        git.runGit("cat-file", "commit", "main")
            .replace(git.runGit("rev-parse", "main^"), imported);
    git.runGit("update-ref", "refs/heads/main", git.writeObject("commit", commit + "\n"));
    repository.landFiles(writeText("c", "2"));

    updateMirror();

    assertThat(git.readLog("%H")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gitRejectsEveryParentExceptTheCommitOfTheRevision(boolean hasTrailers) throws Exception {
    repository.landFiles(writeText("a", "1"));
    git.addCommits("M 160000 %s module\n".formatted("1".repeat(40)));
    importMain();
    repository.landFiles(writeText("b", "1"));
    if (hasTrailers) {
      git = TestGitRepository.create(directory.resolve("mirror"));
      git.loadStream(exportAfter(repository, "0", null));
    } else {
      git = exportMain();
    }
    List<String> commits = git.readLog("%H");
    repository.landFiles(writeText("c", "1"));

    for (String parent : commits) {
      for (int sequence = 1; sequence <= commits.size(); sequence++) {
        git.runGit("update-ref", "refs/heads/main", parent);
        String stream = exportAfter(repository, Integer.toString(sequence), parent);
        if (parent.equals(commits.get(sequence - 1))) {
          git.loadStream(stream);
          assertThat(git.readLog("%T")).isEqualTo(exportMain().readLog("%T"));
        } else {
          assertThatThrownBy(() -> git.loadStream(stream)).hasMessageContainingAll("fatal", parent);
          assertThat(git.runGit("rev-parse", "main")).isEqualTo(parent);
        }
      }
      assertThatThrownBy(() -> exportAfter(repository, "0", parent))
          .hasMessageContaining("takes no parent");
    }
  }

  @Test
  void ignoresTheTrailerOfAnotherCluster() throws Exception {
    repository.landFiles(writeText("a", "1"));
    git.loadStream(exportAfter(repository, "0", null));
    repository = new InMemoryRepository();
    importMain();
    repository.landFiles(writeText("b", "1"));

    updateMirror();

    assertThat(git.readLog("%H")).hasSize(2);
  }

  @Test
  void importStopsAtAMirrorCommitAfterAnOrdinaryOne() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(writeText("feature", "1"));
    String trailer = "Piton-Changeset: " + repository.readMain().changeset();
    repository.landFiles(deleteFile("feature"));
    git.addCommits(formatFile("stray", "1"), formatFile("feature", "1"));
    git.runGit(
        "update-ref",
        "refs/heads/main",
        git.writeObject(
            "commit", git.runGit("cat-file", "commit", "main") + "\n\n" + trailer + "\n"));

    assertThatThrownBy(this::importMain).hasMessageContaining("now mirrors main");
    assertThat(readMainFiles()).containsOnlyKeys("a");
  }

  @Test
  void importsTheLandsThatARestoreLostAndThenContinues() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(writeText("a", "2"), writeText("b", "2"));
    repository.landFiles(deleteFile("b"));
    updateMirror();
    addLostCommit();

    assertThat(importMain().importedCount()).isEqualTo(1);
    assertThat(importMain().importedCount()).isZero();
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "lost"));
    updateMirror();
    repository.landFiles(writeText("c", "3"));
    updateMirror();
  }

  @Test
  void mirrorKeepsTheIdsOfTheRemoteAfterARestore() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(writeText("b", "2"));
    updateMirror();
    addLostCommit();
    importMain();
    assertThat(readTipCommit()).isEqualTo(git.runGit("rev-parse", "main"));
    repository.landFiles(writeText("c", "3"));

    updateMirror();

    assertThat(git.runGit("rev-parse", "main")).isEqualTo(readTipCommit());
  }

  @Test
  void carriesEarlierLandsOnceTheIdsAreSealed() throws Exception {
    importAfterLand();
    readTipCommit();

    updateMirror();
  }

  private String readTipCommit() {
    return repository.getGitIndex().readCommit(repository.readMain().changeset()).id().toString();
  }

  /** An imported commit has each name unchanged, also one that an export gives to another path. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keepsExactlyOneCopyOfEachFileWhoseNameIsASubstitute(int seed) throws Exception {
    Random random = new Random(seed);
    List<String> paths =
        new ArrayList<>(
            List.of("%git%x", "%git%%25git%25x", ".GIT", "%git%.GIT/a", "%git%d/a", "%git%d/b"));
    git.addCommits(
        paths.stream().map(path -> formatFile(path, path)).collect(Collectors.joining()));
    importMain();

    while (paths.size() > 1) {
      String path = paths.get(random.nextInt(paths.size()));
      if (path.equals(".GIT") || random.nextBoolean()) {
        paths.remove(path);
        repository.landFiles(deleteFile(path));
      } else {
        repository.landFiles(writeText(path, path + random.nextInt()));
      }
      exportToMirror();

      assertThat(git.runGit("grep", "-h", "", "main").lines())
          .containsExactlyInAnyOrderElementsOf(readMainFiles().values());
    }
  }

  private String importAfterLand() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(deleteFile("a"), writeText("landed", "1"));
    git.addCommits(formatFile("b", "1"));
    importMain();
    return git.runGit("rev-parse", "main");
  }

  private void updateMirror() throws Exception {
    exportToMirror();
    assertThat(git.readLog("%T").getLast()).isEqualTo(exportMain().readLog("%T").getLast());
  }

  @Test
  void importAfterRestoreSkipsTheCommitsOfAFullExport() throws Exception {
    repository.landFiles(writeText("a", "1"), writeText("b", "1"));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportMain(repository, stream, (_, _) -> {});
    git.loadStream(stream.toString(StandardCharsets.ISO_8859_1));
    repository.landFiles(deleteFile("b"));
    git.loadStream(exportAfter(repository, "1", git.runGit("rev-parse", "main")));
    assertThat(importMain().importedCount()).isZero();
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "1"));

    addLostCommit();
    assertThat(importMain().importedCount()).isEqualTo(1);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "lost"));
  }
}
