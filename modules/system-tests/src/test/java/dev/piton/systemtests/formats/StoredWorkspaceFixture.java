package dev.piton.systemtests.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.client.PitonClient;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.PendingOperation;
import dev.piton.workspace.state.WorkspaceState;
import dev.piton.workspace.update.UpdateRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Two workspaces of {@code src}: {@code landing} has a land of unknown outcome, and {@code
 * updating} an update that stopped after it recorded its intent.
 */
final class StoredWorkspaceFixture {
  /** Differs from every machine's, so that a fixture always opens as after a reboot. */
  static final BootId BOOT_ID = new BootId("fixture");

  private static final String LANDED_TEXT = "landed from a workspace\n";

  private StoredWorkspaceFixture() {}

  /** The first changeset of main must have {@code src/old}, and the tip must not. */
  static void writeWorkspaces(TestCluster cluster, Path directory) throws IOException {
    Path landing = directory.resolve("landing");
    Path updating = directory.resolve("updating");
    cluster.createCommand("checkout", landing, "src").runSuccessfully();
    cluster.createCommand("checkout", updating, "src", "--rev", 1).runSuccessfully();
    try (PitonClient client = PitonClient.connect(cluster.getApi().url(), cluster.getToken())) {
      recordPendingLand(landing, client);
      interruptUpdate(updating, client);
    }
  }

  private static void recordPendingLand(Path root, Repository repository) throws IOException {
    Files.writeString(root.resolve("src/text"), LANDED_TEXT);
    Files.delete(root.resolve("src/copy"));
    try (Workspace workspace = Workspace.open(root, () -> repository, SystemCalls.getNative())) {
      WorkspaceState state = workspace.getState();
      List<FileEdit> edits =
          List.of(
              FileEdit.deleteFile("src/copy"),
              new FileEdit.Write(
                  RepositoryPath.of("src/text"),
                  new FileEdit.Inline(LANDED_TEXT.getBytes(UTF_8)),
                  FileMode.FILE,
                  null));
      Change change = Change.of(state.base().changeset(), HttpApi.AUTHOR, "Pending", edits);
      LandRecord land = new LandRecord(new LandRequest.OfChange("pending", change), "Pending");
      workspace.writeState(
          new WorkspaceState(
                  state.base(),
                  state.paths(),
                  state.generation(),
                  BOOT_ID,
                  List.of(),
                  PendingOperation.NONE)
              .withPendingLand(land));
    }
  }

  private static void interruptUpdate(Path root, Repository repository) {
    SystemCalls failingCalls =
        (call, first, second, third, fourth, fifth) ->
            call != SystemCalls.Call.CLOSE && Files.exists(root.resolve(".piton/removing"))
                ? -Errno.ENOSPC
                : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
    try (Workspace workspace = Workspace.open(root, () -> repository, failingCalls)) {
      assertThatThrownBy(() -> workspace.update(UpdateRequest.of(Revision.parse("main"), false)))
          .isInstanceOf(SystemCallException.class);
    }
    assertThat(root.resolve(".piton/removing")).isDirectory();
  }

  /** Moves main by one changeset. */
  static void assertResumed(Path directory, Function<Path, TestCommand> createLand, HttpApi api) {
    Path updating = directory.resolve("updating");
    Supplier<Repository> noServer =
        () -> {
          throw new AssertionError("the index or the intent could not be read");
        };
    try (Workspace workspace = Workspace.open(updating, noServer, SystemCalls.getNative())) {
      assertThat(workspace.getState().base().changeset().toString()).isEqualTo(api.readTip());
      assertThat(workspace.getStatus().scan().changes()).isEmpty();
      assertThat(workspace.hasSavedFiles()).isFalse();
    }
    assertThat(updating.resolve("src").toFile().list()).containsOnly("copy", "text");

    createLand.apply(directory.resolve("landing")).runSuccessfully();
    JsonNode landed = api.getJson("/v1/show?rev=main");
    assertThat(landed.get("message").asString()).isEqualTo("Pending");
    assertThat(landed.get("files").findValuesAsString("path"))
        .containsExactly("src/copy", "src/text");
    assertThat(api.sendRequest("GET", "/v1/file?path=src/text", new byte[0]).body())
        .asString(UTF_8)
        .isEqualTo(LANDED_TEXT);
  }
}
