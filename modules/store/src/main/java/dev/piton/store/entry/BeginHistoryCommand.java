package dev.piton.store.entry;

import dev.piton.api.ClusterVersion;
import dev.piton.api.HistoryId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.Storage;

/**
 * The first entry of a new or restored cluster. It sets the history's id and raises the cluster
 * version, if the last applied entry is {@code expectedIndex}.
 */
public record BeginHistoryCommand(long expectedIndex, HistoryId id, int clusterVersion)
    implements StoreCommand {
  static BeginHistoryCommand readFrom(int type, Decoder decoder) {
    return new BeginHistoryCommand(
        decoder.readVarint(),
        HistoryId.readFrom(decoder),
        type == 0x10 ? ClusterVersion.V6 : decoder.readInt());
  }

  @Override
  public int getType() {
    return clusterVersion == ClusterVersion.V6 ? 0x10 : 0x14;
  }

  @Override
  public void writeFields(Encoder encoder) {
    id.writeTo(encoder.writeVarint(expectedIndex));
    if (clusterVersion != ClusterVersion.V6) {
      encoder.writeVarint(clusterVersion);
    }
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    Storage storage = context.getStorage();
    if (expectedIndex != storage.getMain().readAppliedIndex()) {
      return Outcome.REJECTED;
    }
    storage.getMain().setHistoryId(context.getBuffer(), id);
    if (id.restoreTimeMillis() != 0) {
      storage.getDrafts().recordRestore(context.getBuffer(), context.getIndex(), id.toString());
    }
    storage.raiseClusterVersion(context.getBuffer(), clusterVersion);
    context.markSummaryChanged();
    return Outcome.APPLIED;
  }
}
