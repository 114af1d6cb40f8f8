package dev.piton.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** An S3 server on loopback. Without {@code minio} in the PATH, the test is skipped. */
public final class Minio implements AutoCloseable {
  private static final String SECRET = "secret-of-the-test";

  private final ScratchDirectory scratch = ScratchDirectory.create();
  private final RunningCommand server;
  private final String endpoint;

  public Minio() throws IOException {
    assumeTrue(
        TestCommand.of("sh", "-c", "command -v minio").run().exitCode() == 0,
        "minio is not installed");
    Path data = scratch.getPath().resolve("data");
    Files.createDirectories(data.resolve("test"));
    // A cluster's ports are reserved against every other test.
    endpoint =
        LocalCluster.create(scratch.getPath().resolve("ports"), ClusterShape.of(1, 0, 0, 1, 0))
            .getNode("store-0")
            .url()
            .toString();
    server =
        TestCommand.of(
                "minio",
                "server",
                "--quiet",
                "--address",
                URI.create(endpoint).getAuthority(),
                "--certs-dir",
                scratch.getPath().resolve("certs"),
                data)
            .withVariables(
                Map.of(
                    "MINIO_UPDATE",
                    "off",
                    "MINIO_BROWSER",
                    "off",
                    "MINIO_ROOT_USER",
                    "tester",
                    "MINIO_ROOT_PASSWORD",
                    SECRET))
            .withTimeout(Duration.ofMinutes(30))
            .start();
    Polling.waitUntil(
        "MinIO's start",
        () ->
            TestCommand.of("curl", "-sf", "--noproxy", "*", endpoint + "/minio/health/cluster")
                    .run()
                    .exitCode()
                == 0);
  }

  /**
   * Returns a file for {@code --bucket}. Its credentials are as an editor on Windows saves them.
   */
  public Path writeBucketFile(String prefix, boolean hasValidSecret, String extraLines)
      throws IOException {
    Path directory = Files.createTempDirectory(scratch.getPath(), "config");
    Files.writeString(
        directory.resolve("credentials"),
        "\uFEFF[default]\r\naws_access_key_id = tester\r\n\r\naws_secret_access_key=%s\r\n"
            .formatted(hasValidSecret ? SECRET : "another-secret"));
    return Files.writeString(
        directory.resolve("bucket.toml"),
        """
        [bucket]
        url = "s3://test/%s"
        endpoint = "%s"
        region = "us-east-1"
        credentials_file = "credentials"
        %s
        """
            .formatted(prefix, endpoint, extraLines));
  }

  @Override
  public void close() {
    server.close();
    scratch.close();
  }
}
