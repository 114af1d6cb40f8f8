package dev.piton.workspace;

import static dev.piton.workspace.TestFiles.listNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Revision;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.files.SystemCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkout that fails after it has exchanged a root into which a file was just written. */
class InterruptedExchangeTest extends WorkspaceFixture {
  private static final int RENAME_EXCHANGE = 2;

  private final Map<String, String> newFiles =
      Map.of("a", "file:1", "b/c", "file:1", "d", "file:0");

  /** Returns whether the fault, {@code callIndex} calls after the exchange, was reached. */
  private boolean failAfterExchange(
      Failpoint.Fault fault, int callIndex, boolean isEmpty, boolean writesFile)
      throws IOException {
    TestFiles.deleteTree(getRoot());
    Files.createDirectory(getRoot());
    if (!isEmpty) {
      checkOut(Map.of("a", "file:0", "b/c", "file:0", "d", "file:0"));
    }
    repository.replaceFiles(newFiles);
    Failpoint failpoint = new Failpoint(fault, callIndex);
    AtomicReference<SystemCalls> calls = new AtomicReference<>(SystemCalls.getNative());
    SystemCalls switchingCalls =
        (call, first, second, third, fourth, fifth) -> {
          SystemCalls current = calls.get();
          if (call == SystemCalls.Call.RENAMEAT2 && fifth == RENAME_EXCHANGE) {
            if (writesFile) {
              writeLateFile();
            }
            calls.set(failpoint);
          }
          return current.invoke(call, first, second, third, fourth, fifth);
        };
    return failpoint.runCommand(() -> checkOutMain(getRoot(), switchingCalls));
  }

  private void writeLateFile() {
    try {
      writeFile("late", "late edit");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkOutMain(Path directory, SystemCalls calls) {
    Checkout.checkOut(
        repository,
        new CheckoutRequest(directory, List.of(), Revision.main(), false, parent),
        (_, _, _) -> {},
        calls);
  }

  private void checkOutSibling() throws IOException {
    checkOutMain(parent.resolve("sibling"), SystemCalls.getNative());
    TestFiles.deleteTree(parent.resolve("sibling"));
  }

  @ParameterizedTest
  @CsvSource({"CRASH,false", "CRASH,true", "DISK_FULL,false"})
  void nextCommandSavesTheFile(Failpoint.Fault fault, boolean isEmpty) throws IOException {
    for (int callIndex = 0; failAfterExchange(fault, callIndex, isEmpty, true); callIndex++) {
      checkOutSibling();
      if (callIndex % 2 == 0) {
        assertThat(listChanges()).isEmpty();
      } else {
        assertThatThrownBy(() -> checkOutMain(getRoot(), SystemCalls.getNative()))
            .as("call %d", callIndex)
            .hasMessageContaining(".piton/saved");
      }

      assertThat(TestFiles.readFiles(getRoot().resolve(".piton/saved")).values())
          .as("call %d", callIndex)
          .filteredOn(content -> !content.equals(TestFiles.EMPTY_DIRECTORY))
          .containsExactly("file:late edit");
      assertThat(readFiles()).isEqualTo(newFiles);
      checkOutSibling();
      assertThat(listNames(parent)).containsExactly("workspace");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rootWithoutNewFilesDoesNotOutliveItsWorkspace(boolean isEmpty) throws IOException {
    assertThat(failAfterExchange(Failpoint.Fault.CRASH, 0, isEmpty, false)).isTrue();
    TestFiles.deleteTree(getRoot());

    checkOutSibling();

    assertThat(listNames(parent)).isEmpty();
  }
}
