package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.ReloadingFile;
import dev.piton.config.Role;
import dev.piton.mount.MountService;
import dev.piton.server.HostRoutes;
import dev.piton.server.Node;
import dev.piton.server.observability.LogConfigurator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Run one node in the foreground.",
      "The log goes to standard error, one JSON object per line. SIGTERM drains the node."
    })
public final class ServeCommand implements Subcommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's configuration.")
  private Path configFile;

  /**
   * Lets one request id be followed through every tier. Off by default, because each request then
   * writes a line of about 400 bytes; turn it on to debug a node. See journal/design-review.md.
   */
  @Option(
      names = "--log-requests",
      description =
          "Log every request, not only writes, failures and slow requests. Also set by PITON_DEBUG.")
  private boolean logsRequests;

  private Function<MountService, HostRoutes> hostRoutes = _ -> HostRoutes.NONE;

  public void setHostRoutes(Function<MountService, HostRoutes> hostRoutes) {
    this.hostRoutes = hostRoutes;
  }

  @Override
  public void run(Invocation invocation) throws IOException {
    ReloadingFile<NodeConfig> config = new ReloadingFile<>(configFile, NodeConfigFile::read);
    checkProfile(config.getValue().role());
    LogConfigurator.startLogging(
        config.getValue().name(),
        invocation.getStderr().getStream(),
        logsRequests || invocation.getVariable("PITON_DEBUG").isPresent());
    MountService mounts =
        new MountService(
            config.getValue().dataDirectory(),
            invocation.getExecutable().resolveSibling("../libexec/piton-mount-helper").normalize());
    Node.runNode(config, hostRoutes.apply(mounts), invocation.getExecutable());
  }

  /** The launcher chose the JVM's options, among them the heap size, without a TOML parser. */
  private void checkProfile(Role role) {
    String expected =
        switch (role) {
          case STORE, HOST -> role.getWireName();
          case CENTRAL, REGION -> "cache";
        };
    String actual = System.getProperty("piton.profile", expected);
    if (!actual.equals(expected)) {
      throw new ConfigException(
          configFile,
          "the JVM has the options of profile=%s; write role = \"%s\" on one line of a regular file, without escapes"
              .formatted(actual, role.getWireName()));
    }
  }
}
