package dev.piton.cli.workspace;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.KeyLookups;
import dev.piton.api.LandReplays;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.RefName;
import dev.piton.api.Repository;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.EarlierLands;
import dev.piton.workspace.commit.KeyedDrafts;
import dev.piton.workspace.commit.LandOutcome;
import dev.piton.workspace.commit.LandRequests;
import dev.piton.workspace.commit.WorkspaceLander;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.WorkspaceException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

@Command(
    name = "land",
    description = {
      "Land the workspace's drafts and local changes on main or its branch, and print the new id.",
      "After exit code 5, or a crash before the id is printed, run it again: the change lands once."
    })
public final class LandCommand implements Subcommand {
  @Option(
      names = "--draft",
      paramLabel = "ID",
      description = "Land this draft and those below it. Needs no workspace.")
  private @Nullable ChangesetId draft;

  @Option(
      names = "--require-open",
      paramLabel = "ID",
      description = "With --draft: land only if this draft is open. Repeatable.")
  private List<ChangesetId> requireOpen = new ArrayList<>();

  @Option(
      names = "--squash",
      description = "Land the stack as one changeset, with the message of -m.")
  private boolean isSquash;

  @Option(
      names = "--branch",
      paramLabel = "NAME",
      description = "Land on this release branch (default: the workspace's; with --draft, main).")
  private @Nullable String branch;

  @Mixin private CommitOptions options;
  @Mixin private IdempotencyOption idempotency;
  @Mixin private JsonOption json;

  /** Where the land goes, in the form for a message. */
  private String target = "main";

