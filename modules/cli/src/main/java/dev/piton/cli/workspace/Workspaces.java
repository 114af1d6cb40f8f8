package dev.piton.cli.workspace;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.piton.api.Caller;
import dev.piton.api.query.ConflictException;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.security.UnverifiedTokens;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CherryPicks;
import dev.piton.workspace.commit.CommitRequest;
import dev.piton.workspace.commit.Rebases;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.LostBase;
import dev.piton.workspace.update.UpdateResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the workspace commands share. */
public final class Workspaces {
  private static final int MAX_LISTED_FILE_COUNT = 1000;

  @FunctionalInterface
  interface Action<E extends Exception> {
    void run(Workspace workspace) throws E;
  }

  private Workspaces() {}

  public static Workspace openWorkspace(Invocation invocation) {
    Workspace workspace =
        Workspace.open(
            invocation.getWorkingDirectory(),
            invocation::getRepository,
            invocation.getSystemCalls(),
            invocation.getEnvironment());
    try {
      warnOfSavedFiles(invocation, workspace);
      return workspace;
    } catch (RuntimeException e) {
      workspace.close();
      throw e;
    }
  }

  /** Runs {@code action} in the workspace, and names the remedy if the server has lost its base. */
  static <E extends Exception> void runInWorkspace(Invocation invocation, Action<E> action)
      throws E {
    try (Workspace workspace = openWorkspace(invocation)) {
      try {
        action.run(workspace);
      } catch (PitonException e) {
        Base base = workspace.getState().base();
        throw e.getCode() == ErrorCode.NOT_FOUND
                && LostBase.isCause(e, workspace.getRepository(), base.changeset())
            ? describeLostBase(base)
            : e;
      }
    }
  }

  static WorkspaceException describeLostBase(Base base) {
    return new WorkspaceException(
        LostBase.describeLoss(base.changeset())
            + "; piton update --merge moves to main and keeps your edits");
  }

  static Rebases createRebases(Invocation invocation, Workspace workspace) {
    // Only the end of a pending rebase runs in the client, which then needs the subject.
    Caller caller = invocation.getCaller();
    return new Rebases(
        workspace,
        invocation.getClient(),
        workspace.findPendingRebase() == null ? caller : UnverifiedTokens.addSubject(caller));
  }

  /**
   * Finishes any pending rebase, and passes {@code action} whether there was one. If that fails,
   * the rebase stays listed, so a warning names it.
   */
  static void runAfterRebase(
      Invocation invocation,
      Workspace workspace,
      CommitRequest request,
      boolean keepsAuthor,
      Consumer<Boolean> action) {
    boolean isPick = CherryPicks.finishPick(workspace, request, keepsAuthor);
    boolean hasRebased = isPick || createRebases(invocation, workspace).finishRebase(request);
    Base base = workspace.getState().base();
    try {
      action.accept(hasRebased);
    } catch (RuntimeException e) {
      if (hasRebased && base.isDraft()) {
        invocation.printWarning(
            (isPick ? "the cherry-pick" : "the rebase")
                + " was completed as draft "
                + base.changeset());
      }
      throw e;
    }
  }

  static CommandException describeConflict(String subject, ConflictException conflict) {
    return new CommandException(
        ExitCode.CONFLICT,
        subject
            + " conflicts at "
            + WorkspaceException.describePaths(conflict.getPaths())
            + "; nothing was changed, and --merge writes conflict markers",
        conflict);
  }

  /**
   * Git reads a path from the working directory. Below the root, a command that adds, discards or
   * commits rejects a path that is on disk or tracked under both readings, such as ".".
   */
  static void checkUnambiguousPaths(
      Invocation invocation, Workspace workspace, List<RepositoryPath> paths) {
    checkReadings(invocation, workspace, paths, false);
  }

  /** As above, for paths that need not exist at the root, where a wrong one would guard nothing. */
  static void checkUnambiguousGuards(
      Invocation invocation, Workspace workspace, List<RepositoryPath> paths) {
    checkReadings(invocation, workspace, paths, true);
  }

