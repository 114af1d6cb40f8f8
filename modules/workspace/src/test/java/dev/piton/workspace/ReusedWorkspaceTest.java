package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.listNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkout into a directory that exists. */
class ReusedWorkspaceTest extends WorkspaceFixture {
  private static final Map<String, String> FILES =
      Map.of(
          ".gitignore", "file:*.o\nout/\n",
          "app/main", "file:0",
          "app/deep/a", "file:0",
          "app/deep/b", "file:0",
          "app/link", "symlink:main",
          "app/module", "submodule:",
          "lib/c", "file:0");

  /** Each is published differently: nothing, one path, a subtree, and the root. */
  static Stream<List<String>> listChangedPaths() {
    return Stream.of(
        List.of(),
        List.of("app/deep/a"),
        List.of("new/deep/file"),
        List.of("app/deep/a", "app/main"),
        List.of("app/deep/a", "lib/c"));
  }

  private static Map<String, String> editFiles(List<String> paths, int version) {
    Map<String, String> files = new TreeMap<>(FILES);
    if (version > 0) {
      paths.forEach(path -> files.put(path, "file:" + version));
    }
    return files;
  }

  private CheckoutRequest createRequest(Revision revision, boolean isClean, Path workingDirectory) {
    return new CheckoutRequest(getRoot(), List.of(), revision, isClean, workingDirectory);
  }

  private void checkOutMain(boolean isClean, SystemCalls calls) {
    Checkout.checkOut(
        repository, createRequest(Revision.main(), isClean, parent), (_, _, _) -> {}, calls);
  }

  private void checkOutMain(boolean isClean) {
    checkOutMain(isClean, SystemCalls.getNative());
  }

