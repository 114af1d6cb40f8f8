package dev.piton.cli.git;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.git.GitExporter;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code piton export}. */
@Command(
    name = "export",
    description = "Write main as a `git fast-import` stream for refs/heads/main.")
public final class ExportCommand implements Subcommand {
  @Override
  public void run(Invocation invocation) throws IOException {
    if (invocation.getStdout().isTerminal()) {
      throw new CommandException(
          ExitCode.USAGE, "the stream is binary; use `piton export | git -C DIR fast-import`");
    }
    try (ProgressReporter reporter = invocation.startProgress()) {
      GitExporter.exportMain(
          invocation.getRepository(),
          invocation.getStdout().getStream(),
          new GitExporter.Listener() {
            @Override
            public void onExported(long sequence, long tipSequence) {
              reporter.updateStatus(
                  () -> "Exported " + sequence + " of " + tipSequence + " changesets");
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
          });
    }
  }
}
