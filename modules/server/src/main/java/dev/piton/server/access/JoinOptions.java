package dev.piton.server.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.config.NodeConfig;
import dev.piton.model.Digest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a host needs to join.
 *
 * @param name null for one that is derived from the machine and the data directory
 * @param regionUrls region caches, or names that stand for several
 */
public record JoinOptions(
    @Nullable String name,
    List<URI> regionUrls,
    Path caFile,
    Path tokenFile,
    Path dataDirectory,
    NodeConfig.Listeners listeners,
    NodeConfig.Capacity capacity) {
  private static final int MAX_HOST_NAME_LENGTH = 54;

  /** The default has a hash, since machines from one image may have the same host name. */
  public String readName() throws IOException {
    if (name != null) {
      return name;
    }
    String hostName = Files.readString(Path.of("/proc/sys/kernel/hostname"), ISO_8859_1).strip();
    String identity =
        Files.readString(Path.of("/proc/sys/kernel/random/boot_id")) + hostName + dataDirectory;
    String prefix = hostName.replaceAll("^[^A-Za-z0-9]+|[^A-Za-z0-9-].*", "");
    return (prefix.isEmpty()
            ? "host"
            : prefix.substring(0, Math.min(prefix.length(), MAX_HOST_NAME_LENGTH)))
        + "-"
        + Digest.compute(identity.getBytes(UTF_8)).toString().substring(0, 8);
  }
}
