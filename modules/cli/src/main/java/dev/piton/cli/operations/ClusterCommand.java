package dev.piton.cli.operations;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code piton cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterCommand.Start.class,
      ClusterStatusCommand.class,
      ClusterCommand.Down.class
    })
public final class ClusterCommand {
  static NodeLauncher createLauncher(Invocation invocation) {
    return new NodeLauncher(invocation.getExecutable(), invocation.getEnvironment());
  }

  @Command(name = "start", description = "Start one stopped node, without waiting for it.")
  static final class Start implements Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's directory.")
    private Path directory;

    @Parameters(index = "1", paramLabel = "NODE", description = "A name such as store-0.")
    private String nodeName;

    @Override
    public void run(Invocation invocation) throws Exception {
      LocalCluster cluster = LocalCluster.open(directory);
      try {
        cluster.startNode(nodeName, createLauncher(invocation));
      } catch (IllegalArgumentException e) {
        throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
      }
    }
  }

  @Command(name = "down", description = "Stop every node, and keep the data.")
  static final class Down implements Subcommand {
    @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
    private Path directory;

    @Override
    public void run(Invocation invocation) throws Exception {
      LocalCluster.open(directory).stop();
    }
  }
}
