package dev.piton.cli.operations;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Tip;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.BucketConfig;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfigFile;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.server.backup.BackupManifest;
import dev.piton.server.store.ConfiguredBucket;
import dev.piton.server.store.StoreRestorer;
import dev.piton.store.archive.BucketRestore;
import dev.piton.store.storage.CheckpointFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton restore}. */
@Command(
    name = "restore",
    description = "Create a cluster, or one store's data, from the backup in DIR or from a bucket.")
public final class RestoreCommand implements Subcommand {
  @Parameters(arity = "0..1", paramLabel = "DIR", description = "The backup's directory.")
  private @Nullable Path directory;

  @Option(
      names = "--bucket",
      paramLabel = "FILE",
      description = "Restore from the bucket that this file describes.")
  private @Nullable Path bucketFile;

  @Option(
      names = "--to-sequence",
      paramLabel = "N",
      description = "With --bucket: stop after this changeset (default: restore everything).")
  private @Nullable Long targetSequence;

  @Option(
      names = "--history",
      paramLabel = "NAME",
      description = "With --bucket: the history to restore, if it holds several.")
  private @Nullable String historyName;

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
    if ((directory == null) == (bucketFile == null)) {
      throw new CommandException(ExitCode.USAGE, "give exactly one of DIR and --bucket");
    }
    if (bucketFile == null && (targetSequence != null || historyName != null)) {
      throw new CommandException(ExitCode.USAGE, "--to-sequence and --history need --bucket");
    }
    if (targetSequence != null && targetSequence < 1) {
      throw new CommandException(ExitCode.USAGE, "--to-sequence must be at least 1");
    }
    if (configFile != null) {
      StoreRestorer.markIncomplete(NodeConfigFile.read(configFile));
    }
    Summary summary;
    try (ProgressReporter progress = invocation.startProgress()) {
      summary =
          directory != null
              ? restoreBackup(directory, progress, invocation.getStderr())
              : restoreBucket(BucketConfig.readFile(requireNonNull(bucketFile)), progress);
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(summary);
    } else {
      invocation
          .getStdout()
          .printLine(
              "Restored sequence %d (%s)".formatted(summary.sequence(), summary.changeset()));
    }
  }

  private Summary restoreBackup(Path backupDirectory, ProgressReporter progress, Output stderr)
      throws IOException {
    try (BackupDirectory backup = BackupDirectory.openForReading(backupDirectory)) {
      progress.updateStatus(() -> "Checking files");
      BackupManifest manifest = backup.verifyDatabase();
      Optional<String> notice = manifest.findEvictionNotice();
      if (notice.isPresent()) {
        stderr.printLine(notice.get());
      }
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
      stderr.printLine(
          "The backup has the policy of its time. Before you issue tokens, repeat later redactions; no trust rule gives a token until `piton trust confirm`.");
      return new Summary(manifest.changeset(), manifest.sequence());
    }
  }

  private Summary restoreBucket(BucketConfig bucket, ProgressReporter progress) throws IOException {
    progress.updateStatus(() -> "Reading the bucket");
    BucketRestore restore =
        new BucketRestore(new ConfiguredBucket(bucket).openBucket(), historyName, targetSequence);
    Tip tip =
        clusterDirectory != null
            ? restoreCluster(restore, bucket, clusterDirectory)
            : StoreRestorer.restoreStore(
                target -> restore.writeCheckpoint(target).changeset(),
                restore.getEpoch(),
                NodeConfigFile.read(requireNonNull(configFile)),
                false);
    return new Summary(tip.changeset(), tip.sequence());
  }

  /** Reads the bucket once, since the stores must start from one state and it may still grow. */
  private static Tip restoreCluster(BucketRestore restore, BucketConfig bucket, Path newDirectory)
      throws IOException {
    if (LocalCluster.exists(newDirectory)) {
      throw new ConfigException(newDirectory, "holds a cluster; a restore needs a new directory");
    }
    Path workDirectory =
        Files.createTempDirectory(Files.createDirectories(newDirectory), "restoring");
    try {
      Path checkpoint = workDirectory.resolve("checkpoint");
      Tip tip = restore.writeCheckpoint(checkpoint);
      StoreRestorer.Source copy =
          target -> {
            Files.createDirectory(target);
            for (Path file : FileOperations.listDirectory(checkpoint)) {
              FileOperations.syncPath(Files.copy(file, target.resolve(file.getFileName())));
            }
            return tip.changeset();
          };
      LocalCluster cluster =
          LocalCluster.create(
              newDirectory,
              ClusterShape.DEFAULT,
              config -> StoreRestorer.restoreStore(copy, restore.getEpoch(), config, true));
      if (!CheckpointFiles.readCatalog(checkpoint).listEvictedFiles().isEmpty()) {
        cluster.setBucket(bucket);
      }
      return tip;
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
  }
}
