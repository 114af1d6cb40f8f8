package dev.piton.server.http;

import dev.piton.api.LandResult;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A land that ended in a conflict, or whose outcome is unknown. */
public final class LandException extends PitonException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable List<RepositoryPath> conflictingPaths;

  public LandException(LandResult.Conflict conflict) {
    super(
        ErrorCode.CONFLICT,
        conflict.paths().isEmpty()
            ? "a draft of require_open is not open"
            : "main changed after the base, at path_count=" + conflict.paths().size());
    conflictingPaths = conflict.paths();
  }

  public LandException(LandResult.Unknown unknown) {
    super(ErrorCode.UNAVAILABLE, unknown.reason());
    conflictingPaths = null;
  }

  /** Returns null if the outcome is unknown. */
  @Nullable List<RepositoryPath> getConflictingPaths() {
    return conflictingPaths;
  }
}
