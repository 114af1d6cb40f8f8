package dev.piton.bucket;

import dev.piton.io.Extensions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Opens buckets on S3. Its implementation and the SDK's 30 jars are in {@code lib/s3}, so that no
 * other start of a JVM pays for them.
 */
public interface S3Provider {
  /**
   * Everything that a client uses. It takes nothing from the environment.
   *
   * @param url {@code s3://NAME/PREFIX}
   * @param endpoint null for AWS's own in {@code region}
   */
  record Settings(URI url, @Nullable URI endpoint, String region, Path credentialsFile) {}

  /** Contacts no server. It takes about a second in a new JVM. */
  Bucket openBucket(Settings settings) throws IOException;

  static S3Provider load() throws IOException {
    return Extensions.loadService("s3", S3Provider.class)
        .orElseThrow(() -> new IOException("the installation lacks the jars in lib/s3"));
  }
}
