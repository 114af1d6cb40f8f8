package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.EarlierLands;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.LostBase;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "update",
    description =
        "Move the workspace to the tip of main or its branch in place, merging local edits.")
public final class UpdateCommand implements Subcommand {
  @Option(
      names = "--rev",
      paramLabel = "REV",
      description = "Default: the tip of the workspace's branch, or main. " + RevisionOption.FORMS)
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
      UpdateResult result;
      try {
        result =
            workspace.update(
                new UpdateRequest(selectTarget(workspace), addedPaths, keepsConflicts, _ -> false));
      } catch (PitonException e) {
        if (!LostBase.isCause(e, workspace.getRepository(), base.changeset())) {
          throw e;
        } else if (!addedPaths.isEmpty()) {
          throw Workspaces.describeLostBase(base);
        }
        result =
            workspace.updateFromLostBase(
                Objects.requireNonNullElse(revision, base.getTip()), keepsConflicts);
        invocation.printWarning(
            LostBase.describeLoss(base.changeset()) + "; local edits were kept");
      }
      Workspaces.printUpdate(invocation, json, workspace, result);
    }
  }

  private Revision selectTarget(Workspace workspace) {
    Base base = workspace.getState().base();
    if (revision != null) {
      return revision;
    } else if (!addedPaths.isEmpty()) {
      return new Revision.Id(base.changeset());
    } else if (base.isDraft()
        && EarlierLands.findLanding(workspace.getRepository(), base.changeset()) == null) {
      throw new WorkspaceException(
          "the workspace is at draft "
              + base.changeset()
              + "; piton rebase moves the draft, and piton update --rev "
              + base.getTip()
              + " leaves it");
    }
    return base.getTip();
  }
}
