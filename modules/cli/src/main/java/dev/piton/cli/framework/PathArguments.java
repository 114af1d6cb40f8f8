package dev.piton.cli.framework;

import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;

/** Converts the {@code PATH} arguments of commands. */
public final class PathArguments {
  public static final String EMPTY_PATH_MESSAGE = "the path is empty; . selects everything";

  private PathArguments() {}

  /** Throws INVALID_REQUEST for an empty {@code text}, which an unset shell variable yields. */
  public static RepositoryPath parsePath(String text) {
    if (text.isEmpty()) {
      throw PitonException.invalidRequest(EMPTY_PATH_MESSAGE);
    }
    return RepositoryPath.parseSelector(text);
  }
}
