package dev.piton.workspace;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workspaces on a file system that reports the same permissions for every file. */
class ExecutableBitTest extends WorkspaceFixture {
  private static final Map<String, String> FILES =
      Map.of("text", "file:" + LINES, "tool", "executable:run", "moved", "executable:other");

  @ParameterizedTest
  @ValueSource(ints = {0777, 0644})
  void landsEditsWithTheModesOfTheBase(int permissions) throws IOException {
    SystemCalls calls = reportPermissions(permissions);
    checkOut(FILES);
    assertThat(runCommand(calls, Workspace::getStatus).scan().changes()).isEmpty();

    writeFile("text", "1");
    writeFile("tool", "2");
    writeFile("new", "3");
    Files.move(getRoot().resolve("moved"), getRoot().resolve("renamed"));
    runCommand(calls, workspace -> WorkspaceLander.landChanges(workspace, createCommit("m")));

    assertThat(readMainFiles())
        .isEqualTo(
            Map.of(
                "text", "file:1",
                "tool", "executable:2",
                "new", "file:3",
                "renamed", "executable:other"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0777, 0644})
  void updatesAndChecksOutAgain(int permissions) throws IOException {
    SystemCalls calls = reportPermissions(permissions);
    checkOut(FILES);
    Map<String, String> updated = Map.of("text", "executable:" + LINES, "tool", "executable:new");
    repository.replaceFiles(updated);
    runCommand(calls, workspace -> workspace.update(UpdateRequest.of(Revision.main(), false)));
    assertThat(readFiles()).isEqualTo(updated);

    repository.replaceFiles(FILES);
    // A checkout around the working directory works in place, and any other by an exchange.
    for (Path workingDirectory : List.of(getRoot(), parent)) {
      Checkout.checkOut(
          repository,
          new CheckoutRequest(getRoot(), List.of(), Revision.main(), false, workingDirectory),
          (_, _, _) -> {},
          calls);
      assertThat(readFiles()).isEqualTo(FILES);
      assertThat(runCommand(calls, Workspace::hasSavedFiles)).isFalse();
    }
  }

  @SuppressWarnings("restricted") // The fifth argument of statx is the address of its result.
  private static SystemCalls reportPermissions(int permissions) {
    int modeOffset = 28;
    int regularType = 0100000;
    return (call, first, second, third, fourth, fifth) -> {
      int result = SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
      if (call == SystemCalls.Call.STATX && result == 0) {
        MemorySegment mode = MemorySegment.ofAddress(fifth + modeOffset).reinterpret(Short.BYTES);
        if ((mode.get(JAVA_SHORT, 0) & 0170000) == regularType) {
          mode.set(JAVA_SHORT, 0, (short) (regularType | permissions));
        }
      }
      return result;
    };
  }
}
