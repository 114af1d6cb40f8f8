package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A land deletes only what the user deleted, and takes no ignored file that was not added. */
class MissingFilesTest extends WorkspaceFixture {
  private static final Map<String, String> TOOLS =
      Map.of(
          ".gitignore", "file:build/", "app/main", "file:main", "app/tools/run", "file:" + LINES);
  private static final Map<String, String> SERVICE =
      Map.of(
          ".gitignore",
          "file:/new/config",
          "old/README",
          "file:old service",
          "old/LICENSE",
          "file:license",
          "old/empty",
          "file:",
          "old/config",
          "file:{}");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrelatedDirectoryKeepsItsPrivateFile(boolean hasEqualFile) throws IOException {
    checkOut(SERVICE);
    waitForClockTick();
    deleteFile("old");
    writeFile("new/README", "written from scratch");
    writeFile("new/LICENSE", hasEqualFile ? "license" : "other");
    writeFile("new/empty", "");
    writeFile("new/config", "private");

    assertThat(listChanges()).doesNotContain("A new/config");
    assertThat(listUnresolved()).isEqualTo(hasEqualFile ? List.of("old/config") : List.of());
    discardPaths("");
    assertThat(getRoot().resolve("new/config")).hasContent("private");
  }

  @Test
  void existingDirectoryThatGetsEveryOtherFileKeepsItsPrivateFile() throws IOException {
    Map<String, String> files = new HashMap<>(SERVICE);
    files.put("new/main", "file:tracked");
    checkOut(files);
    writeFile("new/config", "private");
    moveFile("old/README", "new/README");
    moveFile("old/LICENSE", "new/LICENSE");
    deleteFile("old");

    assertThat(listChanges()).doesNotContain("A new/config");
    assertThat(listUnresolved()).containsExactly("old/config");
  }

