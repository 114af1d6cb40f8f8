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
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A checkout that must keep the inodes of its directories is atomic for readers by path. */
class SubstituteRootTest extends WorkspaceFixture {
  private static final int RENAME_EXCHANGE = 2;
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

  private Object readMode(String path) throws IOException {
    return Files.getAttribute(getRoot().resolve(path), "unix:mode");
  }

  @ParameterizedTest
  @EnumSource
  void faultAtAnyCallLeavesOneChangesetWithItsKeptFilesAndModes(Failpoint.Fault fault)
      throws IOException {
    checkOut(VERSIONS.getFirst());
    writeFile("d/untracked/out/tool", "built");
    Files.createDirectory(getRoot().resolve("out"));
    Files.setAttribute(getRoot().resolve("d"), "unix:mode", 0710);
    Files.setAttribute(getRoot().resolve("d/untracked"), "unix:mode", 0700);
    boolean wasReached = true;
    for (int callIndex = 0; wasReached; callIndex++) {
      Map<String, String> oldFiles = readFiles();
      Map<String, String> newFiles = new TreeMap<>(VERSIONS.get(1 - callIndex % 2));
      repository.replaceFiles(Map.copyOf(newFiles));
      newFiles.putAll(
          Map.of("d/untracked/out/tool", "file:built", "out", TestFiles.EMPTY_DIRECTORY));
      Failpoint failpoint = new Failpoint(fault, callIndex);
      wasReached = failpoint.runCommand(() -> checkOutMain(failpoint, false));

      assertThat(readFiles()).as("call %d", callIndex).isIn(oldFiles, newFiles);
      assertThat(List.of(readMode("d"), readMode("d/untracked"))).containsExactly(040710, 040700);
      checkOutMain(SystemCalls.getNative(), false);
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
      checkOutMain(SystemCalls.getNative(), false);
      assertThat(readFiles()).as("call %d", callIndex).isEqualTo(VERSIONS.getFirst());
      assertThat(listNames(parent)).as("call %d", callIndex).containsExactly("workspace");
    }
  }

  /** A build changes its outputs just before each of the two exchanges. */
  @Test
  void onlyAFileThatIsWrittenIntoTheSubstituteIsSaved() throws IOException {
    checkOut(VERSIONS.getFirst());
    for (String name : List.of("deleted", "edited", "replaced")) {
      writeFile("d/out/" + name, "old");
    }
    repository.replaceFiles(VERSIONS.getLast());
    AtomicInteger exchangeCount = new AtomicInteger();

    checkOutMain(
        (call, first, second, third, fourth, fifth) -> {
          if (call == SystemCalls.Call.RENAMEAT2 && fifth == RENAME_EXCHANGE && first != third) {
            changeOutputs(exchangeCount.incrementAndGet() == 2);
          }
          return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
        },
        false);

    assertThat(TestFiles.readFiles(getRoot().resolve("d/out")))
        .isEqualTo(Map.of("edited", "file:longer", "replaced", "file:old"));
    assertThat(TestFiles.readFiles(getRoot().resolve(".piton/saved")))
        .isEqualTo(Map.of("1/d/out/replaced", "file:late"));
  }

  private void changeOutputs(boolean isInSubstitute) {
    try {
      deleteFile(isInSubstitute ? "d/out/replaced" : "d/out/deleted");
      writeFile(
          isInSubstitute ? "d/out/replaced" : "d/out/edited", isInSubstitute ? "late" : "longer");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
