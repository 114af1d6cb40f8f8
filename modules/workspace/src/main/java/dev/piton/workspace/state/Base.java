package dev.piton.workspace.state;

import dev.piton.model.ChangesetId;
import org.jspecify.annotations.Nullable;

/**
 * The changeset whose files a workspace holds.
 *
 * @param sequence null for a draft
 */
public record Base(ChangesetId changeset, @Nullable Long sequence) {
  public boolean isDraft() {
    return sequence == null;
  }
}
