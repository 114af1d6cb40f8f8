package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command that changes the ignore rules neither publishes nor wrongly deletes an ignored file.
 */
class ChangedIgnoreRulesTest extends WorkspaceFixture {
  private static final Map<String, String> FILES =
      Map.of(".gitignore", "file:.env\nbuild/\n", "svc/a", "file:1");

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "edited", "negated"})
  void discardKeepsWhatTheRestoredRulesIgnore(String change) throws IOException {
    checkOut(FILES);
    writeFile("svc/.env", "private");
    writeFile("svc/new", "2");
    switch (change) {
      case "deleted" -> deleteFile(".gitignore");
      case "edited" -> writeFile(".gitignore", "other");
      default -> writeFile("svc/.gitignore", "!.env");
    }

    assertThat(runCommand(workspace -> workspace.discardChanges(toPaths(""), true)).changes())
        .hasSize(2);
    discardPaths("");

    assertThat(readFiles()).containsOnlyKeys(".gitignore", "svc/a", "svc/.env");
  }

  @Test
  void fileThatOnlyDiscardedRulesIgnoredIsLeftOut() throws IOException {
    checkOut(FILES);
    writeFile(".gitignore", "key");
    writeFile("key", "private");

    discardPaths("");
    discardPaths("");

    assertThat(listChanges()).isEmpty();
    assertThat(getRoot().resolve("key")).hasContent("private");
  }

  @Test
  void localRulesAboveThePathsOnlyIgnoreMore() throws IOException {
    checkOut(FILES, "svc");
    writeFile(".gitignore", "key\n!.env\n");
    writeFile("svc/.env", "private");
    writeFile("svc/key", "private");
    assertThat(listChanges()).isEmpty();

    deleteFile(".gitignore");
    Files.createSymbolicLink(getRoot().resolve(".gitignore"), Path.of("absent"));
    assertThat(listChanges()).containsExactly("A svc/key");
    checkOutKeepingIgnored(true, "svc");
    assertThat(readFiles()).containsOnlyKeys("svc/a", "svc/.env");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "svc"})
  void fileThatAnUpdateStopsIgnoringIsLeftOutUntilAdded(String path) throws IOException {
    checkOut(FILES, path);
    writeFile("svc/.env", "private");
    writeFile("svc/build/output", "2");
    repository.replaceFiles(Map.of("svc/a", "file:1"));

    update(false);
    discardPaths("");
    writeFile("svc/source", "3");

    assertThat(listChanges()).containsExactly("A svc/source");
    forcePath("svc/build/output");
    land(createResolution());
    assertThat(readMainFiles()).containsOnlyKeys("svc/a", "svc/build/output", "svc/source");
    assertThat(getRoot().resolve("svc/.env")).hasContent("private");
  }

  private void exposeFiles() throws IOException {
    checkOut(FILES);
    writeFile("svc/.env", "private");
    writeFile("svc/build/deep/output", "private");
    repository.replaceFiles(Map.of("svc/a", "file:1"));
    update(false);
  }

  @ParameterizedTest
  @CsvSource({"svc, moved", "svc/build, svc/old", "svc/build/deep, deep", "svc/.env, backup"})
  void exposedFileStaysExposedWhenItMoves(String from, String to) throws IOException {
    exposeFiles();
    moveFile(from, to);
    discardPaths("");
    moveFile(to, "other/" + to);
    writeFile("new", "2");

    land(createCommit("m"));

    assertThat(readMainFiles()).containsOnlyKeys("svc/a", "new");
    assertThat(readFiles().values()).filteredOn("file:private"::equals).hasSize(2);
  }

  @Test
  void exposedFileMayBeReplacedInItsRenamedDirectory() throws IOException {
    exposeFiles();
    moveFile("svc", "moved");
    writeFile("moved/.env.tmp", "another password");
    deleteFile("moved/.env");
    moveFile("moved/.env.tmp", "moved/.env");
    writeFile("moved/build/later", "private");

    assertThat(listChanges()).containsExactly("A moved/a", "D svc/a");
  }

  @Test
  void exposedFileMayMoveToAnotherInodeInAnotherDirectory() throws IOException {
    exposeFiles();
    writeFile(".env", "another password");
    writeFile("build/deep/output", "private");
    deleteFile("svc/.env");
    deleteFile("svc/build");

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void trackedFileThatMovesUnchangedIntoAnExposedDirectoryIsRenamedOnceAdded() throws IOException {
    exposeFiles();
    moveFile("svc/a", "svc/build/a");
    assertThat(listUnresolved()).containsExactly("svc/a");

    forcePath("svc/build/a");
    land(createCommit("m"));

    assertThat(readMainFiles()).containsOnlyKeys("svc/build/a");
  }

  @ParameterizedTest
  @CsvSource({"a, 1", "renamed, 1", "a, edited"})
  void trackedFileThatMovesIntoAnExposedDirectoryDoesNotLandAsADeletion(String name, String content)
      throws IOException {
    exposeFiles();
    writeFile("svc/build/" + name, content);
    assertThat(listChanges()).isEmpty();
    deleteFile("svc/a");

    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("svc/build/" + name);
    forcePath("svc/build/" + name);
    land(createCommit("m"));

    assertThat(readMainFiles()).containsOnlyKeys("svc/build/" + name);
  }

  @Test
  void newFileInAnExposedDirectoryIsLeftOutUntilTheDirectoryIsAdded() throws IOException {
    exposeFiles();
    writeFile("svc/build/later", "2");
    assertThat(listChanges()).isEmpty();

    forcePath("svc/build");
    writeFile("svc/build/deep/source", "3");
    assertThat(listChanges()).hasSize(3);
  }

  @Test
  void exposedDirectoryThatMainBeginsToTrackTakesNewFiles() throws IOException {
    exposeFiles();
    repository.landFiles(FileEdit.writeText("svc/build/tracked", "1"));
    update(false);
    writeFile("svc/build/source", "2");
    writeFile("svc/build/deep/later", "private");

    assertThat(listChanges()).containsExactly("A svc/build/source");
  }

  @Test
  void newFileWithTheNameOfADeletedExposedFileIsAChange() throws IOException {
    exposeFiles();
    writeFile("src/output", "2");
    deleteFile("svc/build");

    assertThat(listChanges()).containsExactly("A src/output");
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "discard", "add"})
  void anyCommandEndsTheForcedMarkOfADeletedFile(String command) throws IOException {
    checkOut(FILES);
    writeFile(".env", "example");
    forcePath(".env");
    deleteFile(".env");
    switch (command) {
      case "status" -> listChanges();
      case "discard" -> discardPaths("svc");
      default -> forcePath("svc");
    }
    writeFile(".env", "private");

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void forcedMarkEndsWithItsFile() throws IOException {
    checkOut(FILES);
    writeFile(".env", "example");
    forcePath(".env");
    deleteFile(".env");
    writeFile(".env/key", "private");
    assertThat(listChanges()).isEmpty();

    deleteFile(".env");
    writeFile("svc/a", "2");
    land(createCommit("m"));
    writeFile(".env", "private");
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void forcedFileIsLocalDataForACheckout() throws IOException {
    checkOut(FILES);
    writeFile(".env", "example");
    forcePath(".env");

    assertThatThrownBy(() -> checkOutKeepingIgnored(false)).hasMessageContaining(".env");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "svc"})
  void checkoutKeepsFilesByTheRulesOfItsTarget(String path) throws IOException {
    checkOut(FILES, path);
    writeFile("svc/build/output", "2");
    writeFile("svc/.venv/.gitignore", "*");
    repository.replaceFiles(Map.of(".gitignore", "file:key", "svc/a", "file:1"));
    assertThatThrownBy(() -> checkOutKeepingIgnored(false, path)).hasMessageContaining("output");
    writeFile("svc/key", "private");
    writeFile("svc/.gitignore", "!key\ndist");
    writeFile("svc/dist/x", "3");
    writeFile(".gitignore", "dist");

    checkOutKeepingIgnored(true, path);

    assertThat(TestFiles.selectFiles(readFiles(), "svc"))
        .containsOnlyKeys("svc/a", "svc/key", "svc/.venv/.gitignore");
    assertThat(listChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock", "index", "state"})
  void checkoutKeepsIgnoredFilesAlthoughTheBaseIsLost(String damagedName) throws IOException {
    checkOut(FILES, "svc");
    writeFile("svc/.env", "private");
    writeFile("svc/untracked", "2");
    writeFile(".piton/" + damagedName, "damaged");
    TestRepository restored = new TestRepository();
    restored.replaceFiles(Map.of(".gitignore", "file:.env", "svc/b", "file:3"));

    Checkout.checkOut(
        restored,
        new CheckoutRequest(getRoot(), toPaths("svc"), Revision.main(), true, true, parent));

    assertThat(readFiles()).containsOnlyKeys("svc/b", "svc/.env");
  }

  @Test
  void checkoutThatKeepsIgnoredFilesKeepsNestedRepositories() throws IOException {
    checkOut(FILES);
    for (String path :
        List.of("vendor/clone/.git/HEAD", "vendor/clone/src/work", "svc/.git/HEAD")) {
      writeFile(path, "not pushed");
    }
    Map<String, String> expected = readFiles();
    writeFile("vendor/untracked", "2");

    checkOutKeepingIgnored(true);

    assertThat(readFiles()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {".env", ".env/below", "build/deep/output", "build/deep"})
  void ignoredFileGivesWayToATrackedOneOnlyWhenClean(String trackedPath) throws IOException {
    checkOut(FILES);
    for (String path : List.of(".env", "build/deep/output", "build/kept")) {
      writeFile(path, "built");
    }
    repository.landFiles(FileEdit.writeText(trackedPath, "tracked"));

    assertThatThrownBy(() -> checkOutKeepingIgnored(false)).hasMessageContaining("--clean");
    checkOutKeepingIgnored(true);
    checkOutKeepingIgnored(false);

    assertThat(readFiles()).containsEntry(trackedPath, "file:tracked").containsKey("build/kept");
  }

  @Test
  void newRuleKeepsAnAddedFileAndNamesAnyOther() throws IOException {
    checkOut(Map.of(".gitignore", "file:*.o", "app/main", "file:"), "app");
    writeFile("app/added.csv", "added");
    writeFile("app/other.csv", "other");
    writeFile("app/notes", "notes");
    runCommand(workspace -> {
      workspace.getMarks().addPaths(toPaths("app/added.csv"), false);
      return true;
    });
    repository.replaceFiles(Map.of(".gitignore", "file:*.csv", "app/main", "file:"));

    List<RepositoryPath> ignoredPaths =
        runCommand(workspace -> {
          workspace.update(UpdateRequest.of(Revision.main(), false));
          return workspace.getMarks().getNewlyIgnoredPaths();
        });

    assertThat(ignoredPaths).isEqualTo(toPaths("app/other.csv"));
    assertThat(listChanges()).containsExactly("A app/added.csv", "A app/notes");
  }

  @Test
  void usersLaterRuleAppliesToAnAddedFileAfterAnUnrelatedRule() throws IOException {
    checkOut(Map.of(".gitignore", "file:*.o", "app/main", "file:"));
    writeFile("app/.env", "secret");
    runCommand(workspace -> {
      workspace.getMarks().addPaths(toPaths("app"), false);
      return true;
    });
    repository.replaceFiles(Map.of(".gitignore", "file:*.csv", "app/main", "file:"));
    update(false);

    writeFile("app/.gitignore", ".env");

    assertThat(listChanges()).containsExactly("A app/.gitignore");
  }
}
