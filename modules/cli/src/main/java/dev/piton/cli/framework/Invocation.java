package dev.piton.cli.framework;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.client.PitonClient;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The caller of one command. The umask, user and namespaces are absent because the JVM's are always
 * the caller's. Thread-safe.
 *
 * <p>Cancellation (SIGINT, SIGTERM, or the death of the launcher) interrupts the thread that runs
 * the command, once. The command then cleans up in {@code finally} blocks and returns or throws.
 */
public final class Invocation implements AutoCloseable {
  private final Path workingDirectory;
  private final Map<String, String> environment;
  private final Output out;
  private final Output err;
  private final Path home;
  private final ClientPool clients;
  private ClientPool.@Nullable Lease lease;

  /** {@code home} is the distribution's root. Both paths are absolute. */
  public Invocation(
      Path workingDirectory,
      Map<String, String> environment,
      Output out,
      Output err,
      Path home,
      ClientPool clients) {
    this.workingDirectory = workingDirectory;
    this.environment = environment;
    this.out = out;
    this.err = err;
    this.home = home;
    this.clients = clients;
  }

  public Path getWorkingDirectory() {
    return workingDirectory;
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  public Output getStdout() {
    return out;
  }

  public Output getStderr() {
    return err;
  }

  public void printWarning(String warning) {
    err.printLine("piton: warning: " + TerminalText.escapeLine(warning));
    err.flush();
  }

  /** Returns the value of an environment variable, treating a blank value as absent. */
  public Optional<String> getVariable(String name) {
    return Optional.ofNullable(environment.get(name))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  public String requireVariable(String name) {
    return getVariable(name)
        .orElseThrow(() ->
            new CommandException(
                ExitCode.USAGE, "the environment variable " + name + " is not set"));
  }

  /** Returns the client for PITON_URL, which other commands share and this one does not close. */
  public synchronized PitonClient getClient() {
    if (lease == null) {
      lease =
          clients.acquireClient(
              requireVariable("PITON_URL"),
              requireVariable("PITON_TOKEN"),
              getVariable("PITON_CA_FILE").map(workingDirectory::resolve).orElse(null));
    }
    return lease.getClient();
  }

  public Repository getRepository() {
    return getClient();
  }

  public Queries getQueries() {
    return getClient();
  }

  /** Returns the principal of writes. */
  public Caller getCaller() {
    return getClient().getCaller();
  }

  /** Returns {@code bin/piton}, for starting nodes and jobs as processes. */
  public Path getExecutable() {
    return home.resolve("bin/piton");
  }

  public ProgressReporter startProgress() {
    return new ProgressReporter(err, System::nanoTime);
  }

  /** Returns the client to its pool. */
  @Override
  public synchronized void close() {
    if (lease != null) {
      clients.releaseClient(lease);
      lease = null;
    }
  }
}
