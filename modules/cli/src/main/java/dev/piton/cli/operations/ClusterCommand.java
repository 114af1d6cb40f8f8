package dev.piton.cli.operations;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.HistoryInitializer;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code piton cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, or initialize and inspect a deployment.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterCommand.Init.class,
      ClusterCommand.Start.class,
      ClusterStatusCommand.class,
      ClusterCommand.Down.class
    })
public final class ClusterCommand {
  static NodeLauncher createLauncher(Invocation invocation) {
    return new NodeLauncher(invocation.getExecutable(), invocation.getEnvironment());
  }

  @Command(
      name = "init",
      description = {
        "Begin the history of a new deployment, once its stores have started.",
        "After a restore or an upgrade, it records the stores' history in DIR. A later run changes nothing, and exits 1 if the stores have lost that history."
      })
  static final class Init implements Subcommand {
    @Parameters(paramLabel = "DIR", description = "The directory that `piton deploy` wrote.")
    private Path directory;

    @Mixin private JsonOption json;

    record Summary(String history, String action) {}

    @Override
    public void run(Invocation invocation) throws Exception {
      HistoryInitializer.Result result;
      try (ProgressReporter progress = invocation.startProgress()) {
        progress.updateStatus(() -> "Waiting for the stores");
        result = HistoryInitializer.initializeCluster(directory);
      }
      if (json.isEnabled()) {
        String action = result.action().name().toLowerCase(Locale.ROOT);
        invocation.getStdout().printJson(new Summary(result.history(), action));
        return;
      }
      invocation
          .getStdout()
          .printLine(
              switch (result.action()) {
                case BEGUN -> "Began history " + result.history() + ". Back up authority/.";
                case RECORDED -> "Recorded history " + result.history() + ". Back up authority/.";
                case NONE -> "The stores have history " + result.history() + ".";
              });
    }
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
