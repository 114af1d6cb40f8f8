package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.listNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.SystemCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A checkout that must keep the inodes of its directories is atomic for readers by path. */
class SubstituteRootTest extends WorkspaceFixture {
  private static final List<Map<String, String>> VERSIONS =
      List.of(
          Map.of(".gitignore", "file:out", "d/x", "file:0", "d/gone", "file:0"),
          Map.of(".gitignore", "file:out", "d/x", "file:1", "d/new", "file:1"));

  private void checkOutMain(SystemCalls calls, boolean isInside) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(
            getRoot(), List.of(), Revision.main(), false, true, isInside ? getRoot() : parent),
        (_, _, _) -> {},
        calls);
  }

  /** Returns the files that a second kill would leave, before each rename of a checkout. */
  private Set<Map<String, String>> observeNextCheckout() {
    Set<Map<String, String>> visibleFiles = ConcurrentHashMap.newKeySet();
    checkOutMain(
        (call, first, second, third, fourth, fifth) -> {
          try {
            if (call == SystemCalls.Call.RENAMEAT2) {
              visibleFiles.add(readFiles());
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        },
        false);
    return visibleFiles;
  }

  private Object readMode(String path) throws IOException {
    return Files.getAttribute(getRoot().resolve(path), "unix:mode");
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallLeavesOneChangesetWithItsModes(Failpoint.Fault fault) throws IOException {
    checkOut(VERSIONS.getFirst());
    Files.setAttribute(getRoot().resolve("d"), "unix:mode", 0710);
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      Map<String, String> oldFiles = readFiles();
      Map<String, String> newFiles = VERSIONS.get(1 - callIndex % 2);
      repository.replaceFiles(newFiles);
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached = failpoint.runCommand(() -> checkOutMain(failpoint, false));

      assertThat(readFiles()).as("call %d", callIndex).isIn(oldFiles, newFiles);
      assertThat(readMode("d")).isEqualTo(040710);
      assertThat(observeNextCheckout()).as("call %d", callIndex).isSubsetOf(oldFiles, newFiles);
      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(newFiles);
      assertThat(listNames(parent)).containsExactly("workspace");
    }
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallInAnEmptyWorkingDirectoryLeavesAllFilesOrNone(Failpoint.Fault fault)
      throws IOException {
    repository.replaceFiles(VERSIONS.getFirst());
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      TestFiles.deleteTree(getRoot());
      Files.createDirectory(getRoot());
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached = failpoint.runCommand(() -> checkOutMain(failpoint, true));

      assertThat(readFiles()).as("call %d", callIndex).isIn(Map.of(), VERSIONS.getFirst());
      assertThat(observeNextCheckout())
          .as("call %d", callIndex)
          .isSubsetOf(Map.of(), VERSIONS.getFirst());
      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(VERSIONS.getFirst());
      assertThat(listNames(parent)).as("call %d", callIndex).containsExactly("workspace");
    }
  }

  /** A substitute would take such a file out of the workspace. */
  @Test
  void ignoredFileThatIsWrittenBeforeAnyRenameStaysAtItsPath() throws IOException {
    checkOut(VERSIONS.getFirst());
    writeFile("d/out/1", "built");
    repository.replaceFiles(VERSIONS.getLast());
    AtomicInteger fileCount = new AtomicInteger(1);

    checkOutMain(
        (call, first, second, third, fourth, fifth) -> {
          try {
            if (call == SystemCalls.Call.RENAMEAT2) {
              writeFile("d/out/" + fileCount.incrementAndGet(), "built");
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        },
        true);

    assertThat(listNames(getRoot().resolve("d/out"))).hasSize(fileCount.get());
  }
}
