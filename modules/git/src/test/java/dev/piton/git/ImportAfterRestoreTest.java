package dev.piton.git;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.git.TestGitRepository.formatFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.LandRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitNames;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports are deterministic, so a second import of the same commits stands for a restore. */
class ImportAfterRestoreTest extends GitFixture {
  private static final List<String> PATHS =
      List.of("plain", "%git%x", "%git%%25git%25x", "%git%.GIT/a", "%git%d/a", "%git%d/b");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void restoresTheNamesThatTheExportSubstituted(int seed) throws Exception {
    git.addCommits(
        PATHS.stream()
            .map(path -> formatFile(path, seed % 2 == 0 ? path : "equal"))
            .collect(Collectors.joining()));
    importMain();
    InMemoryRepository restored = new InMemoryRepository();
    importMain(restored);
    Random random = new Random(seed);
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 4; index++) {
        String path = PATHS.get(random.nextInt(PATHS.size()));
        repository.landFiles(
            readMainFiles().containsKey(path) && random.nextBoolean()
                ? deleteFile(path)
                : writeText(path, "v" + random.nextInt()),
            writeText("%git%new/" + round + index, "new"));
      }
      exportToMirror();

      assertThat(importMain(restored).importedCount()).isEqualTo(4);
      assertThat(restored.readMain().root()).isEqualTo(readTip().root());
    }
    assertThat(importMain(restored).importedCount()).isZero();

    repository = restored;
    repository.landFiles(writeText("%git%x", "last"));
    exportToMirror();
    assertThat(git.runGit("grep", "-h", "", "main").lines())
        .containsExactlyInAnyOrderElementsOf(readMainFiles().values());
  }

  @ParameterizedTest
  @ValueSource(chars = {'m', 0})
  void restoresALandWhoseMessageHasTheMaximumLength(char character) throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    InMemoryRepository restored = new InMemoryRepository();
    importMain(restored);
    String message = String.valueOf(character).repeat(Limits.MAX_MESSAGE_BYTES);
    Change change =
        Change.of(
            repository.readMain().changeset(), "A <a>", message, List.of(writeText("a", "2")));
    repository.land(InMemoryRepository.ADMIN, new LandRequest.OfChange("key", change));
    exportToMirror();

    assertThat(importMain(restored).importedCount()).isEqualTo(1);
    assertThat(restored.readMain().root()).isEqualTo(readTip().root());
    assertThat(restored.readChangeset(restored.readMain().changeset()).description().message())
        .isEqualTo(readTip().description().message());
  }

  @Test
  void closesTheDraftOfALandThatReturns() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    InMemoryRepository restored = new InMemoryRepository();
    importMain(restored);
    ChangesetId base = repository.readMain().changeset();
    Change change = Change.of(base, "Name", "Add a file", List.of(writeText("faulty", "1")));
    restored.createDraft(InMemoryRepository.ADMIN, change);
    ChangesetId other =
        restored.createDraft(
            InMemoryRepository.ADMIN,
            Change.of(base, "Name", "Add a file", List.of(writeText("other", "1"))));
    repository.land(InMemoryRepository.ADMIN, new LandRequest.OfChange("key", change));
    repository.landFiles(deleteFile("faulty"));
    exportToMirror();

    assertThat(importMain(restored).omissions()).containsEntry(Omission.LANDS_OF_DRAFTS, 1L);
    assertThat(restored.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
        .extracting(DraftEntry::changeset)
        .containsExactly(other);
  }

  @Test
  void rejectsALongMessageWithoutATrailer() throws Exception {
    String message =
        new String("\ufffd".repeat(Limits.MAX_MESSAGE_BYTES / 2).getBytes(UTF_8), ISO_8859_1);
    git.loadStream(
        "commit refs/heads/main\ncommitter A <a> 0 +0000\ndata %d\n%s\n"
            .formatted(message.length(), message));

    assertThatThrownBy(this::importMain).hasMessageContaining("message length_bytes");
  }

  @Test
  void continuesAfterASurvivingLandOfASubstitutedName() throws Exception {
    git.addCommits(formatFile("%git%x", "1") + formatFile("%git%%25git%25x", "2"));
    importMain();
    repository.landFiles(writeText("%git%x", "3"));
    exportToMirror();
    addLostCommit();

    importMain();

    assertThat(readMainFiles())
        .isEqualTo(Map.of("%git%x", "3", "%git%%25git%25x", "2", "a", "lost"));
  }

  @Test
  void skipsAFullExportThatNoSurvivingTrailerFollows() throws Exception {
    repository.landFiles(writeText("b", "1"));
    repository.landFiles(writeText("a", "1"));
    repository.landFiles(writeText("a", "2"), deleteFile("b"));
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    GitExporter.exportMain(repository, stream, (_, _) -> {});
    git.loadStream(stream.toString(ISO_8859_1));

    assertThat(importMain().importedCount()).isZero();
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "2"));

    addLostCommit();
    assertThat(importMain().importedCount()).isEqualTo(1);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "lost"));
  }

  @Test
  void stopsAtALandThatALostLandUndidBeforeTheMirrorBegan() throws Exception {
    git.addCommits(formatFile("a", "1"));
    importMain();
    repository.landFiles(writeText("undone", "1"));
    addLostCommit();

    assertThatThrownBy(this::importMain).hasMessageContaining("path=\"undone\"");
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "1", "undone", "1"));

    repository.landFiles(deleteFile("undone"));
    importMain();
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "lost"));
  }

  @Test
  void continuesAfterCarriedLandsWhoseChangesetTheImportCreatesAgain() throws Exception {
    List<InMemoryRepository> backups = List.of(new InMemoryRepository(), new InMemoryRepository());
    git.addCommits(formatFile("a", "1"));
    for (InMemoryRepository target : List.of(repository, backups.getFirst(), backups.getLast())) {
      importMain(target);
      importTrialFile(target);
    }
    git.addCommits(formatFile("a", "2"));
    importMain();

    for (InMemoryRepository restored : backups) {
      repository.landFiles(writeText("lost" + readTip().sequence(), "1"));
      exportToMirror();
      importMain(restored);

      assertThat(restored.readMain().root()).isEqualTo(readTip().root());
      repository = restored;
    }
    exportToMirror();
  }

  @Test
  void mirrorContinuesAfterASecondRestoreOfTheSameBackup() throws Exception {
    List<InMemoryRepository> backups = List.of(new InMemoryRepository(), new InMemoryRepository());
    git.addCommits(formatFile("a", "1"));
    for (InMemoryRepository target : List.of(repository, backups.getFirst(), backups.getLast())) {
      importMain(target);
      importTrialFile(target);
    }
    repository.landFiles(writeText("lost", "1"));
    exportToMirror();

    for (InMemoryRepository restored : backups) {
      repository = restored;
      importMain();
      exportToMirror();
    }
    repository.landFiles(writeText("last", "1"));
    exportToMirror();

    assertThat(git.runGit("ls-tree", "--name-only", "main").lines())
        .containsExactly("a", "last", "lost", "trial");
  }

  /** Unlike a land, this has a fixed time, and so the same id in each repository. */
  private static void importTrialFile(InMemoryRepository target) {
    target.importFiles(
        "trial",
        List.of(
            new FileChange(
                RepositoryPath.of("trial"), target.storeFile(FileMode.FILE, "1"), null)));
  }

  @Test
  void acceptsALostCommitThatCarriesSurvivingLands() throws Exception {
    InMemoryRepository restored = new InMemoryRepository();
    git.addCommits(formatFile("a", "1") + formatFile("b", "1"));
    for (InMemoryRepository target : List.of(repository, restored)) {
      importMain(target);
      target.landFiles(
          writeText("%git%x", "1"), writeText("d/e", "1"), writeText("b", "2"), deleteFile("a"));
      target.landFiles(writeText("b", "1"));
    }
    git.addCommits(formatFile("c", "1"));
    importMain();
    exportToMirror();

    importMain(restored);

    assertThat(restored.readMain().root()).isEqualTo(readTip().root());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAMirrorWithTheStaleSpellingOfAnEarlierRelease(boolean isDeletion) throws Exception {
    String path = "%git%.GIT";
    InMemoryRepository restored = new InMemoryRepository();
    git.addCommits(formatFile(path, "1") + formatFile("a", "1"));
    importMain();
    importMain(restored);
    repository.landFiles(isDeletion ? deleteFile(path) : writeText(path, "2"));
    String imported = git.runGit("rev-parse", "main");
    // Release 0.2.0 did not delete the imported spelling.
    git.loadStream(exportAfter(repository, "1", imported).replace("D \"" + path + "\"\n", ""));
    repository.landFiles(writeText(path, "3"));

    exportToMirror();
    importMain(restored);

    assertThat(git.runGit("grep", "-h", "", "main").lines()).containsExactly("3", "1");
    assertThat(restored.readMain().root()).isEqualTo(readTip().root());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "183, true", "200, true", "200, false"})
  void restoresLongNamesAndThoseOfAFullExport(int length, boolean hasTrailers) throws Exception {
    String path = GitNames.escapeName(("%git%" + "\u00e9".repeat(length)).getBytes(ISO_8859_1));
    InMemoryRepository restored = new InMemoryRepository();
    git.addCommits(formatFile(hasTrailers ? "%git%" + "\u00e9".repeat(length) : "a", "1"));
    for (InMemoryRepository target : List.of(repository, restored)) {
      importMain(target);
    }
    if (!hasTrailers) {
      InMemoryRepository lost = repository;
      repository = restored;
      repository.landFiles(writeText(path, "1"));
      git = exportMain();
      repository = lost;
      String substitute =
          git.runGit("ls-tree", "--name-only", "main").lines().findFirst().orElseThrow();
      git.addCommits(formatFile(substitute, "2"), formatFile(substitute, "3"));
    }
    repository.landFiles(writeText(path, "2"));
    repository.landFiles(writeText(path, "3"));
    if (hasTrailers) {
      exportToMirror();
    }

    assertThat(importMain(restored).importedCount()).isEqualTo(2);

    assertThat(restored.readMain().root()).isEqualTo(readTip().root());
    assertThat(importMain(restored).importedCount()).isZero();
  }
}
