package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.PolicyTable;

/**
 * Replaces the policy of {@code expectedVersion}. Every replica stores the same {@code encoded}
 * bytes.
 */
public record UpdatePolicyCommand(long expectedVersion, byte[] encoded) implements StoreCommand {
  static UpdatePolicyCommand readFrom(int type, Decoder decoder) {
    return new UpdatePolicyCommand(decoder.readVarint(), decoder.readBytes());
  }

  @Override
  public int getType() {
    return 0x38;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeVarint(expectedVersion).writeBytes(encoded);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    PolicyTable policies = context.getStorage().getPolicies();
    if (policies.readPolicy().version() != expectedVersion) {
      return Outcome.REJECTED;
    }
    policies.writePolicy(context.getBuffer(), encoded);
    context.markSummaryChanged();
    return Outcome.APPLIED;
  }
}
