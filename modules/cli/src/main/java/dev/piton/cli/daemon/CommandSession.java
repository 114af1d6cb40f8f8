package dev.piton.cli.daemon;

import dev.piton.cli.dispatch.CommandRunner;
import dev.piton.cli.framework.ClientPool;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs one launcher's command on the constructing thread, and interrupts it on cancellation. */
final class CommandSession {
  private final LauncherConnection connection;
  private final Path home;
  private final ClientPool clients;
  private final Thread commandThread = Thread.currentThread();

  /** Guarded by this. The thread is pooled, so a late interrupt would hit another command. */
  private boolean isFinished;

  CommandSession(LauncherConnection connection, Path home, ClientPool clients) {
    this.home = home;
    this.clients = clients;
    this.connection = connection;
  }

  void runCommand(LauncherRequest request, CommandRunner runner, Executor executor)
      throws IOException {
    ExitCode lostExitCode = isLand(request) ? ExitCode.LAND_OUTCOME_UNKNOWN : ExitCode.UNAVAILABLE;
    connection.sendStarted(lostExitCode.getValue());
    executor.execute(() -> {
      connection.awaitCancellation();
      cancelCommand();
    });
    int exitCode;
    try {
      Invocation invocation = createInvocation(request);
      // On an interrupted thread, the write would close the channel before the command has cleaned
      // up.
      invocation.setPublicationListener(changeset ->
          CompletableFuture.runAsync(() -> connection.sendPublishing(changeset), executor).join());
      exitCode = runner.runCommand(request.arguments(), invocation);
    } finally {
      markFinished();
    }
    connection.sendExit(exitCode);
  }

  private static boolean isLand(LauncherRequest request) {
    return request.arguments().getFirst().equals("land");
  }

  /** These commands record that their result was delivered. */
  private static boolean confirmsOutput(LauncherRequest request) {
    return isLand(request) || request.arguments().getFirst().equals("revert");
  }

  private Invocation createInvocation(LauncherRequest request) {
    return new Invocation(
        request.workingDirectory(),
        request.environment(),
        new Output(
            new BufferedOutputStream(
                confirmsOutput(request)
                    ? connection.openAcknowledgedStdout()
                    : connection.openStdout(),
                LauncherConnection.MAX_FRAME_BYTES),
            request.isStdoutTerminal()),
        new Output(connection.openStderr(), request.isStderrTerminal()),
        home,
        clients);
  }

  private synchronized void cancelCommand() {
    if (!isFinished) {
      commandThread.interrupt();
    }
  }

  private synchronized void markFinished() {
    isFinished = true;
    Thread.interrupted();
  }
}
