package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The publication of a checkout or an update beside writers, mounts and read-only directories. */
class PublicationTest extends WorkspaceFixture {
  private static final Map<String, String> OLD_FILES =
      Map.of("a", "file:old", "d/x", "file:old", "d/gone/x", "file:old", "d/same", "file:1");
  private static final Map<String, String> NEW_FILES =
      Map.of(
          "a", "file:new", "d/x", "executable:new", "d/new/link", "symlink:x", "d/same", "file:1");

  private void checkOutMain(SystemCalls calls, Path workingDirectory) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(getRoot(), List.of(), Revision.main(), true, workingDirectory),
        (_, _, _) -> {},
        calls);
  }

  private void updateWith(SystemCalls calls) {
    runCommand(calls, workspace -> workspace.update(UpdateRequest.of(Revision.main(), false)));
  }

  /** Returns the directories whose entries a call changes. */
  private static List<Path> listChangedDirectories(SystemCalls.Call call, long first, long third) {
    return switch (call) {
      case RENAMEAT2, LINKAT ->
          List.of(TestFiles.readDescriptorPath(first), TestFiles.readDescriptorPath(third));
      case UNLINKAT, MKDIRAT -> List.of(TestFiles.readDescriptorPath(first));
      default -> List.of();
    };
  }

  /** Behaves as if {@code d} were a mount point. */
  private SystemCalls simulateMount(SystemCalls calls, boolean isReadOnly) {
    return (call, first, second, third, fourth, fifth) -> {
      Set<Boolean> sides =
          listChangedDirectories(call, first, third).stream()
              .map(path -> path.startsWith(getRoot().resolve("d")))
              .collect(Collectors.toSet());
      if (sides.size() == 2) {
        return -Errno.EXDEV;
      }
      return isReadOnly && sides.contains(true)
          ? -Errno.EROFS
          : calls.invoke(call, first, second, third, fourth, fifth);
    };
  }

  /** Denies a change of a read-only directory, as the kernel does for every user but root. */
  private static SystemCalls enforceModes(SystemCalls calls) {
    return (call, first, second, third, fourth, fifth) -> {
      List<Path> paths = new ArrayList<>(listChangedDirectories(call, first, third));
      if (call == SystemCalls.Call.LINKAT) {
        paths.removeFirst();
      } else if (call == SystemCalls.Call.UNLINKAT
          && Files.notExists(
              paths.getFirst().resolve(readName(second)), LinkOption.NOFOLLOW_LINKS)) {
        paths.clear();
      } else if (call == SystemCalls.Call.RENAMEAT2 && !paths.getFirst().equals(paths.getLast())) {
        // A directory that moves has its ".." entry changed.
        paths.add(paths.getFirst().resolve(readName(second)));
      }
      return paths.stream().anyMatch(path -> Files.isDirectory(path) && isReadOnly(path))
          ? -Errno.EACCES
          : calls.invoke(call, first, second, third, fourth, fifth);
    };
  }

  @SuppressWarnings("restricted")
  private static String readName(long address) {
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  private static boolean isReadOnly(Path path) {
    try {
      return !Files.getPosixFilePermissions(path).contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashBelowAMountOrInAReadOnlyDirectoryIsRecovered(boolean isMount) throws IOException {
    UnaryOperator<SystemCalls> restrict =
        calls -> isMount ? simulateMount(calls, false) : enforceModes(calls);
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      checkOut(OLD_FILES);
      repository.replaceFiles(NEW_FILES);
      Files.setAttribute(getRoot().resolve("d"), "unix:mode", isMount ? 0755 : 0555);
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      wasReached = failpoint.runCommand(() -> updateWith(restrict.apply(failpoint)));

      updateWith(restrict.apply(SystemCalls.getNative()));

      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(NEW_FILES);
      assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
      assertThat(isReadOnly(getRoot().resolve("d"))).isEqualTo(!isMount);
      Files.setAttribute(getRoot().resolve("d"), "unix:mode", 0755);
    }
  }

  @ParameterizedTest
  @CsvSource({"cache, false", "cache, true", "d/new/link, false", "d/new/link, true"})
  void crashWhileUntrackedReadOnlyDirectoriesAreRemovedIsRecovered(String path, boolean isInside)
      throws IOException {
    SystemCalls calls = enforceModes(SystemCalls.getNative());
    checkOut(OLD_FILES);
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      writeFile(path + "/deep/module", "1");
      for (String directory : List.of(path + "/deep", path)) {
        Files.setAttribute(getRoot().resolve(directory), "unix:mode", 0555);
      }
      Map<String, String> oldFiles = readFiles();
      repository.replaceFiles(NEW_FILES);
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      wasReached =
          failpoint.runCommand(
              () -> checkOutMain(enforceModes(failpoint), isInside ? getRoot() : parent));

      runCommand(calls, Workspace::getState);

      assertThat(readFiles()).as("call %d", callIndex).isIn(oldFiles, NEW_FILES);
      repository.replaceFiles(OLD_FILES);
      checkOutMain(calls, parent);
    }
  }

  @ParameterizedTest
  @CsvSource({"d/x, false", "d/added, false", "d/x, true"})
  void changeBelowAReadOnlyMountFailsWithNothingChanged(String path, boolean isDeleted)
      throws IOException {
    checkOut(OLD_FILES);
    repository.landFiles(
        FileEdit.writeText("a", "new"),
        isDeleted ? new FileEdit.Delete(RepositoryPath.of(path)) : FileEdit.writeText(path, "new"));
    SystemCalls calls = simulateMount(SystemCalls.getNative(), true);

    assertThatThrownBy(() -> updateWith(calls)).hasMessageContaining("read-only");
    assertThatThrownBy(() -> checkOutMain(calls, parent)).hasMessageContaining("read-only");

    assertThat(readFiles()).isEqualTo(OLD_FILES);
    assertThat(runCommand(calls, Workspace::getStatus).scan().changes()).isEmpty();
  }

  /** The writer holds {@code d} open, as a process does its working directory. */
  @ParameterizedTest
  @ValueSource(strings = {"update", "mount", "exchange"})
  void writeBeforeAnyCallIsNeverLost(String kind) throws IOException {
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      checkOut(OLD_FILES);
      repository.replaceFiles(NEW_FILES);
      remainingCallCount.set(callIndex);
      AtomicBoolean isWritten = new AtomicBoolean();
      try (var directory = Files.newDirectoryStream(getRoot().resolve("d"))) {
        SystemCalls calls =
            (call, first, second, third, fourth, fifth) -> {
              if (remainingCallCount.getAndDecrement() == 0) {
                isWritten.set(tryWrite((SecureDirectoryStream<Path>) directory));
              }
              return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
            };
        switch (kind) {
          case "update" -> updateWith(calls);
          case "mount" -> updateWith(simulateMount(calls, false));
          default ->
              Checkout.checkOut(
                  repository,
                  new CheckoutRequest(getRoot(), List.of(), Revision.main(), false, parent),
                  (_, _, _) -> {},
                  calls);
        }
      } catch (PitonException | WorkspaceException e) {
        assertThat(e).hasMessageContaining("d/x");
      }
      if (isWritten.get()) {
        assertThat(readAllContents()).as("call %d", callIndex).contains("late edit");
      }
    }
  }

  /** The write immediately precedes the file's rename, and the crash follows it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAfterAWriteToAnOutgoingFileSavesIt(boolean isMount) throws IOException {
    UnaryOperator<SystemCalls> restrict = calls -> isMount ? simulateMount(calls, false) : calls;
    for (int callIndex = 0; callIndex < 10; callIndex++) {
      checkOut(OLD_FILES);
      repository.replaceFiles(NEW_FILES);
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      AtomicBoolean isWritten = new AtomicBoolean();
      try (var directory = Files.newDirectoryStream(getRoot().resolve("d"))) {
        SystemCalls calls =
            (call, first, second, third, fourth, fifth) -> {
              if (!isWritten.get()
                  && call == SystemCalls.Call.RENAMEAT2
                  && TestFiles.readDescriptorPath(first)
                      .resolve(readName(second))
                      .equals(getRoot().resolve("d/x"))) {
                isWritten.set(tryWrite((SecureDirectoryStream<Path>) directory));
              }
              return (isWritten.get() ? failpoint : SystemCalls.getNative())
                  .invoke(call, first, second, third, fourth, fifth);
            };
        assertThat(failpoint.runCommand(() -> updateWith(restrict.apply(calls)))).isTrue();
      }

      updateWith(restrict.apply(SystemCalls.getNative()));

      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(NEW_FILES);
      assertThat(readAllContents()).as("call %d", callIndex).contains("late edit");
    }
  }

  /** Returns false if the directory was removed. */
  private static boolean tryWrite(SecureDirectoryStream<Path> directory) {
    try (var channel =
        directory.newByteChannel(
            Path.of("x"), Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE))) {
      return channel.write(UTF_8.encode("late edit")) > 0;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @CsvSource({"d/x, false", "a d/x, false", "a d/x, true"})
  void untrackedFilesAreRemovedOnlyWithThePublication(String paths, boolean isInside)
      throws IOException {
    Map<String, String> newFiles = new TreeMap<>(OLD_FILES);
    List.of(paths.split(" ")).forEach(path -> newFiles.put(path, "file:new"));
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      checkOut(OLD_FILES);
      writeFile("d/untracked", "1");
      writeFile("out/untracked", "2");
      Map<String, String> oldFiles = readFiles();
      repository.replaceFiles(newFiles);
      Failpoint failpoint = new Failpoint(Failpoint.Fault.CRASH, callIndex);
      wasReached =
          failpoint.runCommand(() -> checkOutMain(failpoint, isInside ? getRoot() : parent));

      runCommand(Workspace::getState);

      assertThat(readFiles()).as("call %d", callIndex).isIn(oldFiles, newFiles);
    }
    assertThat(getRoot().resolve(".piton/saved")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"old/deep/x, false", "old/deep/x, true", "old/deep, false", "old, false"})
  void cleanCheckoutRemovesADirectoryWhoseFilesWereDeleted(
      String deletedPath, boolean hasUntrackedFile) throws IOException {
    checkOut(Map.of("kept", "file:1", "old/deep/x", "file:2"));
    deleteFile(deletedPath);
    if (hasUntrackedFile) {
      writeFile("old/deep/untracked", "3");
    }

    checkOut(Map.of("kept", "file:1"));

    assertThat(readFiles()).containsOnlyKeys("kept");
  }
}
