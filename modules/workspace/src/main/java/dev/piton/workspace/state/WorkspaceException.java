package dev.piton.workspace.state;

import dev.piton.model.PitonException;
import java.util.Collection;
import java.util.stream.Collectors;

/** The workspace's state forbids an operation, or the operation was cancelled. */
public final class WorkspaceException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_LISTED_PATH_COUNT = 20;

  public WorkspaceException(String message) {
    super(message);
  }

  /** Throws if the thread is interrupted, and leaves it interrupted. */
  public static void checkNotInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new WorkspaceException("interrupted");
    }
  }

  /** Returns the first few of {@code paths}, quoted, for a message. */
  public static String describePaths(Collection<?> paths) {
    return paths.stream()
            .limit(MAX_LISTED_PATH_COUNT)
            .map(path -> PitonException.quoteValue(path.toString().replace("\n", "\\n")))
            .collect(Collectors.joining(", "))
        + (paths.size() > MAX_LISTED_PATH_COUNT ? " and more" : "");
  }
}
