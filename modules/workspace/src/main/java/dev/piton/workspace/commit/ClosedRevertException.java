package dev.piton.workspace.commit;

import dev.piton.model.ChangesetId;

/** Refuses a revert that may be the rerun of a failed one, whose draft has been closed since. */
public final class ClosedRevertException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ClosedRevertException(ChangesetId draft, boolean isAbandoned) {
    super(
        "draft=%s of an earlier attempt of this revert %s"
            .formatted(draft, isAbandoned ? "was abandoned" : "is no longer open"));
  }
}
