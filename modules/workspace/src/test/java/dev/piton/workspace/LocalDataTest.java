package dev.piton.workspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.api.Revision;
import dev.piton.merge.DraftRewriter;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.files.SystemCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command neither destroys nor commits a file that {@code status} has not shown. */
class LocalDataTest extends WorkspaceFixture {
  private void checkOutMain(boolean isClean, boolean isInPlace, SystemCalls calls) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(
            getRoot(), List.of(), Revision.main(), isClean, false, isInPlace, parent),
        (_, _, _) -> {},
        calls);
  }

  @ParameterizedTest
  @CsvSource({
    "vendor/module,.git/objects/pack",
    "vendor/module,.hg/requires",
    "vendor,.git/objects/pack"
  })
  void keepIgnoredKeepsARepositoryAtATrackedPath(String directory, String marker)
      throws IOException {
    checkOut(Map.of("vendor/module", "submodule:", "vendor/README", "file:"));
    writeFile(directory + "/" + marker, "");
    writeFile(directory + "/src/library.c", "the only copy");

    checkOutKeepingIgnored(false);
    checkOutKeepingIgnored(true);

    assertThat(getRoot().resolve(directory + "/src/library.c")).hasContent("the only copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*\n!.gitignore\n", "!*\n"})
  void keepIgnoredRemovesAnIgnoreFileThatIncludesItself(String rules) throws IOException {
    checkOut(Map.of(".gitignore", "file:.*"));
    writeFile("out/.gitignore", rules);

    checkOutKeepingIgnored(true);

    assertThat(listChanges()).isEmpty();
  }

  @Test
  void filesOfARemovedSubmoduleAreNoChanges() throws IOException {
    checkOut(Map.of("vendor/module", "submodule:", "README", "file:"));
    writeFile("vendor/module/src/library.c", "unpacked");
    repository.replaceFiles(Map.of("README", "file:"));

    update(false);

    assertThat(listChanges()).isEmpty();
    assertThat(getRoot().resolve("vendor/module/src/library.c")).hasContent("unpacked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repositoryThatGetsATrackedFileHasNoChanges(boolean isCheckout) throws IOException {
    checkOut(Map.of("README", "file:"));
    writeFile("tool/.hg/requires", "");
    writeFile("tool/main.c", "the only copy");
    repository.replaceFiles(Map.of("README", "file:", "tool/BUILD", "file:"));

    if (isCheckout) {
      checkOutKeepingIgnored(true);
    } else {
      update(false);
    }

    assertThat(listChanges()).isEmpty();
    assertThat(getRoot().resolve("tool/main.c")).hasContent("the only copy");
  }

  @Test
  void checkoutKeepsTrackedFilesWithTemporaryNames() throws IOException {
    Map<String, String> files =
        new TreeMap<>(Map.of("app/.piton-staging-probe", "file:", "app/a", "file:old"));
    checkOut(Map.copyOf(files));
    files.put("app/a", "file:new");
    repository.replaceFiles(files);

    checkOutMain(false, true, SystemCalls.getNative());

    assertThat(readFiles()).isEqualTo(files);
  }

  @Test
  void cleanCheckoutDiscardsAnEditWithAHardLink() throws IOException {
    checkOut(Map.of("app/a", "file:old"));
    writeFile("app/a", "edited");
    Files.createLink(getRoot().resolve("link"), getRoot().resolve("app/a"));
    waitForClockTick(getRoot().resolve("link"));

    checkOutMain(true, true, SystemCalls.getNative());

    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkoutRefusesToDestroyAnEditThatChangedNoTime(boolean isInPlace) throws IOException {
    checkOut(Map.of("app/a", "file:old", "app/b", "file:old"));
    Path file = getRoot().resolve("app/a");
    writeThroughMapping(
        file,
        () -> {
          waitUntilOlder(file);
          checkOutMain(false, true, SystemCalls.getNative());
        });

    repository.replaceFiles(Map.of("app/a", "file:new", "app/b", "file:new"));

    assertThatThrownBy(() -> checkOutMain(false, isInPlace, SystemCalls.getNative()))
        .hasMessageContaining("app/a");

    assertThat(file).hasContent("Xld");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app/a", "app/added", "app/b/below"})
  void copyOfAKilledCheckoutHasNoChanges(String path) throws Exception {
    Map<String, String> oldFiles =
        Map.of("README", "file:", "app/a", "file:old", "app/b", "file:old", "app/c", "file:old");
    Map<String, String> newFiles =
        new TreeMap<>(Map.of("README", "file:", "app/a", "file:old", "app/c", "file:old"));
    newFiles.put(path, "file:new");
    boolean wasReached = true;
    for (int renameIndex = 0; wasReached; renameIndex++) {
      checkOut(oldFiles);
      repository.replaceFiles(newFiles);
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, 0);
      AtomicInteger remainingCount = new AtomicInteger(renameIndex);
      SystemCalls calls =
          (call, first, second, third, fourth, fifth) ->
              (remainingCount.addAndGet(call == SystemCalls.Call.RENAMEAT2 ? -1 : 0) < 0
                      ? failpoint
                      : SystemCalls.getNative())
                  .invoke(call, first, second, third, fourth, fifth);
      wasReached = failpoint.runCommand(() -> checkOutMain(false, false, calls));

      runShell("cd ..; cp -a workspace copy; rm -r workspace; mv copy workspace");

      assertThat(listChanges()).as("rename=%d", renameIndex).isEmpty();
    }
  }

  @Test
  void checkoutRefusesAnUnfinishedRebase() throws IOException {
    checkOut(Map.of("a", "file:base\n"));
    writeFile("a", "local\n");
    runCommand(workspace -> Drafts.commitChanges(workspace, createCommit("local")));
    repository.replaceFiles(Map.of("a", "file:main\n"));
    runCommand(workspace ->
        new Rebases(workspace, new DraftRewriter(repository), InMemoryRepository.ADMIN)
            .rebaseStack(Revision.main(), true));
    assertThatThrownBy(() -> checkOutMain(false, false, SystemCalls.getNative()))
        .hasMessageContaining("unfinished rebase");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mv server backend",
        "mv server/tls server/ssl",
        "mkdir build; mv server/tls build/tls",
        "cp -r server backend; rm -r server",
        "mkdir -p server/tls/.git/objects; echo text >server/tls/tls.c; mv server/tls clone"
      })
  void movedSubmoduleStopsALand(String script) throws Exception {
    checkOut(
        Map.of(
            ".gitignore",
            "file:build",
            "server/tls",
            "submodule:",
            "server/main.c",
            "file:" + LINES));
    waitForClockTick();
    runShell(script);

    assertThatThrownBy(() -> land(createCommit("move"))).hasMessageContaining("may have moved");
  }

  @Test
  void deletedSubmoduleLands() throws Exception {
    checkOut(
        Map.of(
            ".gitignore",
            "file:build",
            "server/tls",
            "submodule:",
            "server/main.c",
            "file:" + LINES));
    waitForClockTick();
    runShell("mkdir -p build/tls empty; rmdir server/tls");

    land(createCommit("delete"));

    assertThat(readMainFiles()).containsOnlyKeys(".gitignore", "server/main.c");
  }

  @Test
  void editBelowANewSubmoduleStaysUnresolved() throws IOException {
    checkOut(Map.of("app/tls/tls.c", "file:old", "app/main.c", "file:old"));
    writeFile("app/tls/tls.c", "edited");
    repository.replaceFiles(Map.of("app/tls", "submodule:", "app/main.c", "file:old"));
    update(true);

    assertThat(listUnresolved()).contains("app/tls/tls.c");
    assertThatThrownBy(() -> land(createCommit("edit"))).hasMessageContaining("--resolved");
    land(createResolution());

    assertThat(readMainFiles())
        .isEqualTo(Map.of("app/tls/tls.c", "file:edited", "app/main.c", "file:old"));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void onlyAForcedFileWithinASubmoduleReplacesIt() throws IOException {
    checkOut(Map.of("app/tls", "submodule:", "app/main.c", "file:old"));
    writeFile("app/tls/tls.c", "new");
    writeFile("app/tls/other.c", "new");
    forcePath("app");
    assertThat(listChanges()).isEmpty();

    forcePath("app/tls/tls.c");
    land(createCommit("replace"));

    assertThat(readMainFiles()).containsOnlyKeys("app/tls/tls.c", "app/main.c");
    assertThat(listChanges()).isEmpty();
  }

  private static void writeThroughMapping(Path file, Runnable betweenWrites) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel =
            FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, 3, arena);
      // On a disk only the first write to a page sets the file's times, and on tmpfs none after a
      // read.
      mapping.set(ValueLayout.JAVA_BYTE, 0, mapping.get(ValueLayout.JAVA_BYTE, 0));
      betweenWrites.run();
      mapping.set(ValueLayout.JAVA_BYTE, 0, (byte) 'X');
    }
  }

  private void waitUntilOlder(Path file) {
    try {
      waitForClockTick(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void statusFindsALaterWriteToAMappedPage() throws IOException {
    assumeTrue(List.of("ext4", "xfs", "btrfs").contains(Files.getFileStore(parent).type()));
    checkOut(Map.of("app/a", "file:old"));
    Path file = getRoot().resolve("app/a");

    writeThroughMapping(
        file,
        () -> {
          waitUntilOlder(file);
          assertThat(listChanges()).isEmpty();
        });

    assertThat(listChanges()).containsExactly("M app/a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700})
  void statusAndCleanFindAMappedWriteOnTmpfs(int fillerCount) throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(memory) && Files.getFileStore(memory).type().equals("tmpfs"));
    Path diskDirectory = parent;
    parent = Files.createTempDirectory(memory, "piton");
    try {
      Map<String, String> files = new TreeMap<>(Map.of("app/a", "file:old"));
      IntStream.range(0, fillerCount).forEach(index -> files.put("filler/" + index, "file:"));
      checkOut(files);
      waitForClockTick();
      assertThat(listChanges()).isEmpty();

      writeThroughMapping(getRoot().resolve("app/a"), () -> {});

      assertThat(listChanges()).containsExactly("M app/a");
      checkOutMain(true, false, SystemCalls.getNative());
      assertThat(getRoot().resolve("app/a")).hasContent("old");
      assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
    } finally {
      TestFiles.deleteTree(parent);
      parent = diskDirectory;
    }
  }

  @Test
  void editDuringACheckoutThatKeepsSizeAndTimeIsAChange() throws IOException {
    Path file = getRoot().resolve("app/kept");
    boolean wasReached = true;
    for (int renameIndex = 0; wasReached; renameIndex++) {
      checkOut(Map.of("app/a", "file:old", "app/b", "file:old", "app/kept", "file:old"));
      waitForClockTick();
      repository.replaceFiles(
          Map.of("app/a", "file:new", "app/b", "file:new", "app/kept", "file:old"));
      AtomicInteger remainingCount = new AtomicInteger(renameIndex);
      checkOutMain(
          false,
          false,
          (call, first, second, third, fourth, fifth) -> {
            if (call == SystemCalls.Call.RENAMEAT2 && remainingCount.getAndDecrement() == 0) {
              editKeepingTime(file);
            }
            return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
          });
      wasReached = remainingCount.get() < 0;

      assertThat(listChanges()).as("rename=%d", renameIndex).hasSize(wasReached ? 1 : 0);
    }
  }

  private void editKeepingTime(Path file) {
    try {
      waitForClockTick(file);
      FileTime modifiedTime = Files.getLastModifiedTime(file);
      Files.setLastModifiedTime(Files.writeString(file, "Xld"), modifiedTime);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatMovesIntoASubmoduleStopsALand(boolean isClone) throws Exception {
    checkOut(Map.of("app/tls", "submodule:", "app/glue.c", "file:" + LINES));
    if (isClone) {
      writeFile("app/tls/.git/objects/pack", "");
    }
    moveFile("app/glue.c", "app/tls/glue.c");

    assertThat(runCommand(Workspace::getStatus).scan().nestedPaths()).hasSize(isClone ? 0 : 1);
    assertThatThrownBy(() -> land(createCommit("move"))).hasMessageContaining("may have moved");
  }

  @Test
  void cloneInAReplacedSubmoduleHasNoChangesAfterAnyKill() throws IOException {
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex += 3) {
      checkOut(Map.of("vendor", "submodule:", "README", "file:"));
      writeFile("vendor/.hg/hgrc", "");
      writeFile("vendor/private.key", "the only copy");
      repository.replaceFiles(Map.of("vendor/library.c", "file:", "README", "file:"));
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      CheckoutRequest request =
          new CheckoutRequest(
              getRoot(), List.of(), Revision.main(), callIndex % 2 == 0, true, parent);

      wasReached =
          failpoint.runCommand(
              () -> Checkout.checkOut(repository, request, (_, _, _) -> {}, failpoint));

      assertThat(listChanges()).as("call=%d", callIndex).isEmpty();
      assertThat(getRoot().resolve("vendor/private.key")).hasContent("the only copy");
    }
  }
}
