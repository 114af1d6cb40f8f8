package dev.piton.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A configuration file, key file or data directory that cannot be used. Names the file. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(Path file, String problem) {
    this(file, problem, null);
  }

  public ConfigException(Path file, String problem, @Nullable Throwable cause) {
    super(file + ": " + problem, cause);
  }
}
