package dev.piton.cli.dispatch;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print the completion script for Bash and Zsh.",
    footer = "%nTo enable it: source <(piton completion)")
final class CompletionCommand implements Subcommand {
  @Override
  public void run(Invocation invocation) {
    invocation
        .getStdout()
        .print(AutoComplete.bash("piton", CommandParser.createForAll().getCommandLine()));
  }
}
