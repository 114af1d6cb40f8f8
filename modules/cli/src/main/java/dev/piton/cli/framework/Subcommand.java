package dev.piton.cli.framework;

/**
 * A picocli-annotated command that does work.
 *
 * <p>A command may run in the daemon, beside commands of other callers. It therefore takes
 * everything about its caller from the {@link Invocation}, and never uses {@code System.out},
 * {@code System.getenv}, {@code System.exit} or a relative path. Options of type {@link
 * java.nio.file.Path} arrive absolute.
 *
 * <p>An instance runs one invocation at a time and is then reused, so its only mutable fields are
 * options and parameters, which picocli resets.
 */
public interface Subcommand {
  /** Returns normally for exit code 0. {@link ExitCode#forFailure} maps what it throws. */
  void run(Invocation invocation) throws Exception;
}
