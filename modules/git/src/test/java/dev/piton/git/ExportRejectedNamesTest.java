package dev.piton.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** An old {@code git fast-import} checks no name, so {@code git fsck} is the judge. */
class ExportRejectedNamesTest extends GitFixture {
  private static final List<String> NAMES =
      List.of(
          "a",
          ".GIT",
          "git~1",
          ".git.",
          ".git:x",
          "a\\.git",
          ".g\u200cit",
          "%%.git",
          "%%.",
          "%%..",
          "%%.git%FF",
          ".gitmodules",
          "gitmod~1",
          ".gitattributes",
          "%git%.GIT",
          "%git%.gitmodules");

  @Test
  void everyCommitIsValidAndHoldsEveryFile() throws Exception {
    Random random = new Random(1);
    Map<RepositoryPath, TreeValue> files = new HashMap<>();
    List<List<String>> expectedContents = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      RepositoryPath path =
          RepositoryPath.of(
              random
                  .ints(1 + random.nextInt(2), 0, NAMES.size())
                  .mapToObj(NAMES::get)
                  .collect(Collectors.joining("/")));
      List<FileChange> changes = new ArrayList<>();
      boolean isDeletion = files.containsKey(path) && random.nextInt(3) == 0;
      for (RepositoryPath other : files.keySet()) {
        if (other.isBelow(path) || path.isBelow(other)) {
          changes.add(new FileChange(other, null, null));
        }
      }
      // A comment is valid in .gitmodules, and its size identifies the file.
      TreeValue value =
          repository.storeFile(
              random.nextBoolean() ? FileMode.FILE : FileMode.SYMLINK, "#".repeat(index + 1));
      changes.add(new FileChange(path, isDeletion ? null : value, null));
      changes.forEach(change -> files.compute(change.path(), (_, _) -> change.value()));
      repository.importFiles("change", changes);
      expectedContents.add(files.values().stream().map(file -> "" + file.sizeBytes()).toList());
    }

    TestGitRepository exported = exportMain();

    assertThat(exported.runGit("fsck", "--strict").lines())
        .allMatch(line -> line.startsWith("warning"));
    List<String> commits = exported.readLog("%H");
    for (int index = 0; index < commits.size(); index++) {
      assertThat(
              exported
                  .runGit("ls-tree", "-r", "--format=%(objectsize)", commits.get(index))
                  .lines())
          .containsExactlyInAnyOrderElementsOf(expectedContents.get(index));
    }
  }

  @Test
  void substitutesOnlyWhatGitRejects() throws Exception {
    repository.importFiles(
        "a\0b",
        List.of(
            new FileChange(
                RepositoryPath.of(".GIT/config"), repository.storeFile(FileMode.FILE, "x"), null),
            new FileChange(
                RepositoryPath.of(".gitmodules"), repository.storeFile(FileMode.FILE, "#"), null),
            new FileChange(
                RepositoryPath.of("a/.gitmodules"),
                repository.storeFile(FileMode.SYMLINK, "x"),
                null),
            new FileChange(
                RepositoryPath.of("empty"), repository.storeFile(FileMode.SYMLINK, ""), null),
            new FileChange(
                RepositoryPath.of("long"),
                new TreeValue.Submodule(new GitCommitId("1".repeat(64))),
                null),
            new FileChange(
                RepositoryPath.of("null"),
                new TreeValue.Submodule(new GitCommitId("0".repeat(40))),
                null)));

    TestGitRepository exported = exportMain();

    assertThat(exported.runGit("fsck", "--strict")).isEmpty();
    assertThat(exported.runGit("ls-tree", "-r", "--format=%(objectmode) %(path)", "main").lines())
        .containsExactly(
            "100644 %git%.GIT/config",
            "100644 .gitmodules",
            "120000 a/%git%.gitmodules",
            "120000 empty",
            "100644 long",
            "100644 null");
  }

  @Test
  void keepsSubmodulesWithTheIdOfABlobOrATree() throws Exception {
    repository.importFiles(
        "objects",
        List.of(
            new FileChange(
                RepositoryPath.of("a/b"), repository.storeFile(FileMode.FILE, "x"), null)));
    List<String> ids = exportMain().runGit("rev-parse", "main:a", "main:a/b").lines().toList();
    for (String id : ids) {
      TreeValue submodule = new TreeValue.Submodule(new GitCommitId(id));
      repository.importFiles(
          "submodules",
          List.of(
              new FileChange(RepositoryPath.of("a/b"), submodule, null),
              new FileChange(RepositoryPath.of("c d/" + id), submodule, null)));
    }

    TestGitRepository exported = exportMain();

    assertThat(exported.runGit("fsck", "--strict", "--no-dangling")).isEmpty();
    assertThat(exported.readLog("%s")).containsExactly("objects", "submodules", "submodules");
    assertThat(exported.runGit("ls-tree", "-r", "main").lines())
        .containsExactlyInAnyOrder(
            "160000 commit " + ids.get(1) + "\ta/b",
            "160000 commit " + ids.get(0) + "\tc d/" + ids.get(0),
            "160000 commit " + ids.get(1) + "\tc d/" + ids.get(1));
  }
}
