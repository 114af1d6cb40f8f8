package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import org.jspecify.annotations.Nullable;

/** A read of main failed. The caller may choose to pin the last known tip instead. */
public final class MainUnavailableException extends PitonException {
  private static final long serialVersionUID = 1;
  private final transient ChangesetId lastKnown;

  public MainUnavailableException(
      String message, ChangesetId lastKnown, @Nullable Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, cause);
    this.lastKnown = lastKnown;
  }

  public ChangesetId getLastKnown() {
    return lastKnown;
  }
}
