package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ignored file is a local change only if it is certain to be a tracked file that moved. */
class IgnoredMovesTest extends WorkspaceFixture {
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
  void discardRemovesAMovedIgnoredFileOnlyIfItRestoresItsContent(String content)
      throws IOException {
    checkOut(SERVICE);
    moveFile("old", "new");
    writeFile("new/config", content);
    assertThat(listChanges()).contains("A new/config");

    discardPaths("");

    assertThat(readFiles().get("new/config"))
        .isEqualTo(content.equals("{}") ? null : "file:edited");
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
  void ignoredFileIsFollowedAmongManyOfItsName(String newPath) throws IOException {
    checkOut(Map.of(".gitignore", "file:*.lock\nbuild/", "old/deps.lock", "file:pinned"));
    for (int index = 0; index < 200; index++) {
      writeFile("package" + index + "/deps.lock", "%06d".formatted(index));
    }
    Files.setLastModifiedTime(getRoot().resolve("old/deps.lock"), FileTime.fromMillis(0));
    moveFile("old/deps.lock", newPath);

    assertThat(listChanges()).containsExactlyInAnyOrder("D old/deps.lock", "A " + newPath);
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
}
