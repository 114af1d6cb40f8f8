package dev.piton.cli.workspace;

import dev.piton.api.Caller;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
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
      description = "The changeset's message. Each further one is a paragraph.")
  private List<String> paragraphs = new ArrayList<>();

  @Option(
      names = {"-F", "--file"},
      paramLabel = "FILE",
      description = "Read the message from FILE; - is standard input.")
  private @Nullable String messageFile;

  @SuppressWarnings("UnusedVariable") // Every change is taken anyway.
  @Option(
      names = {"-a", "--all"},
      hidden = true)
  private boolean takesAll;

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

  /** Precedes every other call. */
  void readMessage(Invocation invocation) {
    if (messageFile != null && !paragraphs.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, "-F excludes -m");
    }
    message =
        messageFile != null
            ? MessageFile.readMessage(invocation, messageFile)
            : paragraphs.isEmpty() ? null : String.join("\n\n", paragraphs);
  }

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
