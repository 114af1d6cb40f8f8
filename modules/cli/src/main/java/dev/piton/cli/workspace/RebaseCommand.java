package dev.piton.cli.workspace;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.security.UnverifiedTokens;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.state.Base;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebase",
    description = "Move the workspace's drafts and local edits onto the tip of main or its branch.")
public final class RebaseCommand implements Subcommand {
  @Option(
      names = "--onto",
      paramLabel = "REV",
      description = "Default: the tip of the draft's branch, or main. " + RevisionOption.FORMS)
  private @Nullable Revision onto;

  @Option(
      names = "--draft",
      paramLabel = "ID",
      description = "Rebase this draft and print the new one. Needs no workspace.")
  private @Nullable ChangesetId draft;

  @Option(
      names = "--merge",
      description = "Move despite conflicts, and write conflict markers into text files.")
  private boolean keepsConflicts;

  @Option(
      names = "--not-as-author",
      description =
          "With --draft: have only another subject's rights in the change, as a merge queue must.")
  private boolean isNotAsAuthor;

  @Option(
      names = "--as-author",
      description = "Restore a draft of your own change that was discarded or replaced.")
  private boolean isAsAuthor;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (isAsAuthor && isNotAsAuthor) {
      throw new CommandException(ExitCode.USAGE, "--as-author contradicts --not-as-author");
    }
    AuthorRights rights =
        isAsAuthor
            ? AuthorRights.RESTORE
            : isNotAsAuthor ? AuthorRights.NONE : AuthorRights.DEFAULT;
    if (draft != null) {
      if (keepsConflicts) {
        throw new CommandException(
            ExitCode.USAGE, "--merge works on a workspace, and cannot be combined with --draft");
      }
      Workspaces.printChangeset(
          invocation,
          json,
          new Base(
              invocation
                  .getClient()
                  .rebaseDraft(
                      invocation.getCaller(),
                      draft,
                      onto != null
                          ? onto
                          : Revision.ofTip(
                              invocation.getRepository().readChangeset(draft).findBranch()),
                      List.of(),
                      rights),
              null));
      return;
    }
    if (isNotAsAuthor) {
      throw new CommandException(ExitCode.USAGE, "--not-as-author needs --draft");
    }
    try {
      Workspaces.runInWorkspace(
          invocation,
          workspace ->
              Workspaces.printUpdate(
                  invocation,
                  json,
                  workspace,
                  new Rebases(
                          workspace,
                          invocation.getClient(),
                          UnverifiedTokens.addSubject(invocation.getCaller()),
                          rights)
                      .rebaseStack(
                          requireNonNullElse(onto, workspace.getState().base().getTip()),
                          keepsConflicts)));
    } catch (ConflictException e) {
      throw Workspaces.describeConflict("the draft", e);
    }
  }
}
