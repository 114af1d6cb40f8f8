package dev.piton.cli.operations;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import dev.piton.config.Values;
import dev.piton.model.PitonException;
import dev.piton.server.access.JoinOptions;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code piton serve --join}. */
final class JoinArguments {
  @Option(
      names = "--join",
      required = true,
      paramLabel = "URLS",
      description =
          "Run a host without a node directory, under these region caches: https://HOST:PORT, separated by commas.")
  private String urls;

  @Option(
      names = "--ca-file",
      required = true,
      paramLabel = "FILE",
      description = "The deployment's ca.pem.")
  private Path caFile;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description =
          "A token that was issued with --host, or an OIDC token that a rule with --host accepts. It is read again when it changes.")
  private Path tokenFile;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "Holds the disk cache.")
  private Path dataDirectory;

  @Option(
      names = "--socket",
      required = true,
      paramLabel = "PATH",
      description = "The Unix socket for jobs.")
  private Path socket;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Also serve plain HTTP, on loopback.")
  private @Nullable String http;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique among the hosts (default: the machine's name and a hash).")
  private @Nullable String name;

  @Option(
      names = "--cache-memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Default: a quarter of the heap.")
  private @Nullable Long cacheMemoryBytes;

  @Option(
      names = "--cache-disk",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Default: a tenth of the file system.")
  private @Nullable Long cacheDiskBytes;

  JoinOptions toOptions() {
    Path socketPath = socket.toAbsolutePath().normalize();
    if (!Values.isValidSocketPath(socketPath)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--socket exceeds " + Values.MAX_SOCKET_PATH_BYTES + " bytes as an absolute path");
    }
    HostPort httpAddress = http == null ? null : parseOption("--http", http, HostPort::parse);
    if (httpAddress != null && !httpAddress.isLoopback()) {
      throw new CommandException(ExitCode.USAGE, "--http=" + httpAddress + " is not on loopback");
    }
    return new JoinOptions(
        name == null ? null : parseOption("--name", name, Values::parseName),
        Stream.of(urls.split(",", -1))
            .map(url -> parseOption("--join", url.strip(), Values::parseNodeUrl))
            .toList(),
        caFile.toAbsolutePath(),
        tokenFile.toAbsolutePath(),
        dataDirectory.toAbsolutePath().normalize(),
        new NodeConfig.Listeners(httpAddress, null, socketPath),
        new NodeConfig.Capacity(cacheMemoryBytes, cacheDiskBytes, null));
  }

  private static <T> T parseOption(String option, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          ExitCode.USAGE,
          option + "=" + PitonException.quoteValue(text) + ": " + e.getMessage(),
          e);
    }
  }
}
