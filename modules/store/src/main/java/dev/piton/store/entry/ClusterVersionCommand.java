package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/** Raises the cluster version to {@code version}, which every voter has reported. */
public record ClusterVersionCommand(int version) implements StoreCommand {
  static ClusterVersionCommand readFrom(int type, Decoder decoder) {
    return new ClusterVersionCommand(decoder.readInt());
  }

  @Override
  public int getType() {
    return 0x11;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeVarint(version);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    if (version <= context.getSummary().clusterVersion()) {
      return Outcome.REJECTED;
    }
    context.getStorage().raiseClusterVersion(context.getBuffer(), version);
    context.markSummaryChanged();
    return Outcome.APPLIED;
  }
}
