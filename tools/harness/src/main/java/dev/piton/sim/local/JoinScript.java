package dev.piton.sim.local;

import static java.util.Objects.requireNonNull;

import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts a host of a local cluster as an autoscaled one, with {@code piton serve --join} in place
 * of its configuration and certificate. It keeps its addresses, and the cluster tracks its process.
 */
final class JoinScript {
  private static final Duration TOKEN_VALIDITY = Duration.ofDays(8);

  private JoinScript() {}

  /** Returns a launcher whose executable ignores its arguments. */
  static NodeLauncher createLauncher(LocalCluster cluster, String name, NodeLauncher launcher)
      throws IOException {
    NodeConfig config = cluster.readConfig(name);
    Path token = Files.createTempFile(cluster.getDirectory(), name, ".token");
    Files.writeString(
        token,
        cluster
            .getAuthority()
            .readTokenIssuer()
            .issueHostToken("simulator", Instant.now().plus(TOKEN_VALIDITY)));
    List<Object> command =
        List.of(
            launcher.executable().toAbsolutePath(),
            "serve",
            "--name=" + name,
            "--join="
                + config.upstreams().stream().map(URI::toString).collect(Collectors.joining(",")),
            "--ca-file=" + config.keys().caCertificate(),
            "--token-file=" + token.toAbsolutePath(),
            "--data-directory=" + config.dataDirectory(),
            "--socket=" + requireNonNull(config.listeners().socket()),
            "--http=" + requireNonNull(config.listeners().http()));
    String script =
        "#!/bin/sh\nexec "
            + command.stream().map(JoinScript::quoteWord).collect(Collectors.joining(" "))
            + formatSize("--cache-memory", config.capacity().cacheMemoryBytes())
            + formatSize("--cache-disk", config.capacity().cacheDiskBytes())
            + "\n";
    Path file = Files.writeString(Path.of(token + ".sh"), script);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    return new NodeLauncher(file, launcher.environment());
  }

  private static String quoteWord(Object word) {
    return "'" + word.toString().replace("'", "'\\''") + "'";
  }

  private static String formatSize(String option, @Nullable Long bytes) {
    return bytes == null ? "" : " " + option + "=" + (bytes >> 10) + "KiB";
  }
}
