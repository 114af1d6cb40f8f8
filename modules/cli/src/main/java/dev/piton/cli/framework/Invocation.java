package dev.piton.cli.framework;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * The caller of one command. The umask, user and namespaces are absent because the JVM's are always
 * the caller's.
 *
 * <p>Cancellation (SIGINT, SIGTERM, or the death of the launcher) interrupts the thread that runs
 * the command, once. The command then cleans up in {@code finally} blocks and returns or throws.
 *
 * @param workingDirectory absolute
 * @param home the distribution's root directory
 */
public record Invocation(
    Path workingDirectory,
    Map<String, String> environment,
    InputStream in,
    Output out,
    Output err,
    Path home) {

  /** Returns the value of an environment variable, treating a blank value as absent. */
  public Optional<String> getVariable(String name) {
    return Optional.ofNullable(environment.get(name)).map(String::strip).filter(v -> !v.isEmpty());
  }

  /** Returns the client for PITON_URL, which the command does not close. */
  public Repository getRepository() {
    throw new CommandException(ExitCode.ERROR, "this build has no client");
  }

  /** Returns the server-side history operations of the same client. */
  public Queries getQueries() {
    return (Queries) getRepository();
  }

  /** Returns the principal of writes. */
  public Caller getCaller() {
    return Caller.ofToken(requireVariable("PITON_TOKEN"));
  }

  public String requireVariable(String name) {
    return getVariable(name)
        .orElseThrow(() ->
            new CommandException(
                ExitCode.USAGE, "the environment variable " + name + " is not set"));
  }

  /** Returns {@code bin/piton}, for starting nodes and jobs as processes. */
  public Path getExecutable() {
    return home.resolve("bin/piton");
  }

  public ProgressReporter startProgress() {
    return new ProgressReporter(err, System::nanoTime);
  }

  @Override
  public String toString() {
    // The environment holds the token.
    return "Invocation[workingDirectory=" + workingDirectory + "]";
  }
}
