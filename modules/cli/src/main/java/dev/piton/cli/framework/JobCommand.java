package dev.piton.cli.framework;

import java.nio.file.Path;

/**
 * A command of the main job, whose usual command lines bypass picocli. Building its model would
 * delay a JVM's first command and each further concurrent one, and parsing with it is an eighth of
 * a {@code cat}'s CPU time. See journal/checkout-timeline.md.
 */
public interface JobCommand extends Subcommand {
  /**
   * Sets the fields of a new instance exactly as picocli would. If it returns false or throws
   * {@link dev.piton.model.PitonException}, picocli parses the command line and reports the error.
   */
  boolean assignArguments(JobArguments arguments, Path workingDirectory);
}
