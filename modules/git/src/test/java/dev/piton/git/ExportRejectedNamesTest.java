package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.model.BlobWriter;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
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
          createFile(
              random.nextBoolean() ? FileMode.FILE : FileMode.SYMLINK, "#".repeat(index + 1));
      changes.add(new FileChange(path, isDeletion ? null : value, null));
      changes.forEach(change -> files.compute(change.path(), (_, _) -> change.value()));
      storeChangeset("change", changes);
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
    storeChangeset(
        "a\0b",
        List.of(
            new FileChange(RepositoryPath.of(".GIT/config"), createFile(FileMode.FILE, "x"), null),
            new FileChange(RepositoryPath.of(".gitmodules"), createFile(FileMode.FILE, "#"), null),
            new FileChange(
                RepositoryPath.of("a/.gitmodules"), createFile(FileMode.SYMLINK, "x"), null),
            new FileChange(RepositoryPath.of("empty"), createFile(FileMode.SYMLINK, ""), null),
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

  private TreeValue createFile(FileMode mode, String content) {
    return new TreeValue.File(
        mode, BlobWriter.writeBlob(content.getBytes(UTF_8), this::storeObject));
  }

  private void storeObject(StoredObject object) {
    repository.putObjects(InMemoryRepository.ADMIN, List.of(object));
  }

  /** Appends a changeset without the checks of a land, as an earlier release did. */
  private void storeChangeset(String message, List<FileChange> files) {
    ImportedCommit commit =
        new ImportedCommit(
            Description.of(
                "A <a>", "", OffsetDateTime.parse("2020-01-01T00:00Z"), new Text.Inline(message)),
            FileListWriter.writeFiles(
                files.stream().sorted(Comparator.comparing(FileChange::path)).toList(),
                this::storeObject));
    var tip = repository.readMain();
    repository.land(
        InMemoryRepository.ADMIN,
        new LandRequest.OfImport("key-" + tip.sequence(), tip.changeset(), List.of(commit)));
  }
}
