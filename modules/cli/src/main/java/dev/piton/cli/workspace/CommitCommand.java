package dev.piton.cli.workspace;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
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
            if (!hasRebased || !workspace.getStatusOf(request.paths()).scan().changes().isEmpty()) {
              Drafts.commitChanges(workspace, request);
            }
          });
      Workspaces.printChangeset(invocation, json, workspace.getState().base());
      Workspaces.reportNewFiles(invocation, workspace);
    }
  }
}
