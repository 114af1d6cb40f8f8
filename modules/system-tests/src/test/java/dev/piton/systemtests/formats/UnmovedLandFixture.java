package dev.piton.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Scope;
import dev.piton.client.PitonClient;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.PendingOperation;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Two workspaces of {@code unmoved} that could not move to their land: {@code landed}, and {@code
 * stacked}, which has since committed one draft.
 */
final class UnmovedLandFixture {
  private static final List<String> NAMES = List.of("landed", "stacked");
  private static final SystemCalls FAILING_CALLS =
      (call, first, second, third, fourth, fifth) ->
          call == SystemCalls.Call.SYMLINKAT
              ? -Errno.EACCES
              : SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);

  private UnmovedLandFixture() {}

  static void writeWorkspaces(TestCluster cluster, HttpApi api, Path directory) throws IOException {
    api.landFiles("Add a directory", Map.of("unmoved/text", "base\n"));
    Path linking = cluster.allocatePath();
    for (Path root : List.of(directory.resolve("landed"), directory.resolve("stacked"), linking)) {
      cluster.createCommand("checkout", root, "unmoved").runSuccessfully();
    }
    Files.createSymbolicLink(linking.resolve("unmoved/link"), Path.of("text"));
    cluster
        .createCommand("land", "-m", "Link", "--author", HttpApi.AUTHOR)
        .inDirectory(linking)
        .runSuccessfully();
    Caller caller = new Caller("admin", Scope.ADMIN, cluster.getToken());
    CommitRequest request = new CommitRequest(caller, HttpApi.AUTHOR, "Unmoved", List.of(), false);
    try (PitonClient client = PitonClient.connect(api.url(), cluster.getToken())) {
      for (String name : NAMES) {
        Path root = directory.resolve(name);
        Files.writeString(root.resolve("unmoved/" + name), "landed\n");
        try (Workspace workspace = Workspace.open(root, () -> client, FAILING_CALLS)) {
          WorkspaceLander.landChanges(workspace, request);
          assertThat(workspace.getState().operation().phase())
              .isInstanceOf(PendingOperation.Unmoved.class);
        }
      }
      Path root = directory.resolve("stacked");
      Files.writeString(root.resolve("unmoved/text"), "committed\n");
      try (Workspace workspace = Workspace.open(root, () -> client, FAILING_CALLS)) {
        Drafts.commitChanges(workspace, request);
        assertThat(workspace.getState().operation().findDraft()).isNotNull();
      }
      for (String name : NAMES) {
        try (Workspace workspace =
            Workspace.open(directory.resolve(name), () -> client, FAILING_CALLS)) {
          WorkspaceState state = workspace.getState();
          workspace.writeState(
              new WorkspaceState(
                  state.base(),
                  state.paths(),
                  state.generation(),
                  StoredWorkspaceFixture.BOOT_ID,
                  state.unresolvedPaths(),
                  state.operation()));
        }
      }
    }
  }

  /** Each workspace moves to its land or its draft, and main stays. */
  static void assertResumed(
      Path directory, Function<Object[], TestCommand> createCommand, HttpApi api) {
    String tip = api.readTip();
    for (String name : NAMES) {
      Path root = directory.resolve(name);
      createCommand.apply(new Object[] {"land"}).inDirectory(root).runSuccessfully();
      assertThat(root.resolve("unmoved/link")).isSymbolicLink();
      TestCommand status = createCommand.apply(new Object[] {"status", "--json"}).inDirectory(root);
      assertThat(status.runSuccessfully().parseJson().get("files")).isEmpty();
    }
    assertThat(directory.resolve("stacked/unmoved/text")).hasContent("committed");
    assertThat(api.readTip()).isEqualTo(tip);
  }
}
