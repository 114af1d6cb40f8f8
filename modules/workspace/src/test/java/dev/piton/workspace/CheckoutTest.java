package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.listNames;
import static dev.piton.workspace.TestFiles.readFiles;
import static dev.piton.workspace.TestFiles.selectFiles;
import static dev.piton.workspace.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.checkout.Download;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckoutTest {
  private static final Map<String, String> FILES =
      Map.of(
          "a/x",
          "file:1",
          "a/deep/tool",
          "executable:2",
          "a2/x",
          "file:3",
          "b/empty",
          "file:",
          "b/to-file",
          "symlink:../a/x",
          "b/to-directory",
          "symlink:../a",
          "b/dangling",
          "symlink:/absent",
          "b/module",
          "submodule:");

  private final TestRepository repository = new TestRepository();
  @TempDir Path parent;
  private Path target;

  @BeforeEach
  void landFiles() {
    target = parent.resolve("job");
    repository.replaceFiles(FILES);
  }

  private CheckoutRequest createRequest(boolean isInPlace, boolean isClean, String... paths) {
    return new CheckoutRequest(
        target,
        Stream.of(paths).map(RepositoryPath::of).toList(),
        Revision.main(),
        isClean,
        isInPlace ? target : parent);
  }

  private Base checkOut(boolean isInPlace, String... paths) {
    return Checkout.checkOut(repository, createRequest(isInPlace, false, paths));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successiveSelectionsEachEqualAFreshCheckout(boolean isInPlace) throws IOException {
    Files.createDirectory(target);
    Object inode = Files.getAttribute(target, "unix:ino");
    assertThat(checkOut(isInPlace, "a").changeset()).isEqualTo(repository.readMain().changeset());
    assertThat(readFiles(target)).isEqualTo(selectFiles(FILES, "a"));
    assertThat(inode.equals(Files.getAttribute(target, "unix:ino"))).isEqualTo(isInPlace);
    checkOut(isInPlace);
    assertThat(readFiles(target)).isEqualTo(FILES);
    checkOut(isInPlace, "b", "a/x", "b/empty");
    assertThat(readFiles(target)).isEqualTo(selectFiles(FILES, "b", "a/x"));
    assertThat(listNames(parent)).containsExactly("job");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void randomHistoryChecksOutExactlyDespiteStaleRecentTips(boolean isInPlace) throws IOException {
    Random random = new Random(1);
    for (int step = 0; step < 100; step++) {
      Tip stale = repository.readMain();
      Map<String, String> files = TestFiles.generateFiles(random, 60);
      repository.replaceFiles(files);
      repository.forceSpeculationAt(stale);
      checkOut(isInPlace);
      assertThat(readFiles(target)).as("step %d", step).isEqualTo(files);
    }
  }

  @Test
  void writesExactNamesAndLargeFiles() throws IOException {
    Map<String, String> files =
        Map.of(
            "é/\uD83D\uDE00",
            "file:1",
            "e\u0301",
            "file:2",
            " \"q\\\n",
            "file:3",
            "n".repeat(255),
            "file:4",
            "one",
            "file:" + "x".repeat(1 << 20),
            "two",
            "executable:" + "abc".repeat(1 << 20) + "!");
    Tip stale = repository.readMain();
    repository.replaceFiles(files);
    checkOut(false);
    assertThat(readFiles(target).equals(files)).isTrue();
    repository.forceSpeculationAt(stale);
    checkOut(false);
    assertThat(readFiles(target).equals(files)).isTrue();
  }

  @Test
  void checksOutAndReplacesAPathOfTheGreatestDepth() {
    repository.replaceFiles(Map.of("d/".repeat(2047) + "f", "file:1"));
    checkOut(false);
    checkOut(true);
    repository.replaceFiles(FILES);
    checkOut(false);
    assertThat(target.resolve("d")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverWritesThroughASymlink(boolean isInPlace, @TempDir Path outside) throws IOException {
    writeFile(outside, "file", "outside");
    Map<String, String> links =
        Map.of("d", "symlink:" + outside, "f", "symlink:" + outside.resolve("file"));
    Map<String, String> files = Map.of("d/file", "file:inside", "f", "file:inside");
    for (Map<String, String> expected : List.of(links, files, links)) {
      Tip stale = repository.readMain();
      repository.replaceFiles(expected);
      repository.forceSpeculationAt(stale);
      checkOut(isInPlace);
      assertThat(readFiles(target)).isEqualTo(expected);
      assertThat(readFiles(outside)).isEqualTo(Map.of("file", "file:outside"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/x", "a/untracked", "outside", "b/module/file", "a/.git/HEAD"})
  void discardsLocalDataOnlyWhenClean(String path) throws IOException {
    for (boolean isInPlace : List.of(false, true)) {
      checkOut(isInPlace, "a", "b");
      writeFile(target, path, "L");
      assertThatThrownBy(() -> checkOut(isInPlace, "a")).hasMessageContaining("--clean");
      assertThat(target.resolve(path)).hasContent("L");
      Checkout.checkOut(repository, createRequest(isInPlace, true, "a"));
      assertThat(readFiles(target)).isEqualTo(selectFiles(FILES, "a"));
    }
  }

  @Test
  void rejectsAnEditMadeDuringTheDownload() {
    checkOut(false);
    repository.landFiles(FileEdit.writeText("a/x", "new"));
    Download.Progress editor =
        (_, _, _) -> {
          try {
            writeFile(target, "a/x", "L");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    assertThatThrownBy(() ->
            Checkout.checkOut(
                repository, createRequest(false, false), editor, SystemCalls.getNative()))
        .hasMessageContaining("a/x");
    assertThat(target.resolve("a/x")).hasContent("L");
  }

  @Test
  void cleanRejectsADirectoryThatIsNoWorkspace() throws IOException {
    writeFile(target, ".piton/unrelated", "data");
    writeFile(target, "document", "data");
    assertThatThrownBy(() -> Checkout.checkOut(repository, createRequest(false, true)))
        .hasMessageContaining("neither empty nor a workspace");
    assertThat(target.resolve("document")).exists();
  }

  @Test
  void keepsThePermissionsOfAnExistingDirectory() throws IOException {
    Files.createDirectory(
        target, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    checkOut(false);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rwx------");
  }

  @Test
  void worksInPlaceWhereTheFileSystemCannotExchange() throws IOException {
    SystemCalls withoutRenameFlags =
        (call, first, second, third, fourth, fifth) ->
            call == SystemCalls.Call.RENAMEAT2 && fifth != 0
                ? -Errno.EINVAL
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    for (String path : List.of("a", "b")) {
      Checkout.checkOut(
          repository, createRequest(false, false, path), (_, _, _) -> {}, withoutRenameFlags);
      assertThat(readFiles(target)).isEqualTo(selectFiles(FILES, path));
    }
    assertThat(listNames(parent)).containsExactly("job");
  }

  @Test
  void fileWrittenAfterAnInterruptedCleanIsKept() throws IOException {
    Checkout.checkOut(repository, createRequest(false, false, "a"));
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      wasReached =
          failpoint.runCommand(() ->
              Checkout.checkOut(
                  repository, createRequest(true, true, "a"), (_, _, _) -> {}, failpoint));
      writeFile(target, "later", "edit");
      assertThatThrownBy(() -> checkOut(true, "a")).hasMessageContaining("--clean");
      try (Stream<Path> paths = Files.walk(target)) {
        assertThat(paths).as("call %d", callIndex).anyMatch(path -> path.endsWith("later"));
      }
      Checkout.checkOut(repository, createRequest(true, true, "a"));
      assertThat(readFiles(target)).isEqualTo(selectFiles(FILES, "a"));
    }
  }

  @Test
  void absentPathChangesNothing() throws IOException {
    target = parent.resolve("new/job");
    assertThatThrownBy(() -> checkOut(false, "a", "a/absent")).hasMessageContaining("a/absent");
    target = parent.resolve("job");
    assertThatThrownBy(() -> checkOut(false, "a/x/below")).hasMessageContaining("a/x/below");
    assertThat(listNames(parent)).isEmpty();
    Files.createDirectory(target);
    assertThatThrownBy(() -> checkOut(true, "absent")).isInstanceOf(PitonException.class);
    assertThat(listNames(target)).isEmpty();
  }

  @Test
  void concurrentCheckoutsShareAParentAndATarget() throws Exception {
    List<Callable<Base>> jobs =
        IntStream.range(0, 200)
            .<Callable<Base>>mapToObj(index ->
                () ->
                    Checkout.checkOut(
                        repository,
                        new CheckoutRequest(
                            parent.resolve("job" + index / 4),
                            List.of(),
                            Revision.main(),
                            false,
                            parent)))
            .toList();
    try (ExecutorService pool = Executors.newFixedThreadPool(16)) {
      for (Future<Base> result : pool.invokeAll(jobs)) {
        result.get();
      }
    }
    assertThat(listNames(parent)).hasSize(50);
    for (String name : listNames(parent)) {
      assertThat(readFiles(parent.resolve(name))).isEqualTo(FILES);
    }
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallLeavesTheOldCheckoutOrTheNewOne(Failpoint.Fault fault) throws IOException {
    runFaults(fault, false, true);
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallInPlaceNeverMixesChangesets(Failpoint.Fault fault) throws IOException {
    runFaults(fault, true, false);
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallFromInsideLeavesOneChangesetAtThePath(Failpoint.Fault fault)
      throws IOException {
    runFaults(fault, true, true);
  }

  private void runFaults(Failpoint.Fault fault, boolean isInPlace, boolean canExchange)
      throws IOException {
    List<Map<String, String>> versions =
        List.of(
            Map.of("a/x", "file:0", "a/y/z", "file:0", "b", "symlink:0", "c/gone", "file:0"),
            Map.of("a/x", "file:1", "a/y", "file:1", "b/z", "file:1", "new", "file:1"));
    repository.replaceFiles(versions.getFirst());
    checkOut(isInPlace);
    boolean wasIncomplete = false;
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      Map<String, String> oldFiles = versions.get(callIndex % 2);
      Map<String, String> newFiles = versions.get(1 - callIndex % 2);
      repository.replaceFiles(newFiles);
      Object inode = Files.getAttribute(target, "unix:ino");
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached =
          failpoint.runCommand(() ->
              Checkout.checkOut(
                  repository,
                  createRequest(isInPlace, false),
                  (_, _, _) -> {},
                  canExchange ? failpoint : rejectLinks(failpoint)));
      Map<String, String> actual = readFiles(target);
      if (!canExchange && !Files.exists(target.resolve(".piton/state"))) {
        assertUnmixed(target, versions, callIndex);
        wasIncomplete = true;
      } else {
        assertThat(actual).as("call %d", callIndex).isIn(oldFiles, newFiles);
      }
      if (isInPlace) {
        Path workingDirectory = findDirectory(inode);
        assertUnmixed(workingDirectory, versions, callIndex);
        if (!wasReached || fault == Failpoint.Fault.INTERRUPT) {
          assertThat(workingDirectory).as("call %d", callIndex).isEqualTo(target);
        }
      }
      checkOut(isInPlace);
      assertThat(readFiles(target)).as("call %d", callIndex).isEqualTo(newFiles);
      assertThat(listNames(parent)).containsExactly("job");
    }
    assertThat(wasIncomplete).isEqualTo(!canExchange && fault != Failpoint.Fault.INTERRUPT);
  }

  /** Only a root without a state may lack files. */
  private static void assertUnmixed(Path root, List<Map<String, String>> versions, int callIndex)
      throws IOException {
    Map<String, String> actual = readFiles(root);
    if (Files.exists(root.resolve(".piton/state"))) {
      assertThat(versions).as("call %d", callIndex).contains(actual);
    } else {
      actual.values().removeIf(TestFiles.EMPTY_DIRECTORY::equals);
      assertThat(versions)
          .as("call %d", callIndex)
          .anyMatch(files -> files.entrySet().containsAll(actual.entrySet()));
    }
  }

  private Path findDirectory(Object inode) throws IOException {
    try (Stream<Path> paths = Files.walk(parent, 2)) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path) && Files.getAttribute(path, "unix:ino").equals(inode)) {
          return path;
        }
      }
    }
    throw new AssertionError("no directory has inode=" + inode);
  }

  private static SystemCalls rejectLinks(SystemCalls calls) {
    return (call, first, second, third, fourth, fifth) ->
        call == SystemCalls.Call.LINKAT
            ? -Errno.EPERM
            : calls.invoke(call, first, second, third, fourth, fifth);
  }
}
