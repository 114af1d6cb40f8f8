package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A written file gets the access that a file created by any program in its directory gets. */
class InheritedAccessTest extends WorkspaceFixture {
  private static final Map<String, String> FILES =
      Map.of(
          "app/main", "file:0",
          "app/deep/a", "file:0",
          "app/deep/b", "file:0",
          "app/deep/plain/c", "file:0",
          "app/module", "submodule:",
          "lib/d", "file:0");

  /** Each is published differently: one file, a new directory, a subtree, and the root. */
  static Stream<List<String>> listChangedPaths() {
    return Stream.of(
        List.of("app/deep/a"),
        List.of("app/deep/new/e"),
        List.of("app/deep/a", "app/deep/plain/c", "app/main"),
        List.of("app/deep/a", "lib/d", "top"));
  }

  private String runScript(String script, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("sh", "-ec", script, "sh"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(getRoot().toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private String readAccess(String path) throws Exception {
    return runScript("stat -c '%a %u %g' \"$1\"; getfacl -cn \"$1\"", path);
  }

  private void assertInherited(List<String> paths) throws Exception {
    for (String path : paths) {
      runScript("touch \"$1.expected\"", path);
      assertThat(readAccess(path)).as(path).isEqualTo(readAccess(path + ".expected"));
      Files.delete(getRoot().resolve(path + ".expected"));
    }
  }

  private void shareDirectory(String path) throws Exception {
    runScript("setfacl -m d:u:4242:rw \"$1\"; chmod g+s \"$1\"", path);
    if (Files.getAttribute(parent, "unix:uid").equals(0)) {
      runScript("chgrp 4242 \"$1\"", path);
    }
  }

  private Map<String, String> landEdits(List<String> paths) {
    Map<String, String> files = new TreeMap<>(FILES);
    paths.forEach(path -> files.put(path, "file:1"));
    repository.replaceFiles(files);
    return files;
  }

  private void checkOutMain(Path workingDirectory) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(getRoot(), List.of(), Revision.main(), false, workingDirectory));
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void checkedOutFilesInheritFromTheirDirectory(List<String> changedPaths) throws Exception {
    for (String sharedPath : List.of("app/deep", ".", ".piton")) {
      for (Path workingDirectory : List.of(parent, getRoot())) {
        TestFiles.deleteTree(getRoot());
        checkOut(FILES);
        shareDirectory(sharedPath);
        Map<String, String> files = landEdits(changedPaths);

        checkOutMain(workingDirectory);

        assertThat(readFiles()).isEqualTo(files);
        assertInherited(changedPaths);
        if (changedPaths.contains("app/deep/new/e")) {
          runScript("mkdir app/deep/expected");
          assertThat(readAccess("app/deep/new")).isEqualTo(readAccess("app/deep/expected"));
        }
      }
    }
  }

  @Test
  void updatedMergedAndRestoredFilesInheritFromTheirDirectory() throws Exception {
    checkOut(Map.of("a/updated", "file:0", "b/merged", "file:" + LINES, "c/restored", "file:0"));
    for (String path : List.of("a", "b", "c")) {
      shareDirectory(path);
    }
    writeFile("b/merged", "0\n" + LINES);
    writeFile("c/restored", "edited");
    repository.replaceFiles(
        Map.of("a/updated", "file:1", "b/merged", "file:" + LINES + "8\n", "c/restored", "file:0"));

    update(false);
    runCommand(workspace -> workspace.discardChanges(List.of(RepositoryPath.of("c")), false));

    assertThat(listChanges()).containsExactly("M b/merged");
    assertInherited(List.of("a/updated", "b/merged", "c/restored"));
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void subdirectoryKeepsItsAccessControlList(List<String> changedPaths) throws Exception {
    for (String path : List.of("app/deep/plain", "app/module")) {
      TestFiles.deleteTree(getRoot());
      checkOut(FILES);
      runScript("setfacl -m u:4242:rx \"$1\"", path);
      String expected = readAccess(path);
      landEdits(changedPaths);

      checkOutMain(parent);

      assertThat(readAccess(path)).as(path).isEqualTo(expected);
    }
  }
}
