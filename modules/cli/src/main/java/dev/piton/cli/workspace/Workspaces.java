package dev.piton.cli.workspace;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the workspace commands share. */
final class Workspaces {
  private Workspaces() {}

  static Workspace openWorkspace(Invocation invocation) {
    return Workspace.open(
        invocation.getWorkingDirectory(), invocation::getRepository, SystemCalls.getNative());
  }

  static void printChangeset(Invocation invocation, JsonOption json, Base base) {
    if (json.isEnabled()) {
      invocation.getStdout().printJson(base);
    } else {
      invocation.getStdout().printLine(base.changeset().toString());
    }
  }

  /** Prints the new base, and ends with the conflict exit code if files need review. */
  static void printUpdate(
      Invocation invocation, JsonOption json, Workspace workspace, UpdateResult result) {
    record Report(
        ChangesetId changeset,
        @Nullable Long sequence,
        int changedFileCount,
        List<RepositoryPath> merged,
        List<RepositoryPath> conflicts) {}
    if (json.isEnabled()) {
      invocation
          .getStdout()
          .printJson(
              new Report(
                  result.base().changeset(),
                  result.base().sequence(),
                  result.changedFileCount(),
                  result.mergedPaths(),
                  result.conflictPaths()));
    } else {
      invocation.getStdout().printLine(result.base().changeset().toString());
      result
          .mergedPaths()
          .forEach(
              path -> invocation.getStdout().printLine("merged   " + TerminalText.quotePath(path)));
      result
          .conflictPaths()
          .forEach(
              path -> invocation.getStdout().printLine("conflict " + TerminalText.quotePath(path)));
    }
    warnOfSavedFiles(invocation, workspace);
    if (!result.conflictPaths().isEmpty()) {
      throw new CommandException(
          ExitCode.CONFLICT, "review the conflicting files, then commit or land with --resolved");
    }
  }

  static void warnOfSavedFiles(Invocation invocation, Workspace workspace) {
    if (workspace.hasSavedFiles()) {
      printWarning(
          invocation,
          ".piton/saved holds local files that obstructed an update; remove it once you have what you need");
    }
  }

  static void warnOfOutsideFiles(Invocation invocation, Workspace workspace) {
    List<RepositoryPath> paths = workspace.getLastOutsidePaths();
    if (!paths.isEmpty()) {
      printWarning(
          invocation,
          "files outside the checked-out paths were left out: "
              + WorkspaceException.describePaths(paths)
              + "; piton update --add PATH includes them");
    }
  }

  static void printWarning(Invocation invocation, String warning) {
    invocation.getStderr().printLine("piton: warning: " + TerminalText.escapeLine(warning));
    invocation.getStderr().flush();
  }

  /** Returns {@code option}, or else the author that the environment names. */
  static Optional<String> findAuthor(Invocation invocation, @Nullable String option) {
    return Optional.ofNullable(option)
        .or(() -> invocation.getVariable("PITON_AUTHOR"))
        .or(() ->
            invocation
                .getVariable("GIT_AUTHOR_NAME")
                .map(name ->
                    name + " <" + invocation.getVariable("GIT_AUTHOR_EMAIL").orElse("") + ">"));
  }
}
