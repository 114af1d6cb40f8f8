package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.Deployment;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton deploy}. */
@Command(
    name = "deploy",
    description = {
      "Write each node's configuration, keys and systemd unit from a topology file.",
      "Once the stores of a new deployment have started, run `piton cluster init DIR`.",
      "A second run on the same DIR changes only what differs, and lists what to do on each machine."
    })
public final class DeployCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "TOPOLOGY", description = "The topology file, in TOML.")
  private Path topologyFile;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description = "The output directory. It holds secrets.")
  private Path outputDirectory;

  @Option(
      names = "--renew",
      description = "Reissue every certificate, not only those that expire within 90 days.")
  private boolean renewCertificates;

  @Mixin private RegionMajorityOption majority;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws Exception {
    if (!majority.isAllowed) {
      Deployment.checkLayout(topologyFile, outputDirectory);
    }
    Deployment.write(
        topologyFile,
        outputDirectory,
        renewCertificates,
        deployment -> {
          printDeployment(deployment, invocation);
          invocation.getStdout().flush();
        });
    if (Deployment.declaresRoundTrips(topologyFile)) {
      invocation.printWarning(
          "min_round_trip_ms has no effect: the stores confirm every read of main");
    }
  }

  private void printDeployment(Deployment deployment, Invocation invocation) {
    if (json.isEnabled()) {
      invocation.getStdout().printJson(deployment);
      return;
    }
    TextTable table = new TextTable("NODE", "ADDRESS", "ACTION", "FILES WRITTEN");
    for (Deployment.NodeUpdate node : deployment.nodes()) {
      table.addRow(node.name(), node.address(), node.action(), String.join(" ", node.files()));
    }
    deployment.removedNodes().forEach(name -> table.addRow(name, null, "remove", ""));
    table.printTo(invocation.getStdout());
    invocation.getStdout().printLine("\n" + deployment.layout());
  }
}
