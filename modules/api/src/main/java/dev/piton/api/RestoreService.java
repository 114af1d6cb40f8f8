package dev.piton.api;

import dev.piton.model.Codec;

/** What the stores know of the restores from which their history comes. */
public record RestoreService(Repository repository) {
  public static final ServiceMethod<Boolean, Long> READ_SHARED_SEQUENCE =
      new ServiceMethod<>(
          "restore.read-shared-sequence", ServiceCall.Kind.LOOKUP, Codec.NONE, Codec.VARINT);

  /** Returns the last sequence that no restore has reused, or {@link Long#MAX_VALUE}. */
  public long readLastSharedSequence() {
    return READ_SHARED_SEQUENCE.call(repository, true);
  }
}
