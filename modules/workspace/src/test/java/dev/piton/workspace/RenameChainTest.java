package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Updates past recorded renames in which one file takes the path of another. */
class RenameChainTest extends WorkspaceFixture {
  private static final String FIRST = "first\n" + LINES;
  private static final String SECOND = "second\n" + LINES;

  @Test
  void localEditsFollowSwappedFiles() throws IOException {
    editBothFiles();
    repository.landFiles(copyFile("a", "b", FIRST), copyFile("b", "a", SECOND));

    update(false);

    assertThat(readFiles())
        .containsEntry("a", "file:" + SECOND + "edit b\n")
        .containsEntry("b", "file:" + FIRST + "edit a\n");
  }

  @Test
  void blockedChainKeepsEveryLocalEdit() throws IOException {
    editBothFiles();
    writeFile("out", "ignored");
    repository.landFiles(
        FileEdit.deleteFile("a"), copyFile("a", "b", FIRST), copyFile("b", "out/c", SECOND));

    assertThat(update(true).conflictPaths()).map(Object::toString).contains("a", "b", "out/c");
    assertThat(readFiles())
        .containsEntry("a", "file:" + FIRST + "edit a\n")
        .containsEntry("b", "file:" + SECOND + "edit b\n");
  }

  @Test
  void editFollowsItsFileOntoOneOutsideTheCheckedOutPaths() throws IOException {
    checkOut(Map.of("in/a", "file:" + FIRST, "other/b", "file:" + SECOND), "in");
    writeFile("in/a", FIRST + "edit a\n");
    repository.landFiles(copyFile("in/a", "other/b", FIRST), copyFile("other/b", "in/a", SECOND));

    update(false);

    assertThat(readFiles())
        .isEqualTo(Map.of("in/a", "file:" + SECOND, "other/b", "file:" + FIRST + "edit a\n"));
  }

  private void editBothFiles() throws IOException {
    checkOut(Map.of("a", "file:" + FIRST, "b", "file:" + SECOND, ".gitignore", "file:out\n"));
    writeFile("a", FIRST + "edit a\n");
    writeFile("b", SECOND + "edit b\n");
  }

  private static FileEdit copyFile(String source, String path, String text) {
    return new FileEdit.Write(
        RepositoryPath.of(path),
        new FileEdit.Inline(text.getBytes(UTF_8)),
        null,
        RepositoryPath.of(source));
  }
}
