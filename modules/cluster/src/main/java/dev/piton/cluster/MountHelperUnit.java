package dev.piton.cluster;

/** Formats the service unit of the privileged helper beside a host, which jobs' mounts need. */
final class MountHelperUnit {
  private MountHelperUnit() {}

  static String getFileName(NodeSpec host) {
    return "piton-" + host.name() + "-mounts.service";
  }

  /**
   * It starts after the host, whose data directory names its user, and does not restart with it. It
   * needs no directive for its file system, since it makes its own directory its root.
   */
  static String format(TopologyFile file, NodeSpec host) {
    return """
    [Unit]
    Description=Piton mount helper of %s
    After=%s
    StartLimitIntervalSec=0

    [Service]
    ExecStart="%s" "%s"
    Restart=always
    RestartSec=2
    NoNewPrivileges=yes
    RestrictAddressFamilies=AF_UNIX

    [Install]
    WantedBy=multi-user.target
    """
        .formatted(
            host.name(),
            SystemdUnit.getFileName(host),
            file.installDirectory().resolve("libexec/piton-mount-helper"),
            host.dataDirectory());
  }
}
