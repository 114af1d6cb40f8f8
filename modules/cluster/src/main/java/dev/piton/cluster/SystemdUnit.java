package dev.piton.cluster;

import dev.piton.config.BucketConfig;
import dev.piton.config.Role;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Formats a node's service unit. {@link TopologyFile} admits no path that needs escaping. */
final class SystemdUnit {
  static final Path STATE_ROOT = Path.of("/var/lib");
  private static final Path RUNTIME_ROOT = Path.of("/run");

  private SystemdUnit() {}

  static String getFileName(NodeSpec node) {
    return "piton-" + node.name() + ".service";
  }

  static String format(TopologyFile file, NodeSpec node) {
    var directory = new NodeDirectory(file.configDirectory().resolve(node.name()));
    return """
    [Unit]
    Description=Piton %s node %s
    Wants=network-online.target
    After=network-online.target
    StartLimitIntervalSec=0

    [Service]
    User=%s
    ExecStart="%s" serve --config "%s"
    Restart=always
    RestartSec=2
    TimeoutStopSec=45
    LimitNOFILE=1048576
    NoNewPrivileges=yes
    PrivateTmp=yes
    ProtectSystem=strict
    %s
    [Install]
    WantedBy=multi-user.target
    """
        .formatted(
            node.role().getWireName(),
            node.name(),
            file.user(),
            file.installDirectory().resolve("bin/piton"),
            directory.getConfigFile(),
            formatNodeDirectives(node, directory, file.topology().bucket()));
  }

  private static String formatNodeDirectives(
      NodeSpec node, NodeDirectory directory, @Nullable BucketConfig bucket) {
    StringBuilder text = new StringBuilder();
    text.append(formatWritable("StateDirectory", STATE_ROOT, node.dataDirectory()));
    // systemd resets the mode at each start. The node itself takes the rest of others' access.
    text.append("StateDirectoryMode=0711\n");
    if (node.role() == Role.STORE) {
      // With "-", the unit also starts if a copy has omitted the empty directory.
      text.append("ReadWritePaths=\"-")
          .append(directory.getKeyFiles().getStartedEpochsDirectory())
          .append("\"\n");
      if (bucket != null) {
        bucket
            .findDirectory()
            .ifPresent(path -> text.append("ReadWritePaths=\"-").append(path).append("\"\n"));
      }
    }
    Path socket = node.listeners().socket();
    if (socket != null && socket.getParent() != null) {
      text.append(formatWritable("RuntimeDirectory", RUNTIME_ROOT, socket.getParent()));
      // Containers bind-mount the socket's directory, so it must outlive a restart.
      text.append("RuntimeDirectoryPreserve=yes\n");
    }
    if (node.heapBytes() != null) {
      text.append("Environment=PITON_JAVA_OPTIONS=")
          .append(NodeLauncher.formatHeapOption(node.heapBytes()))
          .append('\n');
    }
    return text.toString();
  }

  /** systemd creates a directory under {@code root}; any other one must exist. */
  private static String formatWritable(String directive, Path root, Path directory) {
    return directory.startsWith(root) && !directory.equals(root)
        ? directive + "=\"" + root.relativize(directory) + "\"\n"
        : "ReadWritePaths=\"" + directory + "\"\n";
  }
}
