package dev.piton.cli.git;

import dev.piton.api.Revision;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.git.GitExporter;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code piton export}. */
@Command(
    name = "export",
    description = "Write main as a `git fast-import` stream for refs/heads/main.")
public final class ExportCommand implements Subcommand {
  @Option(
      names = "--after",
      paramLabel = "REV",
      description = "Write only the later changesets, each with a Piton-Changeset trailer.")
  private @Nullable Revision after;

  @Option(
      names = "--parent",
      paramLabel = "COMMIT",
      converter = CommitConverter.class,
      description = "The Git commit that holds --after. Needed unless that is 0.")
  private @Nullable GitCommitId parent;

  static final class CommitConverter implements ITypeConverter<GitCommitId> {
    @Override
    public GitCommitId convert(String text) {
      try {
        return new GitCommitId(text);
      } catch (PitonException _) {
        throw new TypeConversionException(
            PitonException.quoteValue(text) + " is not a full commit id; use `git rev-parse`");
      }
    }
  }

  @Override
  public void run(Invocation invocation) throws IOException {
    if (invocation.getStdout().isTerminal()) {
      throw new CommandException(
          ExitCode.USAGE, "the stream is binary; use `piton export | git -C DIR fast-import`");
    }
    OutputStream output = invocation.getStdout().getStream();
    GitExporter.requireDone(output);
    if (after == null
        ? parent != null
        : parent == null && !after.equals(new Revision.Sequence(0))) {
      throw new CommandException(ExitCode.USAGE, "--after and --parent need each other");
    }
    try (ProgressReporter reporter = invocation.startProgress()) {
      GitExporter.Listener listener = createListener(invocation, reporter);

      if (after == null) {
        GitExporter.exportMain(invocation.getRepository(), output, listener);
      } else {
        GitExporter.exportAfter(invocation.getRepository(), after, parent, output, listener);
      }
    }
  }

  private static GitExporter.Listener createListener(
      Invocation invocation, ProgressReporter reporter) {
    return new GitExporter.Listener() {
      @Override
      public void onExported(long sequence, long tipSequence) {
        reporter.updateStatus(() -> "Exported " + sequence + " of " + tipSequence + " changesets");
      }

      @Override
      public void onSubstituted(RepositoryPath path) {
        invocation
            .getStderr()
            .printLine(
                "piton: warning: Git rejects "
                    + TerminalText.quotePath(path)
                    + ", so it is exported under another name or mode");
      }
    };
  }
}