  private List<Object> readIdentity(String path) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(
            getRoot().resolve(path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    return List.of(attributes.fileKey(), attributes.lastModifiedTime());
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void unchangedFilesKeepTheirInodeAndTimeAndOthersAreNewer(List<String> changedPaths)
      throws IOException {
    checkOut(FILES);
    List<Object> kept = readIdentity("app/deep/b");
    List<Object> keptLink = readIdentity("app/link");
    repository.replaceFiles(editFiles(changedPaths, 1));
    FileTime outputTime = Files.getLastModifiedTime(Files.createFile(parent.resolve("output")));

    checkOutMain(false);

    assertThat(readFiles()).isEqualTo(editFiles(changedPaths, 1));
    assertThat(readIdentity("app/deep/b")).isEqualTo(kept);
    assertThat(readIdentity("app/link")).isEqualTo(keptLink);
    assertThat(Files.getAttribute(getRoot().resolve("app/deep/b"), "unix:nlink")).isEqualTo(1);
    for (String path : changedPaths) {
      assertThat(Files.getLastModifiedTime(getRoot().resolve(path))).isGreaterThan(outputTime);
    }
    assertThat(listChanges()).isEmpty();
    assertThat(listNames(getRoot().resolve(".piton"))).isSubsetOf("clock", "index", "state");
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void faultAtAnyCallLeavesTheOldFilesOrTheNewOnes(List<String> changedPaths) throws IOException {
    checkOut(FILES);
    for (Failpoint.Fault fault : Failpoint.Fault.values()) {
      boolean wasReached = true;
      for (int callIndex = 0; wasReached; callIndex++) {
        Map<String, String> oldFiles = readFiles();
        Map<String, String> newFiles = editFiles(changedPaths, oldFiles.equals(FILES) ? 1 : 0);
        repository.replaceFiles(newFiles);
        Failpoint failpoint = new Failpoint(fault, callIndex);
        wasReached = failpoint.runCommand(() -> checkOutMain(false, failpoint));

        assertThat(readFiles()).as("%s at call %d", fault, callIndex).isIn(oldFiles, newFiles);
        assertThat(listChanges()).as("%s at call %d", fault, callIndex).isEmpty();
        checkOutMain(false);
        assertThat(readFiles()).as("%s at call %d", fault, callIndex).isEqualTo(newFiles);
        assertThat(listNames(parent)).containsExactly("workspace");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void fileWrittenAtAnyMomentIsNeverLost(List<String> changedPaths) throws IOException {
    for (String path : List.of("app/deep/late", "app/deep/a", "app/deep/b")) {
      AtomicInteger remainingCallCount = new AtomicInteger(-1);
      for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
        checkOut(FILES);
        repository.replaceFiles(editFiles(changedPaths, 1));
        remainingCallCount.set(callIndex);
        try {
          checkOutMain(false, writeBeforeCall(remainingCallCount, path));
        } catch (WorkspaceException e) {
          assertThat(e).hasMessageContaining(path);
        }
        if (remainingCallCount.get() < 0) {
          assertThat(readAllContents()).as("%s at call %d", path, callIndex).contains("late edit");
        }
      }
    }
  }

  @Test
  void cleanDiscardsAnEditWhoseFileIsLinkedInAStaleArea() throws IOException {
    checkOut(FILES);
    Path area = parent.resolve(".piton-staging-" + Files.getAttribute(parent, "unix:uid"), "stale");
    Files.createLink(Files.createDirectories(area).resolve("a"), getRoot().resolve("app/deep/a"));
    for (String path : List.of("app/deep/a", "app/deep/b", "app/deep/kept.o")) {
      writeFile(path, "edited");
    }
    waitForClockTick(getRoot().resolve("app/deep/kept.o"));

    checkOutKeepingIgnored(true);

    assertThat(getRoot().resolve("app/deep/a")).hasContent("0");
    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  @Test
  void fileWrittenIntoAnEmptyDirectoryAtAnyMomentIsNeverLost() throws IOException {
    repository.replaceFiles(Map.of("a", "file:0"));
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      TestFiles.deleteTree(getRoot());
      Files.createDirectory(getRoot());
      remainingCallCount.set(callIndex);
      try {
        checkOutMain(false, writeBeforeCall(remainingCallCount, "late"));
      } catch (WorkspaceException e) {
        assertThat(e).hasMessageContaining("neither empty");
      }
      if (remainingCallCount.get() < 0) {
        assertThat(readAllContents()).as("call %d", callIndex).contains("late edit");
      }
    }
  }

  /** Replaces the file by a rename, as an editor does. */
  private SystemCalls writeBeforeCall(AtomicInteger remainingCallCount, String path) {
    return (call, first, second, third, fourth, fifth) -> {
      if (remainingCallCount.getAndDecrement() == 0) {
        try {
          Path temporary = Files.writeString(parent.resolve("temporary"), "late edit");
          Files.move(temporary, getRoot().resolve(path), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    };
  }

  @Test
  void ownDraftIsDiscardedOnlyWhenClean() throws IOException {
    checkOut(FILES);
    writeFile("app/main", "work");
    ChangesetId draft = runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("m")));

    Checkout.checkOut(repository, createRequest(new Revision.Id(draft), false, parent));
    assertThatThrownBy(() -> checkOutMain(false)).hasMessageContaining(draft.toString());
    assertThat(getRoot().resolve("app/main")).hasContent("work");
    checkOutMain(true);

    Checkout.checkOut(repository, createRequest(new Revision.Id(draft), false, parent));
    assertThat(getRoot().resolve("app/main")).hasContent("work");
    checkOutMain(false);
    assertThat(readFiles()).isEqualTo(FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app", "app/deep", "app/module", "lib", "untracked/deep"})
  void workingDirectorySurvives(String path) throws IOException {
    for (boolean isStateDamaged : List.of(false, true)) {
      checkOut(FILES);
      writeFile(path + "/output", "discarded");
      Path workingDirectory = getRoot().resolve(path);
      Object inode = Files.getAttribute(workingDirectory, "unix:ino");
      if (isStateDamaged) {
        writeFile(".piton/state", "damaged");
      }
      repository.replaceFiles(Map.of("app/main", "file:1", "app/deep/c", "file:1"));

      // An open directory keeps its inode number from being reused.
      try (DirectoryStream<Path> _ = Files.newDirectoryStream(workingDirectory)) {
        Checkout.checkOut(repository, createRequest(Revision.main(), true, workingDirectory));
        assertThat(Files.getAttribute(workingDirectory, "unix:ino")).isEqualTo(inode);
      }
      assertThat(workingDirectory.resolve("output")).doesNotExist();
      assertThat(getRoot().resolve("app/main")).hasContent("1");
    }
  }

  @Test
  void updateKeepsAWorkingDirectoryThatItEmpties() {
    checkOut(FILES);
    repository.landFiles(FileEdit.deleteFile("lib/c"));
    try (Workspace workspace =
        Workspace.open(getRoot().resolve("lib"), () -> repository, SystemCalls.getNative())) {
      workspace.update(UpdateRequest.of(Revision.main(), false));
    }
    assertThat(getRoot().resolve("lib")).isEmptyDirectory();
  }

  @Test
  void directoryKeepsItsGroupAndPassesItOn() throws IOException {
    assumeTrue(
        Files.getAttribute(parent, "unix:uid").equals(0), "needs the right to set any group");
    Files.setAttribute(Files.createDirectory(getRoot()), "unix:gid", 4242);
    Files.setAttribute(getRoot(), "unix:mode", 02770);
    for (int version = 0; version < 2; version++) {
      checkOut(editFiles(List.of("app/main", "lib/c"), version));
      assertThat(Files.getAttribute(getRoot(), "unix:gid")).isEqualTo(4242);
      assertThat(Files.getAttribute(getRoot(), "unix:mode")).isEqualTo(042770);
      assertThat(Files.getAttribute(getRoot().resolve("lib/c"), "unix:gid")).isEqualTo(4242);
    }
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void subdirectoryKeepsItsMode(List<String> changedPaths) throws IOException {
    checkOut(FILES);
    Files.setAttribute(getRoot().resolve("app/deep"), "unix:mode", 0710);
    repository.replaceFiles(editFiles(changedPaths, 1));
    checkOutMain(false);
    assertThat(Files.getAttribute(getRoot().resolve("app/deep"), "unix:mode")).isEqualTo(040710);
  }

  @Test
  void directoryKeepsItsExtendedAttributes() throws IOException {
    assumeTrue(Files.getFileStore(parent).supportsFileAttributeView("user"));
    Files.setAttribute(Files.createDirectory(getRoot()), "user:label", new byte[] {1});
    checkOut(FILES);
    assertThat(Files.getFileAttributeView(getRoot(), UserDefinedFileAttributeView.class).list())
        .containsExactly("label");
  }

  @ParameterizedTest
  @MethodSource("listChangedPaths")
  void resetKeepsOnlyIgnoredOutputs(List<String> changedPaths) throws IOException {
    checkOut(FILES);
    Map<String, String> expected = editFiles(changedPaths, 1);
    repository.replaceFiles(Map.copyOf(expected));
    for (String path : List.of("app/deep/a.o", "out/tool", "scratch/deep/b.o")) {
      writeFile(path, "output");
      expected.put(path, "file:output");
    }
    for (String path :
        List.of("app/deep/b", "scratch/deep/notes", "scratch/other/notes", "notes")) {
      writeFile(path, "discarded");
    }

    assertThatThrownBy(() -> checkOutKeepingIgnored(false))
        .hasMessageContaining("notes")
        .hasMessageNotContaining(".o\"");
    checkOutKeepingIgnored(true);
    assertThat(readFiles()).isEqualTo(expected);
    checkOutKeepingIgnored(false);
    assertThat(readFiles()).isEqualTo(expected);
  }

  @Test
  void cleanCheckoutAfterRandomDamageEqualsAFreshOne() throws IOException {
    Random random = new Random(7);
    for (int step = 0; step < 150; step++) {
      Map<String, String> files = TestFiles.generateFiles(random, 1 + random.nextInt(30));
      checkOut(files);
      assertThat(readFiles()).as("step %d", step).isEqualTo(files);
      assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
      for (String path : TestFiles.generateFiles(random, random.nextInt(4)).keySet()) {
        Path file = getRoot();
        for (String name : path.split("/", -1)) {
          if (!Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
            Files.deleteIfExists(file);
            Files.createDirectory(file);
          }
          file = file.resolve(name);
        }
        TestFiles.deleteTree(file);
        Files.writeString(file, Integer.toString(random.nextInt(3)));
      }
    }
  }
}
