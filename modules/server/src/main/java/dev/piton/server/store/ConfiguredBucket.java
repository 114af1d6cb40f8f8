package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.DirectoryBucket;
import dev.piton.bucket.MountGuard;
import dev.piton.bucket.S3Provider;
import dev.piton.config.BucketConfig;
import dev.piton.store.archive.BucketOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Opens the bucket of a configuration on first use. Thread-safe. */
public final class ConfiguredBucket implements BucketOptions.Opener {
  private final BucketConfig config;
  private final @Nullable Path stateDirectory;
  private @Nullable S3Provider provider;
  private @Nullable Bucket bucket;

  public ConfiguredBucket(BucketConfig config) {
    this(config, null);
  }

  /** {@code stateDirectory} is that of a store, which may write to the bucket. */
  public ConfiguredBucket(BucketConfig config, @Nullable Path stateDirectory) {
    this.stateDirectory = stateDirectory;
    this.config = config;
  }

  @Override
  public synchronized Bucket openBucket() throws IOException {
    if (bucket == null) {
      Optional<Path> directory = config.findDirectory();
      bucket = directory.isPresent() ? openDirectory(directory.get()) : openS3Bucket();
    }
    return bucket;
  }

  private Bucket openDirectory(Path root) {
    return new DirectoryBucket(
        root,
        stateDirectory == null
            ? null
            : new MountGuard(root, stateDirectory.resolve("bucket-mount")));
  }

  private Bucket openS3Bucket() throws IOException {
    if (provider == null) {
      provider = S3Provider.load();
    }
    return provider.openBucket(
        new S3Provider.Settings(
            config.url(),
            config.endpoint(),
            requireNonNull(config.region()),
            requireNonNull(config.credentialsFile())));
  }
}
