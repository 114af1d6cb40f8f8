package dev.piton.api.visibility;

import dev.piton.api.VisibilityPolicy;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/**
 * A policy in the replicated state, or a proposal for it. A proposal takes effect only if its
 * {@code version} follows the applied one, so at most one proposal per version does.
 */
public record PolicyRecord(long version, VisibilityPolicy policy) {
  public static final PolicyRecord INITIAL = new PolicyRecord(0, VisibilityPolicy.OFF);

  public boolean isSuccessorOf(PolicyRecord applied) {
    return version == applied.version + 1;
  }

  public void writeTo(Encoder encoder) {
    policy.writeTo(encoder.writeVarint(version));
  }

  public static PolicyRecord readFrom(Decoder decoder) {
    return new PolicyRecord(decoder.readVarint(), VisibilityPolicy.readFrom(decoder));
  }
}
