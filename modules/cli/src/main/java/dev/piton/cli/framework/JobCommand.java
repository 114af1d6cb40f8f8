package dev.piton.cli.framework;

import java.nio.file.Path;

/**
 * A command of the main job, whose usual command lines bypass picocli. Its parse takes 0.6 ms
 * before the read of main, and each further concurrent command would build a model of its own.
 */
public interface JobCommand extends Subcommand {
  /**
   * Sets the fields of a new instance exactly as picocli would. If it returns false or throws
   * {@link dev.piton.model.PitonException}, picocli parses the command line and reports the error.
   */
  boolean assignArguments(JobArguments arguments, Path workingDirectory);
}
