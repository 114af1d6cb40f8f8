package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.ReloadingFile;
import dev.piton.config.Role;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.mount.MountService;
import dev.piton.server.HostRoutes;
import dev.piton.server.Node;
import dev.piton.server.access.JoinOptions;
import dev.piton.server.observability.LogConfigurator;
import dev.piton.server.observability.ThreadFailures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Run one node in the foreground.",
      "The log goes to standard error, one JSON object per line. SIGTERM drains the node."
    })
public final class ServeCommand implements Subcommand {
  private static final class Source {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The node's configuration.")
    private Path configFile;

    @ArgGroup(exclusive = false)
    private @Nullable JoinArguments join;
  }

  @ArgGroup(multiplicity = "1")
  private Source source;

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
    if (source.join != null) {
      JoinOptions options = source.join.toOptions();
      Node.runJoinedHost(
          options,
          prepareNode(invocation, options.readName(), options.dataDirectory()),
          invocation.getExecutable());
      return;
    }
    ReloadingFile<NodeConfig> file = new ReloadingFile<>(source.configFile, NodeConfigFile::read);
    NodeConfig config = file.getValue();
    checkProfile(config.role());
    Node.runNode(
        file,
        prepareNode(invocation, config.name(), config.dataDirectory()),
        invocation.getExecutable());
  }

  /** Starts the log, and returns the routes that the node has if it is a host. */
  private HostRoutes prepareNode(Invocation invocation, String name, Path dataDirectory) {
    LogConfigurator.startLogging(
        name,
        invocation.getStderr().getStream(),
        logsRequests || invocation.getVariable("PITON_DEBUG").isPresent());
    ThreadFailures.installHandler();
    // Linking zstd takes 100 ms, which the first read of a file would wait for.
    Thread.ofPlatform()
        .name("zstd-linker")
        .daemon()
        .start(() -> StoredObject.create(ObjectKind.BLOB, new byte[1024]).decode());
    return hostRoutes.apply(
        new MountService(
            dataDirectory,
            invocation
                .getExecutable()
                .resolveSibling("../libexec/piton-mount-helper")
                .normalize()));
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
          source.configFile,
          "the JVM has the options of profile=%s; write role = \"%s\" on one line of a regular file, without escapes"
              .formatted(actual, role.getWireName()));
    }
  }
}
