package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "update",
    description = "Move the workspace to main's tip in place, merging local edits.")
public final class UpdateCommand implements Subcommand {
  @Option(
      names = "--rev",
      paramLabel = "REV",
      description = "main (the default), a changeset id, a sequence number or git:COMMIT.")
  private @Nullable Revision revision;

  @Option(
      names = "--add",
      paramLabel = "PATH",
      description =
          "Also check out this path, which need not exist yet. Without --rev, the base stays. Repeatable.")
  private List<RepositoryPath> addedPaths = new ArrayList<>();

  @Option(
      names = "--merge",
      description = "Move despite conflicts, and write conflict markers into text files.")
  private boolean keepsConflicts;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      workspace.checkNoPendingLand();
      Base base = workspace.getState().base();
      if (revision == null && base.isDraft() && addedPaths.isEmpty()) {
        throw new WorkspaceException(
            "the workspace is at draft "
                + base.changeset()
                + "; piton rebase moves the draft, and piton update --rev main leaves it");
      }
      Revision target =
          revision != null
              ? revision
              : addedPaths.isEmpty() ? Revision.main() : new Revision.Id(base.changeset());
      Workspaces.printUpdate(
          invocation,
          json,
          workspace,
          workspace.update(new UpdateRequest(target, addedPaths, keepsConflicts, _ -> false)));
    }
  }
}