  @Override
  public void run(Invocation invocation) {
    options.readMessage(invocation);
    if (findBranch() != null) {
      target = RefName.ofBranch(requireNonNull(branch)).describe();
    }
    if (isSquash && requireNonNullElse(options.getMessage(), "").isBlank()) {
      throw new CommandException(ExitCode.USAGE, "--squash needs a message (-m)");
    }
    if (draft != null) {
      if (options.needsWorkspace() || (options.hasMessage() && !isSquash)) {
        throw new CommandException(
            ExitCode.USAGE,
            "--draft lands a draft as it is, and takes only --branch, --require-unchanged, --require-open, --squash with -m, --idempotency-key and --json");
      }
      ChangesetId id = draft;
      runOnce(invocation, null, () -> landDraft(invocation, id));
      return;
    }
    if (!requireOpen.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, "--require-open needs --draft");
    }
    Workspaces.runInWorkspace(
        invocation,
        workspace -> {
          runOnce(
              invocation,
              workspace,
              () -> {
                CommitRequest request =
                    options
                        .createRequest(invocation, workspace, invocation.getCaller())
                        .withSquash(isSquash)
                        .withBranch(selectBranch(workspace.getState().base()));
                Workspaces.runAfterRebase(
                    invocation,
                    workspace,
                    request,
                    !options.hasAuthor(),
                    _ -> landChanges(invocation, workspace, request));
                Workspaces.reportNewFiles(invocation, workspace);
              });
          Workspaces.warnOfExposedFiles(invocation, workspace.getMarks().getNewlyExposedPaths());
          Workspaces.warnOfIgnoredFiles(invocation, workspace);
          Workspaces.warnOfSavedFiles(invocation, workspace);
        });
  }

  /** Returns the branch of {@code --branch}, or null if that is absent or main. */
  private @Nullable String findBranch() {
    return branch == null ? null : RefName.parseBranch(branch);
  }

  private @Nullable String selectBranch(Base base) {
    if (branch != null && findBranch() == null && base.branch() != null) {
      throw new WorkspaceException(
          "the workspace is on "
              + base.describeBranch()
              + "; piton update --rev main moves it to main");
    }
    return findBranch();
  }

  /** Runs {@code action} unless the key has landed. A pending land with the key is sent again. */
  private void runOnce(Invocation invocation, @Nullable Workspace workspace, Runnable action) {
    String key = idempotency.findKey();
    LandRecord pending = workspace == null ? null : workspace.getState().pendingLand();
    boolean isPending = pending != null && pending.request().idempotencyKey().equals(key);
    if (isPending || !tryReplay(invocation, workspace)) {
      try {
        action.run();
      } catch (PitonException e) {
        // A concurrent run with other files may have taken the key.
        if (e.getCode() != ErrorCode.INVALID_REQUEST || !tryReplay(invocation, workspace)) {
          throw e;
        }
      }
    }
  }

  private boolean tryReplay(Invocation invocation, @Nullable Workspace workspace) {
    String key = idempotency.findKey();
    LandResult.Landed landed =
        key == null
            ? null
            : KeyLookups.FIND_LAND
                .call(invocation.getRepository(), invocation.getCaller(), key)
                .orElse(null);
    if (landed == null) {
      return false;
    }
    printResult(invocation, landed, null);
    if (workspace != null) {
      KeyedDrafts.tryMoveToResult(workspace, landed.changeset());
      invocation.printWarning("any other local changes are not landed; they need another key");
    }
    return true;
  }

  private void landChanges(Invocation invocation, Workspace workspace, CommitRequest request) {
    Base base = workspace.getState().base();
    target = findBranch() != null ? target : base.describeBranch();
    LandOutcome outcome =
        WorkspaceLander.landChanges(
            workspace,
            request,
            idempotency.findKey(),
            earlier ->
                invocation.printWarning(
                    "an earlier command's change landed as " + earlier.changeset()),
            reported ->
                printResult(
                    invocation, reported.result(), base.isDraft() ? base.changeset() : null));
    if (outcome.warning() != null) {
      invocation.printWarning(outcome.warning());
    }
  }

  private void landDraft(Invocation invocation, ChangesetId id) {
    LandRequest request =
        LandRequests.selectBranch(
            LandRequests.createDraftRequest(
                id, options.getRequireUnchanged(), requireOpen, options.getMessage()),
            findBranch());
    Repository repository = invocation.getRepository();
    String key = idempotency.findKey(); // runOnce has found it unused.
    LandResult result =
        LandReplays.sendLand(
            repository, invocation.getCaller(), LandRequests.replaceKey(request, key), key != null);
    LandResult.Landed earlier =
        result instanceof LandResult.Conflict ? EarlierLands.findLand(repository, request) : null;
    try {
      printResult(invocation, result, id);
    } catch (CommandException e) {
      throw earlier == null
          ? e
          : new CommandException(
              ExitCode.CONFLICT,
              "draft %s has already landed as %s, by another request"
                  .formatted(id, earlier.changeset()),
              e);
    }
  }

  private void printLanded(Output output, LandResult.Landed landed) {
    record Report(ChangesetId changeset, @Nullable Long sequence, boolean replayed) {}
    try {
      if (json.isEnabled()) {
        output.printJson(
            new Report(landed.changeset(), landed.findSequence(), landed.isReplayed()));
      } else {
        output.printLine(landed.changeset().toString());
      }
      output.flush();
    } catch (UncheckedIOException | JacksonException e) {
      throw new CommandException(
          ExitCode.LAND_OUTCOME_UNKNOWN,
          "the change landed as "
              + landed.changeset()
              + ", but standard output failed; run the same command again",
          e);
    }
  }

  private void printResult(
      Invocation invocation, LandResult result, @Nullable ChangesetId landedDraft) {
    record Conflicts(List<RepositoryPath> conflicts) {}
    switch (result) {
      case LandResult.Landed landed -> {
        printLanded(invocation.getStdout(), landed);
        if (landed.isReplayed()) {
          invocation.printWarning(
              "replayed: this change already landed "
                  + (landed.findSequence() == null
                      ? "on its branch"
                      : "at sequence " + landed.sequence())
                  + ", and was not applied again"
                  + (landedDraft == null
                      ? ""
                      : "; if it was reverted since, land the result of piton rebase --draft "
                          + landedDraft));
        }
      }
      case LandResult.Conflict conflict -> {
        if (json.isEnabled()) {
          invocation.getStdout().printJson(new Conflicts(conflict.paths()));
        }
        throw new CommandException(
            ExitCode.CONFLICT,
            conflict.paths().isEmpty()
                ? "nothing landed, because a draft of --require-open is not open"
                : "nothing landed, because "
                    + target
                    + " has touched "
                    + WorkspaceException.describePaths(conflict.paths())
                    + " since the base; run piton rebase, then land again");
      }
      case LandResult.Unknown unknown ->
          throw new CommandException(
              ExitCode.LAND_OUTCOME_UNKNOWN,
              "the change may or may not have landed ("
                  + unknown.reason()
                  + "); run the same command again");
    }
  }
}
