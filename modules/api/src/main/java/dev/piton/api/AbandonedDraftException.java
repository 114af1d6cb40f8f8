package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/** The request's {@link Caller#draftKey} names a draft that was abandoned. */
public final class AbandonedDraftException extends PitonException {
  private static final long serialVersionUID = 1;

  private final transient ChangesetId draft;

  public AbandonedDraftException(ChangesetId draft) {
    // Clients of release 0.6.0 parse this message.
    super(
        ErrorCode.INVALID_REQUEST, "Piton-Draft-Key names draft=" + draft + ", which is abandoned");
    this.draft = draft;
  }

  public ChangesetId getDraft() {
    return draft;
  }
}