  @Test
  void uncertainMoveStopsALandUntilTheFileIsAdded() throws IOException {
    checkOut(SERVICE);
    moveFile("old/README", "new/README");
    moveFile("old/config", "new/config");
    writeFile("new/config", "edited");

    assertThatThrownBy(() -> land(createCommit("m")))
        .hasMessageContainingAll("old/config", "new/config", "add --force");
    forcePath("new/config");
    land(createCommit("m"));

    assertThat(readMainFiles()).containsEntry("new/config", "file:edited");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "edited"})
  void fileThatMovesWithItsDirectoryToAnIgnoredPathIsUnresolvedAndKept(String content)
      throws IOException {
    checkOut(SERVICE);
    moveFile("old", "new");
    writeFile("new/config", content);
    assertThat(listUnresolved()).containsExactly("old/config");

    discardPaths("");

    assertThat(readFiles()).containsEntry("new/config", "file:" + content);
  }

  @Test
  void privateFileDoesNotReplaceARenamedOne() throws IOException {
    checkOut(SERVICE);
    moveFile("old", "new");
    moveFile("new/config", "new/config.example");
    writeFile("new/config", "private");

    assertThat(listChanges()).doesNotContain("A new/config");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z/deps.lock", "build/deep/deps.lock"})
  void ignoredFileIsFoundAmongManyOfItsName(String newPath) throws IOException {
    checkOut(Map.of(".gitignore", "file:*.lock\nbuild/", "old/deps.lock", "file:pinned"));
    waitForClockTick();
    for (int index = 0; index < 200; index++) {
      writeFile("package" + index + "/deps.lock", "%06d".formatted(index));
    }
    Files.setLastModifiedTime(getRoot().resolve("old/deps.lock"), FileTime.fromMillis(0));
    moveFile("old/deps.lock", newPath);

    assertThatThrownBy(() -> land(createCommit("m")))
        .hasMessageContainingAll("old/deps.lock", newPath);
  }

  @Test
  void equalFileWhoseTimesShowNoRenameIsUncertain() throws IOException {
    checkOut(Map.of(".gitignore", "file:*.lock", "a/deps.lock", "file:pinned", "b/x", "file:1"));
    moveFile("a/deps.lock", "b/deps.lock");
    Files.setLastModifiedTime(
        getRoot().resolve("b/deps.lock"), FileTime.from(Instant.now().plusSeconds(60)));

    assertThat(listUnresolved()).containsExactly("a/deps.lock");
  }

  @Test
  void tieOfEqualFilesIsUncertain() throws IOException {
    checkOut(Map.of(".gitignore", "file:*.lock", "a/deps.lock", "file:pinned"));
    moveFile("a/deps.lock", "b/deps.lock");
    writeFile("c/deps.lock", "pinned");

    assertThat(listChanges()).containsExactly("D a/deps.lock");
    assertThat(listUnresolved()).containsExactly("a/deps.lock");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app/tools/run", "app/tools", "app"})
  void specialFileStopsALandEvenIfConfirmed(String maskedPath) throws Exception {
    checkOut(TOOLS);
    maskWithPipe(maskedPath);
    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining("app/tools/run");
    writeFile("other", "edited");
    forcePath(maskedPath);

    assertThatThrownBy(() -> land(createResolution())).hasMessageContaining("app/tools/run");
    land(createCommitOf("m", "other"));

    assertThat(readMainFiles()).containsAllEntriesOf(TOOLS).containsKey("other");
  }

  @Test
  void maskedIgnoreFileStopsALandBelowIt() throws Exception {
    checkOut(TOOLS);
    maskWithPipe(".gitignore");
    writeFile("app/build/key", "private");

    assertThatThrownBy(() -> land(createCommitOf("m", "app"))).hasMessageContaining(".gitignore");
  }

  @ParameterizedTest
  @CsvSource({
    "app/tools, app/build, app/build/run",
    "app/tools, payments, payments/run",
    "app/tools/run, app/build/deep/other, app/build/deep/other",
    "app/tools/run, app/clone/run, app/clone/run"
  })
  void moveToAPathThatIsLeftOutStopsUntilConfirmed(String from, String to, String newPath)
      throws IOException {
    checkOut(TOOLS, "app");
    writeFile("app/clone/.git/HEAD", "nested");
    moveFile(from, to);
    // An edit within the time that creating a file may take would look like its creation.
    Instant editTime = Instant.now().plusMillis(60);
    do {
      writeFile(newPath, LINES + "edited\n");
    } while (Files.getLastModifiedTime(getRoot().resolve(newPath)).toInstant().isBefore(editTime));
    repository.landFiles(FileEdit.writeText("unrelated", "1"));
    update(false);

    // No command has named the move, so the first confirmation does not cover it.
    assertThatThrownBy(() -> land(createResolution()))
        .hasMessageContainingAll("app/tools/run", newPath);
    assertThatThrownBy(() -> land(createCommit("m"))).hasMessageContaining(newPath);
    land(createResolution());

    assertThat(readMainFiles()).doesNotContainKeys("app/tools/run", newPath);
  }

  @Test
  void directoryThatIsReplacedByAnIgnoredCopyStopsALand() throws IOException {
    checkOut(TOOLS);
    waitForClockTick();
    writeFile("app/build/run", LINES);
    deleteFile("app/tools");

    assertThat(listUnresolved()).containsExactly("app/tools/run");
  }

  @Test
  void possibleMoveOutlastsAnUpdateThatCreatesItsDirectoryAgain() throws IOException {
    checkOut(TOOLS);
    waitForClockTick();
    writeFile("app/build/run", LINES);
    deleteFile("app/tools");
    waitForClockTick(getRoot().resolve("app/build/run"));
    repository.landFiles(FileEdit.writeText("app/tools/new", "1"));

    update(true);

    assertThat(listUnresolved()).contains("app/tools/run");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hardLinkIsABuildsOnlyBesideAnotherWhoseOriginalRemains(boolean linksSibling)
      throws IOException {
    checkOut(Map.of(".gitignore", "file:build/", "a", "file:1", "b", "file:2"));
    waitForClockTick();
    Files.createDirectory(getRoot().resolve("build"));
    for (String name : linksSibling ? List.of("a", "b") : List.of("a")) {
      Files.createLink(getRoot().resolve("build/" + name), getRoot().resolve(name));
    }
    deleteFile("a");

    assertThat(listUnresolved()).isEqualTo(linksSibling ? List.of() : List.of("a"));
  }

  @Test
  void ignoredLinkThatReplacesADirectoryStopsALand() throws IOException {
    checkOut(Map.of(".gitignore", "file:vendor", "vendor/a", "file:1"));
    Files.move(getRoot().resolve("vendor"), parent.resolve("vendor"));
    Files.createSymbolicLink(getRoot().resolve("vendor"), parent.resolve("vendor"));

    assertThat(listUnresolved()).containsExactly("vendor/a");
  }

  @ParameterizedTest
  @CsvSource({"app/tools/run, false", "app/tools, false", "app/tools/run, true", "app/tools, true"})
  void deletionBesideABuildsCopyLands(String deletedPath, boolean isBuildOlderThanBase)
      throws IOException {
    checkOut(TOOLS);
    waitForClockTick();
    writeFile("app/build/lib/tools/run", LINES);
    writeFile("app/build/run.o", LINES + "compiled\n");
    writeFile("app/build/modules/run", "unrelated");
    if (isBuildOlderThanBase) {
      waitForClockTick(getRoot().resolve("app/build/modules/run"));
      writeFile("other", "1");
      land(createCommit("first"));
    }
    waitForLaterTime();
    deleteFile(deletedPath);

    land(createCommit("m"));

    assertThat(readMainFiles()).doesNotContainKey("app/tools/run");
  }
}
