package dev.piton.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An empty Git repository and an empty Piton repository, with import and export between them. */
@Timeout(120)
abstract class GitFixture {
  @TempDir Path directory;
  TestGitRepository git;
  InMemoryRepository repository = new InMemoryRepository();

  @BeforeEach
  void createGitRepository() throws Exception {
    git = TestGitRepository.create(directory.resolve("source"));
  }

  ImportProgress importMain() throws Exception {
    return importMain(repository);
  }

  ImportProgress importMain(Repository target) throws Exception {
    return GitImporter.importBranch(
        git.directory(), "main", target, InMemoryRepository.ADMIN, _ -> {});
  }

  TestGitRepository exportMain() throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportMain(repository, stream, (_, _) -> {});
    TestGitRepository exported =
        TestGitRepository.create(Files.createTempDirectory(directory, "exported"));
    exported.loadStream(stream.toString(ISO_8859_1));
    return exported;
  }

  static String exportAfter(Repository repository, String after, @Nullable String parent)
      throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportAfter(
        repository,
        Revision.parse(after),
        parent == null ? null : new GitCommitId(parent),
        stream,
        (_, _) -> {});
    return stream.toString(ISO_8859_1);
  }

  Changeset readTip() {
    return repository.readChangeset(repository.readMain().changeset());
  }

  /** Returns the content of each file at main's tip, by path. */
  Map<String, String> readMainFiles() {
    Map<String, String> files = new TreeMap<>();
    TreeDiff.visitDifferences(
        repository,
        Tree.EMPTY_ID,
        readTip().root(),
        PathSelection.of(List.of(RepositoryPath.ROOT)),
        null,
        difference -> {
          if (difference.newValue() instanceof TreeValue.File file) {
            files.put(
                difference.path().toString(),
                new String(Blobs.readBytes(repository, file.blob()), ISO_8859_1));
          }
          return true;
        });
    return files;
  }

  /** The documented step "Mirror back". */
  void exportToMirror() throws Exception {
    String parent = git.runGit("rev-parse", "main");
    ChangesetId after =
        ChangesetTrailer.findChangeset(git.runGit("cat-file", "commit", "main") + "\n");
    git.loadStream(
        exportAfter(repository, after == null ? "git:" + parent : after.toString(), parent));
  }

  void addLostCommit() throws Exception {
    git.addCommits(TestGitRepository.formatFile("a", "lost"));
    git.runGit(
        "update-ref",
        "refs/heads/main",
        git.writeObject(
            "commit",
            git.runGit("cat-file", "commit", "main")
                + "\n\nPiton-Changeset: "
                + "1".repeat(64)
                + "\n"));
  }
}
