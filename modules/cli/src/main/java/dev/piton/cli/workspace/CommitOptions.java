package dev.piton.cli.workspace;

import dev.piton.api.Caller;
import dev.piton.cli.framework.Invocation;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.commit.CommitRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that commit and land share. */
final class CommitOptions {
  @Parameters(
      paramLabel = "PATH",
      description =
          "Take only the local changes to these files or directories, from the repository root.")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "The changeset's message.")
  private @Nullable String message;

  @Option(
      names = "--author",
      paramLabel = "TEXT",
      description =
          "\"Name <address>\" (default: PITON_AUTHOR, GIT_AUTHOR_NAME, then the user name).")
  private @Nullable String author;

  @Option(
      names = "--require-unchanged",
      paramLabel = "PATH",
      description = "Land only if main has not touched this path since the base. Repeatable.")
  private List<RepositoryPath> requireUnchanged = new ArrayList<>();

  @Option(
      names = "--resolved",
      description = "Confirm that the files that status lists as unresolved were reviewed.")
  private boolean isResolved;

  /** Returns whether an option other than the message describes local changes. */
  boolean needsWorkspace() {
    return author != null || isResolved || !paths.isEmpty();
  }

  List<RepositoryPath> getRequireUnchanged() {
    return requireUnchanged;
  }

  @Nullable String getMessage() {
    return message;
  }

  boolean hasAuthor() {
    return author != null;
  }

  boolean hasMessage() {
    return message != null;
  }

  boolean isResolved() {
    return isResolved;
  }

  CommitRequest createRequest(Invocation invocation, Workspace workspace, Caller caller) {
    Workspaces.checkUnambiguousPaths(invocation, workspace, paths);
    Workspaces.checkUnambiguousGuards(invocation, workspace, requireUnchanged);
    return new CommitRequest(
        caller,
        Workspaces.findAuthor(invocation, author).orElseGet(() -> System.getProperty("user.name")),
        message,
        requireUnchanged,
        isResolved,
        paths);
  }
}
