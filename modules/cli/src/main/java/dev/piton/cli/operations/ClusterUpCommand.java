package dev.piton.cli.operations;

import static java.util.Objects.requireNonNullElse;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.BucketConfig;
import dev.piton.server.store.ConfiguredBucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "up",
    description = "Create a cluster in DIR, or restart the one there, and wait until it is ready.")
final class ClusterUpCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = "The cluster's directory.")
  private Path directory;

  @Option(names = "--stores", paramLabel = "N", description = "Stores (default: 3).")
  private @Nullable Integer storeCount;

  @Option(names = "--centrals", paramLabel = "N", description = "Central caches (default: 1).")
  private @Nullable Integer centralCount;

  @Option(
      names = "--store-regions",
      paramLabel = "N",
      description = "Spread the stores and central caches over N regions (default: 1).")
  private @Nullable Integer storeRegionCount;

  @Option(
      names = "--leader-region",
      paramLabel = "R",
      description = "The region in which the leader should run.")
  private @Nullable Integer leaderRegion;

  @Option(names = "--regions", paramLabel = "N", description = "Regions (default: 2).")
  private @Nullable Integer regionCount;

  @Option(
      names = "--region-caches",
      paramLabel = "N",
      description = "Caches per region (default: 1).")
  private @Nullable Integer cachesPerRegion;

  @Option(names = "--hosts", paramLabel = "N", description = "Hosts per region (default: 2).")
  private @Nullable Integer hostsPerRegion;

  @Option(
      names = "--host-heap",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Heap of a host (default: 256MiB).")
  private @Nullable Long hostHeapBytes;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Heap of every other node (default: 1GiB).")
  private @Nullable Long serverHeapBytes;

  @Option(
      names = "--bucket",
      paramLabel = "FILE",
      description = "Back up continuously to the bucket that this file describes.")
  private @Nullable Path bucketFile;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws Exception {
    BucketConfig bucket = bucketFile == null ? null : checkBucket(bucketFile);
    LocalCluster cluster =
        LocalCluster.exists(directory)
            ? openCluster()
            : LocalCluster.create(directory, applyOptions(ClusterShape.DEFAULT));
    if (bucket != null) {
      cluster.setBucket(bucket);
    }
    try (ProgressReporter progress = invocation.startProgress()) {
      cluster.start(
          ClusterCommand.createLauncher(invocation), line -> progress.updateStatus(() -> line));
    }
    ClusterStatusCommand.printStatus(cluster.readStatus(), json, invocation.getStdout());
    if (!json.isEnabled()) {
      invocation
          .getStdout()
          .printLine(
              "\nSet PITON_URL to a host's URL, and PITON_TOKEN to the token in "
                  + TerminalText.quotePath(directory.resolve("cluster.json")));
    }
  }

  private static BucketConfig checkBucket(Path file) throws IOException {
    BucketConfig bucket = BucketConfig.readFile(file);
    if (bucket.findDirectory().isPresent()) {
      Files.createDirectories(
          bucket.findDirectory().get(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    new ConfiguredBucket(bucket).openBucket().checkAccess("cluster-up-" + UUID.randomUUID());
    return bucket;
  }

  private LocalCluster openCluster() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    ClusterShape shape = cluster.getShape();
    if (!applyOptions(shape).equals(shape)) {
      throw new CommandException(
          ExitCode.USAGE,
          directory
              + " holds a cluster with "
              + shape.formatOptions()
              + "; omit the options to restart it");
    }
    return cluster;
  }

  private ClusterShape applyOptions(ClusterShape defaults) {
    try {
      return new ClusterShape(
          requireNonNullElse(storeCount, defaults.storeCount()),
          requireNonNullElse(centralCount, defaults.centralCount()),
          requireNonNullElse(regionCount, defaults.regionCount()),
          requireNonNullElse(cachesPerRegion, defaults.cachesPerRegion()),
          requireNonNullElse(hostsPerRegion, defaults.hostsPerRegion()),
          requireNonNullElse(hostHeapBytes, defaults.hostHeapBytes()),
          requireNonNullElse(serverHeapBytes, defaults.serverHeapBytes()),
          storeRegionCount != null ? storeRegionCount : defaults.storeRegionCount(),
          leaderRegion != null ? leaderRegion : defaults.leaderRegion());
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
  }
}
