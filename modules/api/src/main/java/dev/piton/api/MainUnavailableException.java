package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import org.jspecify.annotations.Nullable;

/** A read of main failed. The caller may choose to pin the last known tip instead. */
public final class MainUnavailableException extends PitonException {
  private static final long serialVersionUID = 1;
  private final transient @Nullable ChangesetId lastKnown;

  public MainUnavailableException(
      String message, @Nullable ChangesetId lastKnown, @Nullable Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, cause);
    // Every node starts at the empty changeset, so it says nothing about main.
    this.lastKnown = Changeset.GENESIS_ID.equals(lastKnown) ? null : lastKnown;
  }

  /** Returns null if the node has seen no landed changeset since its start. */
  public @Nullable ChangesetId getLastKnown() {
    return lastKnown;
  }
}
