package dev.piton.cli.dispatch;

import dev.piton.cli.framework.AgentServer;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.io.Extensions;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "mcp",
    description = "Serve the Model Context Protocol on standard input and output.")
final class McpCommand implements Subcommand {
  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    Extensions.loadService("mcp", AgentServer.class)
        .orElseThrow(() ->
            new CommandException(
                ExitCode.ERROR,
                "the MCP server is not installed: directory="
                    + Extensions.getDirectory("mcp")
                    + " lacks its jars"))
        .serveMessages(invocation, invocation.getStdin(), CommandRunner.getVersion());
  }
}
