package dev.piton.cli.operations;

import static java.util.Objects.requireNonNull;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfigFile;
import dev.piton.model.ChangesetId;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.server.backup.BackupManifest;
import dev.piton.server.store.StoreRestorer;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton restore}. */
@Command(
    name = "restore",
    description = "Create a cluster, or one store's data, from the backup in DIR.")
public final class RestoreCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = "The backup's directory.")
  private Path directory;

  @Option(
      names = "--cluster",
      paramLabel = "NEW_DIR",
      description = "Create a local cluster for `piton cluster up`.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Fill the empty data directory of a newly deployed store.")
  private @Nullable Path configFile;

  @Mixin private JsonOption json;

  record Summary(ChangesetId changeset, long sequence) {}

  @Override
  public void run(Invocation invocation) throws IOException {
    if ((clusterDirectory == null) == (configFile == null)) {
      throw new CommandException(
          ExitCode.USAGE,
          "give exactly one of --cluster and --config to restore a backup; piton discard PATH restores a workspace's files");
    }
    if (configFile != null) {
      StoreRestorer.markIncomplete(NodeConfigFile.read(configFile));
    }
    BackupManifest manifest;
    try (BackupDirectory backup = BackupDirectory.openForReading(directory);
        ProgressReporter progress = invocation.startProgress()) {
      progress.updateStatus(() -> "Checking files");
      manifest = backup.verifyDatabase();
      LocalCluster.StoreInitializer initializer =
          config -> {
            progress.updateStatus(() -> "Restoring " + config.name());
            StoreRestorer.restoreStore(backup, manifest, config, clusterDirectory != null);
          };
      if (clusterDirectory != null) {
        LocalCluster.create(clusterDirectory, ClusterShape.DEFAULT, initializer);
      } else {
        initializer.initializeStore(NodeConfigFile.read(requireNonNull(configFile)));
      }
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Summary(manifest.changeset(), manifest.sequence()));
    } else {
      invocation
          .getStdout()
          .printLine(
              "Restored sequence %d (%s)".formatted(manifest.sequence(), manifest.changeset()));
    }
  }
}
