package dev.piton.cli.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.cli.dispatch.CommandRunner;
import dev.piton.client.HttpTransport;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import jdk.net.ExtendedSocketOptions;

/**
 * The warm JVM behind {@code bin/piton}. It serves the socket that the launcher bound, whose name
 * is the key of the callers that may share this process.
 *
 * <p>Commands run on platform threads: they block in file system calls, which on one core would
 * occupy the only carrier of virtual threads and stall every other command.
 */
public final class Daemon {
  private static final int WATCH_WINDOW_BYTES = 256 << 10;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ServerSocketChannel listener;
  private final Path home;
  private final CommandRunner runner = new CommandRunner();
  private final FileIdentity socketFile;
  private final FileIdentity buildIdFile;
  private final UserPrincipal owner;
  private final long key;
  private final CommandGroup shortCommands =
      new CommandGroup(HttpTransport.ReceiveWindows.DEFAULT.streamBytes());
  private final CommandGroup watches = new CommandGroup(WATCH_WINDOW_BYTES);
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("command-", 0).daemon().factory());
  private volatile long lastActivityNanos = System.nanoTime();

  private Daemon(ServerSocketChannel listener, Path socketPath, Path home) throws IOException {
    this.listener = listener;
    this.home = home;
    this.socketFile = FileIdentity.of(socketPath);
    this.buildIdFile = FileIdentity.of(home.resolve("lib/build-id"));
    this.owner = Files.getOwner(socketPath);
    this.key = Long.parseUnsignedLong(socketPath.getFileName().toString(), 16);
  }

  /** Returns when the daemon is idle or obsolete, and its last command has finished. */
  public static void serveCommands(Path socketPath, Path home)
      throws IOException, InterruptedException {
    if (!(System.inheritedChannel() instanceof ServerSocketChannel listener)) {
      throw new IOException(
          "standard input is not a listening socket; only bin/piton starts the daemon");
    }
    // inheritedChannel redirected the standard streams to /dev/null.
    System.setErr(new PrintStream(new FileOutputStream(socketPath + ".log", true), true, UTF_8));
    Daemon daemon = new Daemon(listener, socketPath, home);
    Thread acceptor =
        Thread.ofPlatform().name("acceptor").daemon().start(daemon::acceptConnections);
    Duration idleTimeout = Duration.ofSeconds(Long.getLong("piton.daemon.idle.seconds", 900));
    HeapGrowthLimiter heapLimiter = new HeapGrowthLimiter();
    try {
      boolean isServing = true;
      while (isServing) {
        heapLimiter.collectIfAboveThreshold();
        isServing = !acceptor.join(CHECK_INTERVAL) && daemon.isNeeded(idleTimeout);
      }
    } finally {
      daemon.stopListening();
    }
    acceptor.join();
    daemon.watches.drainCommands();
    daemon.shortCommands.drainCommands();
  }

  private boolean isNeeded(Duration idleTimeout) {
    boolean isActive =
        shortCommands.hasCommands()
            || watches.hasCommands()
            || System.nanoTime() - lastActivityNanos < idleTimeout.toNanos();
    return isActive && socketFile.isCurrent() && buildIdFile.isCurrent();
  }

  /** No launcher replaces the files while this daemon listens, so they are deleted first. */
  private void stopListening() throws IOException {
    try (listener) {
      if (socketFile.isCurrent()) {
        Path logPath = Path.of(socketFile.path() + ".log");
        if (logPath.toFile().length() == 0) {
          Files.deleteIfExists(logPath);
        }
        Files.deleteIfExists(socketFile.path());
      }
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        SocketChannel channel = listener.accept();
        executor.execute(() -> serveConnection(channel));
      }
    } catch (ClosedChannelException _) {
      // stopListening closed the listener.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serveConnection(SocketChannel channel) {
    try (channel) {
      if (channel.getOption(ExtendedSocketOptions.SO_PEERCRED).user().equals(owner)) {
        LauncherConnection connection = new LauncherConnection(channel);
        LauncherRequest request = connection.readRequest();
        boolean isWatch =
            request.arguments().getFirst().equals("watch")
                || request.arguments().contains("--watch");
        CommandGroup group = isWatch ? watches : shortCommands;
        // A launcher whose connection is closed here starts a JVM of its own at once.
        if (request.key() == key && group.tryAddCommand()) {
          try {
            new CommandSession(connection, home, group.getClients())
                .runCommand(request, runner, executor);
          } finally {
            group.removeCommand();
          }
        }
      }
    } catch (IOException _) {
      // The launcher is gone, so nobody is left to tell.
    } finally {
      lastActivityNanos = System.nanoTime();
    }
  }
}
