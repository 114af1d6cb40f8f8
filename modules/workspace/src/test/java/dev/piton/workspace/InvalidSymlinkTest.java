package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Symlinks that an import or an earlier release stored, and that no file system can hold. */
class InvalidSymlinkTest extends WorkspaceFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5000, 3 << 20})
  void isARegularFileThatCountsAsUnchanged(int sizeBytes) throws IOException {
    String target = sizeBytes == 3 ? "a\0b" : "x".repeat(sizeBytes);
    checkOut(Map.of("d/other", "file:1"));
    importLink(target);
    Map<String, String> expected = Map.of("d/other", "file:1", "d/link", "file:" + target);

    update(false);
    assertThat(readFiles()).isEqualTo(expected);
    assertThat(listChanges()).isEmpty();
    checkOutMain();
    assertThat(readFiles()).isEqualTo(expected);

    importLink(target + "\0");
    checkOutMain();
    assertThat(getRoot().resolve("d/link")).hasBinaryContent((target + "\0").getBytes(UTF_8));
    writeFile("d/other", "2");
    land(createCommit("m"));
    assertThat(readMainFiles()).containsEntry("d/link", "symlink:" + target + "\0");

    importLink("other");
    update(false);
    assertThat(readFiles()).containsEntry("d/link", "symlink:other");
    assertThat(runCommand(Workspace::hasSavedFiles)).isFalse();
  }

  @Test
  void regularFileWithAValidTargetIsAModification() throws IOException {
    checkOut(Map.of("link", "symlink:other"));
    Files.delete(getRoot().resolve("link"));
    writeFile("link", "other");

    assertThat(listChanges()).containsExactly("M link");
    checkOut(Map.of("link", "symlink:other"));
    assertThat(readFiles()).containsEntry("link", "symlink:other");
  }

  private void checkOutMain() {
    Checkout.checkOut(
        repository, new CheckoutRequest(getRoot(), List.of(), Revision.main(), false, parent));
  }

  private void importLink(String target) {
    TreeValue link = repository.storeFile(FileMode.SYMLINK, target);
    repository.importFiles("m", List.of(new FileChange(RepositoryPath.of("d/link"), link, null)));
  }
}
