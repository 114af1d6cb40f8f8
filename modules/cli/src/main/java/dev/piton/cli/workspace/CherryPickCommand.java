package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.workspace.commit.CherryPicks;
import dev.piton.workspace.state.Base;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cherry-pick",
    description =
        "Create a draft with the edits of a changeset on another revision, and print its id.")
public final class CherryPickCommand implements Subcommand {
  @Parameters(paramLabel = "REV", description = RevisionOption.FORMS)
  private Revision source;

  @Option(
      names = "--onto",
      paramLabel = "REV",
      required = true,
      description = "The draft's parent. With branch:NAME, the draft is for that branch.")
  private Revision onto;

  @Option(
      names = "--merge",
      description =
          "Create no draft yet: write the result to the workspace, with conflict markers. The next commit or land finishes it.")
  private boolean keepsConflicts;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    ChangesetId id = source.resolveId(invocation.getRepository());
    if (keepsConflicts) {
      Workspaces.runInWorkspace(
          invocation,
          workspace ->
              Workspaces.printUpdate(
                  invocation,
                  json,
                  workspace,
                  CherryPicks.applyToFiles(workspace, invocation.getCaller(), id, onto)));
      return;
    }
    try {
      ChangesetId draft =
          CherryPicks.ensureOpenDraft(
              invocation.getRepository(), invocation.getClient(), invocation.getCaller(), id, onto);
      Workspaces.printChangeset(invocation, json, new Base(draft, null));
    } catch (ConflictException e) {
      throw Workspaces.describeConflict("the changeset", e);
    }
  }
}
