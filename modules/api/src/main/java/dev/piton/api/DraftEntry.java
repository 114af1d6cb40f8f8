package dev.piton.api;

import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/**
 * A draft in a list or a watch.
 *
 * @param change shared by a draft and all of its rebases
 * @param subject that of the token that created or rebased this draft
 * @param landedAs null unless {@code state} is landed
 */
public record DraftEntry(
    ChangesetId changeset,
    ChangesetId change,
    ChangesetId parent,
    String subject,
    String author,
    OffsetDateTime time,
    String message,
    DraftState state,
    @Nullable ChangesetId landedAs) {
  private static final int FIXED_HEAP_BYTES = 500;

  public long estimateHeapBytes() {
    return FIXED_HEAP_BYTES + 2L * (subject.length() + author.length() + message.length());
  }
}
