package dev.piton.store.storage;

import dev.piton.api.HistoryId;
import java.util.OptionalLong;

/**
 * The records that most entries and requests depend on, which the state machine keeps in memory.
 *
 * @param restoredIndex the applied index of the backup that was last restored
 */
public record StateSummary(
    long collectionCount, HistoryId historyId, OptionalLong restoredIndex, int clusterVersion) {
  public static StateSummary read(Storage storage) {
    MainTable main = storage.getMain();
    return new StateSummary(
        storage.getUploads().readCollectionCount(),
        main.readHistoryId(),
        main.findRestoredIndex(),
        main.readClusterVersion());
  }

  public StateSummary withHistoryId(HistoryId id) {
    return new StateSummary(collectionCount, id, restoredIndex, clusterVersion);
  }
}
