package dev.piton.cli.framework;

import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;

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

  /** Parses the paths at which a token may write. */
  public static List<RepositoryPath> parseScopePaths(String option, List<String> paths) {
    // An unset shell variable must not grant the whole repository.
    if (paths.contains("")) {
      throw new CommandException(ExitCode.USAGE, option + " is empty; '.' is the whole repository");
    }
    return paths.stream().map(RepositoryPath::parseSelector).toList();
  }
}
