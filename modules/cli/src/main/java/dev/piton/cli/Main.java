package dev.piton.cli;

import dev.piton.cli.daemon.Daemon;
import dev.piton.cli.dispatch.CommandRunner;
import dev.piton.cli.framework.ClientPool;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs one command in a JVM of its own, or the daemon. The script {@code piton-java} sets the
 * properties.
 */
public final class Main {
  private static final int OUTPUT_BUFFER_BYTES = 64 * 1024;

  /** How long a command may clean up, or a node drain, after SIGINT or SIGTERM. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(60);

  private Main() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    disableLibraryProbes();
    openJarsLater();
    boolean isDaemon = arguments.length == 2 && arguments[0].equals("--daemon");
    if (isDaemon) {
      Daemon.serveCommands(Path.of(arguments[1]), getHome());
      System.exit(0);
    }

    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Thread commandThread = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> cancelCommand(commandThread, exitCode), "cancel"));
    // The JVM's exit would wait 300 ms for a client's selector thread, which is in a native call.
    try (ClientPool clients = new ClientPool()) {
      exitCode.complete(
          new CommandRunner()
              .runCommand(List.of(arguments), createInvocation(clients).withStdin(System.in)));
    } catch (Error e) {
      commandThread.getUncaughtExceptionHandler().uncaughtException(commandThread, e);
      exitCode.complete(1);
    }
    System.exit(exitCode.join());
  }

  /** Presets values that libraries would otherwise detect during a JVM's first command. */
  private static void disableLibraryProbes() {
    // Jetty starts the platform MBean server to learn the size of a reference. The value only pads
    // its queues, and 16 references fill a cache line at either size.
    System.setProperty("org.eclipse.jetty.util.referencesPerCacheLine", "16");
  }

  /**
   * The class loader opens a jar on first use. Opening all of them keeps a long-running JVM on one
   * version when the distribution is replaced. It takes 100 ms, which a short command avoids.
   */
  private static void openJarsLater() {
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run)
        .execute(() -> ClassLoader.getSystemResource("absent"));
  }

  /** A command that completes despite a signal, as {@code serve} does after draining, exits 0. */
  private static void cancelCommand(Thread commandThread, CompletableFuture<Integer> exitCode) {
    if (exitCode.isDone()) {
      return;
    }
    commandThread.interrupt();
    if (exitCode.completeOnTimeout(1, CANCELLATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join()
        == 0) {
      Runtime.getRuntime().halt(0);
    }
  }

  private static Invocation createInvocation(ClientPool clients) {
    return new Invocation(
        Path.of(System.getProperty("piton.working.directory", "")).toAbsolutePath(),
        System.getenv(),
        new Output(
            new BufferedOutputStream(new StandardOutput(), OUTPUT_BUFFER_BYTES),
            Boolean.getBoolean("piton.stdout.terminal")),
        // A PrintStream ignores failed writes, so a lost warning does not change the exit code.
        new Output(
            new PrintStream(new FileOutputStream(FileDescriptor.err)),
            Boolean.getBoolean("piton.stderr.terminal")),
        getHome(),
        clients);
  }

  private static Path getHome() {
    return Path.of(System.getProperty("piton.home", "target/piton")).toAbsolutePath();
  }
}
