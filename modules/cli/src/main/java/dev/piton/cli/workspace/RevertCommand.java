package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.update.UpdateRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revert",
    description = {
      "Create a draft that undoes a changeset, and print its id.",
      "A workspace moves to the draft, so that piton land lands it."
    })
public final class RevertCommand implements Subcommand {
  @Parameters(paramLabel = "ID", description = "A changeset id or a sequence number.")
  private Revision reverted;

  @Option(
      names = "--author",
      paramLabel = "TEXT",
      description =
          "\"Name <address>\" (default: PITON_AUTHOR, GIT_AUTHOR_NAME, then the token's subject).")
  private @Nullable String author;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (Workspace.findRoot(invocation.getWorkingDirectory()) == null) {
      Workspaces.printChangeset(
          invocation, json, new Base(createRevert(invocation, Revision.main()), null));
      return;
    }
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      workspace.checkNoPendingLand();
      Base base = workspace.getState().base();
      ChangesetId draft =
          createRevert(
              invocation, base.isDraft() ? new Revision.Id(base.changeset()) : Revision.main());
      Workspaces.printUpdate(
          invocation,
          json,
          workspace,
          workspace.update(UpdateRequest.of(new Revision.Id(draft), false)));
    }
  }

  private ChangesetId createRevert(Invocation invocation, Revision onto) {
    return invocation
        .getQueries()
        .revertChangeset(
            invocation.getCaller(),
            reverted.resolveId(invocation.getRepository()),
            onto,
            Workspaces.findAuthor(invocation, author).orElse(null));
  }
}
