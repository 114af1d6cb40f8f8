package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cluster.ClusterStatus;
import dev.piton.cluster.ClusterStatus.NodeStatus;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Show every node's state, and what is wrong.")
final class ClusterStatusCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = "The directory of a local cluster or a deployment.")
  private Path directory;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws Exception {
    printStatus(ClusterStatus.read(directory), json, invocation.getStdout());
  }

  static void printStatus(ClusterStatus status, JsonOption json, Output output) {
    if (json.isEnabled()) {
      output.printJson(status);
      return;
    }
    TextTable table =
        new TextTable("NODE", "ROLE", "REGION", "STATE", "SEQUENCE", "RELEASE", "PID", "URL");
    for (NodeStatus node : status.nodes()) {
      table.addRow(
          node.name(),
          node.leader() ? node.role() + " (leader)" : node.role(),
          node.region(),
          node.state(),
          node.sequence(),
          node.release(),
          node.pid(),
          node.url());
    }
    table.printTo(output);
    if (status.clusterVersion() != null) {
      output.printLine("\nCluster version: " + status.clusterVersion());
    }
    output.printLine("\n" + status.layout());
    output.printLine(status.problems().isEmpty() ? "\nNo problems." : "\nProblems:");
    status.problems().forEach(line -> output.printLine("  " + TerminalText.escapeLine(line)));
  }
}
