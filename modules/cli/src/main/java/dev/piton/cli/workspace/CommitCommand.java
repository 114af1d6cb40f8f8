package dev.piton.cli.workspace;

import dev.piton.api.Caller;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.Amendments;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Drafts;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.PendingRebase;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "commit",
    description = "Store the local changes as a draft on the server, and print its id.")
public final class CommitCommand implements Subcommand {
  @Option(
      names = "--amend",
      description = "Replace the top draft, in the same change. Without -m, keep its message.")
  private boolean isAmendment;

  @Mixin private CommitOptions options;
  @Mixin private IdempotencyOption idempotency;
  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    options.readMessage(invocation);
    if (!options.hasMessage() && !options.isResolved() && !isAmendment) {
      throw new CommandException(ExitCode.USAGE, "commit needs a message (-m)");
    }
    Workspaces.runInWorkspace(
        invocation,
        workspace -> {
          idempotency.runOnce(
              invocation,
              "commit",
              json,
              workspace,
              caller -> commitChanges(invocation, workspace, caller));
        });
  }

  private void commitChanges(Invocation invocation, Workspace workspace, Caller caller) {
    PendingRebase pending = workspace.findPendingRebase();
    if (idempotency.findKey() != null && pending != null && !pending.isCherryPick()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--idempotency-key cannot finish a rebase; run piton commit --resolved without it");
    }
    CommitRequest request = options.createRequest(invocation, workspace, caller);
    Workspaces.runAfterRebase(
        invocation,
        workspace,
        request,
        !options.hasAuthor(),
        hasRebased -> {
          Base result =
              isAmendment
                  ? new Base(Amendments.amendDraft(workspace, request, !options.hasAuthor()), null)
                  : hasRebased && workspace.getStatusOf(request.paths()).scan().changes().isEmpty()
                      ? workspace.getState().base()
                      : new Base(Drafts.commitChanges(workspace, request), null);
          Workspaces.printChangeset(invocation, json, result);
          if (!result.changeset().equals(workspace.getState().base().changeset())) {
            invocation.printWarning(
                "the workspace still cannot move to its last land, so it keeps its base and its edits");
          }
        });
    Workspaces.reportNewFiles(invocation, workspace);
  }
}
