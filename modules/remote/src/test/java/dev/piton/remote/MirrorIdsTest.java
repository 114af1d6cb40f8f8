package dev.piton.remote;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Revision;
import dev.piton.git.GitExporter;
import dev.piton.git.GitImporter;
import dev.piton.git.MirrorAnchor;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ids of the remote beside those of an export. */
class MirrorIdsTest extends RemoteFixture {
  @BeforeEach
  void createMirror() throws Exception {
    runGit("init -q --bare -b main mirror");
  }

  @Test
  void exportAndRemoteAgreeOnEveryNameAndMode() throws Exception {
    TreeValue file = repository.storeFile(FileMode.FILE, "x");
    List<FileChange> files = new ArrayList<>();
    for (String path :
        List.of(
            ".GIT/a",
            "git~1",
            "%git%x",
            "%%.piton",
            "%%caf%E9",
            "%%#" + "0".repeat(64),
            "e/c",
            "e-x",
            "e0",
            "\u00e9\ud83d\ude00",
            "\uffff",
            "d/.gitattributes/a")) {
      files.add(new FileChange(RepositoryPath.of(path), file, null));
    }
    files.add(createChange("run", repository.storeFile(FileMode.EXECUTABLE, "x")));
    files.add(createChange("link/.gitmodules", repository.storeFile(FileMode.SYMLINK, "x")));
    files.add(
        createChange(".gitattributes", repository.storeFile(FileMode.FILE, "x".repeat(3000))));
    files.add(createChange("module", new TreeValue.Submodule(new GitCommitId("1".repeat(40)))));
    files.add(createChange("zero", new TreeValue.Submodule(new GitCommitId("0".repeat(40)))));
    repository.importFiles("Title\0\n\nBug:1\n# comment\n", files);
    repository.landFiles(deleteFile("e/c"), writeText(".gitattributes", "* text"));

    exportToMirror("0");
    runGit("clone -q --bare " + getUrl() + " a");

    assertComplete("a");
    assertThat(runGit("-C a rev-list --objects main"))
        .isEqualTo(runGit("-C mirror rev-list --objects main"));
  }

  @Test
  void mirrorOfAnImportHasTheServedIdsAlsoAfterARestore() throws Exception {
    commitToMirror("imported");
    importBranch("mirror");
    InMemoryRepository restored = new InMemoryRepository();
    importInto(restored);
    repository.landFiles(writeText("lost", "1"));
    exportToMirror("1");

    importInto(restored);

    assertThat(runGit("-C mirror rev-parse main"))
        .isEqualTo(readGitId(2))
        .isEqualTo(
            restored.getGitIndex().readCommit(restored.readMain().changeset()).id().toString());
    assertThat(Revision.parse("git:" + readGitId(2)).resolveId(repository))
        .isEqualTo(repository.readMain().changeset());
  }

  @Test
  void importAfterALandGetsDerivedIds() throws Exception {
    importAroundALand();

    runGit("clone -q " + getUrl() + " a");

    assertComplete("a");
    assertThat(runGit("-C a ls-files").lines()).containsExactly("first", "landed", "second");
    for (String commit : List.of(readGitId(3), runGit("-C mirror rev-parse main"))) {
      assertThat(Revision.parse("git:" + commit).resolveId(repository))
          .isEqualTo(repository.resolveSequence(3));
    }
  }

  @Test
  void anchorContinuesAMirrorWithCarriedLands() throws Exception {
    importAroundALand();
    repository.landFiles(writeText("a", "4"));
    exportToMirror("3");

    assertThat(setAnchor().sequence()).isEqualTo(4);

    assertMirrorContinues();
    runGit("init -q --bare off-main");
    runGit("-C off-main fetch -q " + getUrl() + " main:main");
    runGit("-C off-main fetch -q " + getUrl() + " " + readGitId(2) + ":refs/heads/land");
    assertThat(runGit("-C off-main ls-tree --name-only land")).isEqualTo("first\nlanded");
  }

  @Test
  void anchorContinuesAFullExport() throws Exception {
    repository.landFiles(writeText("a", "1"));
    repository.landFiles(writeText("a", "2"));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportMain(repository, stream, (_, _) -> {});
    runGit("-C mirror fast-import --quiet", stream.toString(ISO_8859_1));
    repository.landFiles(writeText("a", "3"));
    exportToMirror("2");

    setAnchor();

    assertThat(runGit("-C mirror rev-list --reverse main").lines())
        .containsExactlyElementsOf(LongStream.of(1, 2, 3).mapToObj(this::readGitId).toList());
    assertMirrorContinues();
  }

  @Test
  void anchorChangesNoIdThatWasServed() throws Exception {
    importAroundALand();
    exportToMirror("3");
    String served = readGitId(3);

    assertThatThrownBy(this::setAnchor).hasMessageContainingAll("already served", served);
    assertThat(readGitId(3)).isEqualTo(served);
  }

  @Test
  void anchorRejectsATipWithOtherFiles() throws Exception {
    importAroundALand();

    assertThatThrownBy(this::setAnchor)
        .hasMessageContaining("does not have the tree of sequence 3");
  }

  private void assertMirrorContinues() throws Exception {
    long sequence = repository.readMain().sequence();
    repository.landFiles(writeText("a", "later"));
    exportToMirror(Long.toString(sequence));
    assertThat(setAnchor().commit()).isEqualTo(readGitId(sequence + 1));
    runGit("clone -q " + getUrl() + " a");
    assertComplete("a");
    assertThat(runGit("-C a rev-list main")).isEqualTo(runGit("-C mirror rev-list main"));
  }

  private void importAroundALand() throws Exception {
    commitToMirror("first");
    importBranch("mirror");
    repository.landFiles(writeText("landed", "1"));
    commitToMirror("second");
    importBranch("mirror");
  }

  private void importInto(InMemoryRepository target) throws Exception {
    GitImporter.importBranch(
        directory.resolve("mirror"), "main", target, InMemoryRepository.ADMIN, _ -> {});
  }

  private MirrorAnchor.Result setAnchor() throws Exception {
    return MirrorAnchor.setAnchor(
        directory.resolve("mirror"), "main", repository, InMemoryRepository.ADMIN);
  }

  private void commitToMirror(String path) throws Exception {
    String from = runGit("-C mirror for-each-ref").isEmpty() ? "" : "from refs/heads/main^0\n";
    runGit(
        "-C mirror fast-import --quiet",
        "commit refs/heads/main\ncommitter C <c> 1 +0000\ndata 1\nm\n%sM 100644 inline %s\ndata 1\nx\n"
            .formatted(from, path));
  }

  private void exportToMirror(String after) throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportAfter(
        repository,
        Revision.parse(after),
        after.equals("0") ? null : new GitCommitId(runGit("-C mirror rev-parse main")),
        stream,
        (_, _) -> {});
    runGit("-C mirror fast-import --quiet", stream.toString(ISO_8859_1));
  }

  private static FileChange createChange(String path, TreeValue value) {
    return new FileChange(RepositoryPath.of(path), value, null);
  }
}
