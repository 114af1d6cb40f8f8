package dev.piton.cli.workspace;

import dev.piton.api.Caller;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.ClosedRevertException;
import dev.piton.workspace.commit.RevertDrafts;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.Layout;
import java.nio.file.Path;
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

  @Parameters(paramLabel = "ID", description = RevisionOption.FORMS)
  private Revision reverted;

  @Option(
      names = "--author",
      paramLabel = "TEXT",
      description =
          "\"Name <address>\" (default: PITON_AUTHOR, GIT_AUTHOR_NAME, then the token's subject).")
  private @Nullable String author;

  @Option(
      names = "--merge",
      description = "Move despite conflicts, and write conflict markers into text files.")
  private boolean keepsConflicts;

  @Mixin private IdempotencyOption idempotency;
  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (keepsConflicts && idempotency.findKey() != null) {
      throw new CommandException(
          ExitCode.USAGE,
          "--merge excludes --idempotency-key, since a conflicting revert has no id until it is resolved");
    }
    Path root = Workspace.findRoot(invocation.getWorkingDirectory());
    if (!keepsConflicts && root == null) {
      idempotency.runOnce(
          invocation,
          "revert",
          json,
          null,
          caller -> {
            RevertDrafts revert = createRevert(invocation, caller, findStateDirectory(invocation));
            reportRevert(
                invocation,
                revert,
                () ->
                    Workspaces.printChangeset(
                        invocation, json, new Base(revert.revertOnMain(), null)));
          });
      return;
    }
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      idempotency.runOnce(
          invocation,
          "revert",
          json,
          workspace,
          caller -> {
            RevertDrafts revert =
                createRevert(
                    invocation, caller, root == null ? null : root.resolve(Layout.METADATA));
            reportRevert(
                invocation,
                revert,
                () ->
                    Workspaces.printUpdate(
                        invocation,
                        json,
                        workspace,
                        revert.moveToRevert(workspace, keepsConflicts)));
          });
    } catch (ConflictException e) {
      throw Workspaces.describeConflict("the revert", e);
    }
  }

  /** Confirms the outcome of {@code action} only once it has been written. */
  private static void reportRevert(Invocation invocation, RevertDrafts revert, Runnable action) {
    CommandException failure = null;
    try {
      action.run();
    } catch (ClosedRevertException e) {
      invocation.printWarning(String.valueOf(e.getMessage()));
      failure =
          new CommandException(
              ExitCode.ERROR,
              "no draft was created; to propose the revert again, repeat the command",
              e);
    } catch (CommandException e) {
      failure = e; // The result has been printed, and has conflicts.
    }
    invocation.getStdout().flush();
    revert.confirmResult();
    if (failure != null) {
      throw failure;
    }
  }

  private RevertDrafts createRevert(
      Invocation invocation, Caller caller, @Nullable Path recordDirectory) {
    return new RevertDrafts(
        invocation.getRepository(),
        invocation.getClient(),
        caller,
        reverted.resolveId(invocation.getRepository()),
        Workspaces.findAuthor(invocation, author).orElse(null),
        recordDirectory);
  }

  private static @Nullable Path findStateDirectory(Invocation invocation) {
    return invocation
        .getVariable("XDG_STATE_HOME")
        .map(Path::of)
        .filter(Path::isAbsolute)
        .or(() -> invocation.getVariable("HOME").map(home -> Path.of(home, ".local/state")))
        .filter(Path::isAbsolute)
        .map(directory -> directory.resolve("piton"))
        .orElse(null);
  }
}
