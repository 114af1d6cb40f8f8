package dev.piton.cli.workspace;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.state.Base;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "commit",
    description = "Store the local changes as a draft on the server, and print its id.")
public final class CommitCommand implements Subcommand {
  @Mixin private CommitOptions options;
  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (!options.hasMessage() && !options.isResolved()) {
      throw new CommandException(ExitCode.USAGE, "commit needs a message (-m)");
    }
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      CommitRequest request = options.createRequest(invocation, workspace);
      Workspaces.runAfterRebase(
          invocation,
          workspace,
          request,
          hasRebased -> {
            Base result =
                hasRebased && workspace.getStatusOf(request.paths()).scan().changes().isEmpty()
                    ? workspace.getState().base()
                    : new Base(Drafts.commitChanges(workspace, request), null);
            Workspaces.printChangeset(invocation, json, result);
            if (!result.equals(workspace.getState().base())) {
              invocation.printWarning(
                  "the workspace still cannot move to its last land, so it keeps its base and its edits");
            }
          });
      Workspaces.reportNewFiles(invocation, workspace);
    }
  }
}