  private static void checkReadings(
      Invocation invocation, Workspace workspace, List<RepositoryPath> paths, boolean mayBeAbsent) {
    Path directory = invocation.getWorkingDirectory();
    Path root = Workspace.findRoot(directory);
    if (root == null || root.equals(directory) || paths.isEmpty()) {
      return;
    }
    Map<Path, RepositoryPath> readings = new HashMap<>();
    for (RepositoryPath path : paths) {
      readings.put(root.resolve(path.toString()), path);
      Path local = directory.resolve(path.toString());
      try {
        readings.put(local, RepositoryPath.of(root.relativize(local).toString()));
      } catch (PitonException _) {
        // No tree can hold this path, so it is not tracked.
      }
    }
    Set<RepositoryPath> trackedPaths = workspace.selectTrackedPaths(readings.values());
    for (RepositoryPath path : paths) {
      Path local = directory.resolve(path.toString());
      if (Stream.of(local, mayBeAbsent ? local : root.resolve(path.toString()))
          .allMatch(file ->
              Files.exists(file, NOFOLLOW_LINKS) || trackedPaths.contains(readings.get(file)))) {
        throw new CommandException(
            ExitCode.USAGE,
            "path=%s is ambiguous here, since a path starts at the repository root; write %s, or run the command in %s"
                .formatted(
                    PitonException.quoteValue(path.isRoot() ? "." : path.toString()),
                    root.relativize(local),
                    root));
      }
    }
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
    warnOfExposedFiles(invocation, workspace.getMarks().getNewlyExposedPaths());
    warnOfIgnoredFiles(invocation, workspace);
    warnOfSavedFiles(invocation, workspace);
    if (!result.conflictPaths().isEmpty()) {
      throw new CommandException(
          ExitCode.CONFLICT, "review the conflicting files, then commit or land with --resolved");
    }
  }

  static void warnOfIgnoredFiles(Invocation invocation, Workspace workspace) {
    List<RepositoryPath> paths = workspace.getMarks().getNewlyIgnoredPaths();
    if (!paths.isEmpty()) {
      invocation.printWarning(
          "new files that the new base ignores are left out of commits: "
              + WorkspaceException.describePaths(paths)
              + "; piton add --force PATH includes one");
    }
  }

  static void warnOfExposedFiles(Invocation invocation, List<RepositoryPath> paths) {
    if (!paths.isEmpty()) {
      invocation.printWarning(
          "files that only earlier rules ignored are left out of commits: "
              + WorkspaceException.describePaths(paths)
              + "; piton add --force PATH includes them");
    }
  }

  static void warnOfSavedFiles(Invocation invocation, Workspace workspace) {
    if (workspace.hasSavedFiles()) {
      invocation.printWarning(
          ".piton/saved holds local files that obstructed an update; remove it once you have what you need");
    }
  }

  /**
   * Lists on standard error the files that a commit added or deleted, and those that it left out.
   */
  static void reportNewFiles(Invocation invocation, Workspace workspace) {
    WorkspaceStatus status = workspace.findLastStatus();
    List<RepositoryPath> newlyExposedPaths = workspace.getMarks().getNewlyExposedPaths();
    if (status == null) {
      warnOfExposedFiles(invocation, newlyExposedPaths);
      return;
    }
    listFiles(invocation.getStderr(), "new", status.listNewFiles());
    listFiles(invocation.getStderr(), "deleted", status.listDeletedFiles());
    warnOfExposedFiles(
        invocation, newlyExposedPaths.isEmpty() ? status.scan().exposedPaths() : newlyExposedPaths);
    if (!status.scan().outsidePaths().isEmpty()) {
      invocation.printWarning(
          "files outside the checked-out paths were left out: "
              + WorkspaceException.describePaths(status.scan().outsidePaths())
              + "; piton update --add PATH includes them");
    }
    if (!status.scan().nestedPaths().isEmpty()) {
      invocation.printWarning(
          "nested repositories were left out: "
              + WorkspaceException.describePaths(status.scan().nestedPaths())
              + "; piton add --force PATH includes their files");
    }
  }

  private static void listFiles(Output stderr, String kind, List<RepositoryPath> paths) {
    paths.stream()
        .limit(MAX_LISTED_FILE_COUNT)
        .forEach(
            path -> stderr.printLine("piton: " + kind + " file: " + TerminalText.quotePath(path)));
    if (paths.size() > MAX_LISTED_FILE_COUNT) {
      stderr.printLine(
          "piton: %d more %s files are not listed"
              .formatted(paths.size() - MAX_LISTED_FILE_COUNT, kind));
    }
    stderr.flush();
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
