package dev.piton.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.HistoryId;
import dev.piton.store.storage.CheckpointVersion;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HistoryIdTest extends ClusterTestBase {
  @Test
  void restoreBeginsAHistoryDespiteAVoterThatNeverResponded() throws IOException {
    cluster.setLastVoterRelease(0);
    cluster.stopStore(0);
    try (Storage storage =
        Storage.open(cluster.getDataDirectory(0), cluster.getFatalError()::complete)) {
      WriteBuffer buffer = storage.createBuffer();
      storage.getMain().recordRestore(buffer);
      buffer.writeRecords();
      storage.flushWrites();
    }
    cluster.startStore(0);

    cluster.getLeader().commitEmptyEntry();

    assertThat(cluster.getLeader().getHistoryId().restoreTimeMillis()).isPositive();
    assertThat(cluster.getLeader().getStatus().clusterVersion()).isEqualTo(8);
  }

  @Test
  void firstWriteBeginsAHistoryThatEarlierReleasesReject() throws IOException {
    assertThat(store.getHistoryId()).isEqualTo(HistoryId.NONE);

    store.commitEmptyEntry();
    HistoryId id = store.getHistoryId();
    cluster.changeLeader(1, 0);
    cluster.getLeader().commitEmptyEntry();

    assertThat(cluster.getLeader().getHistoryId())
        .isEqualTo(id)
        .isNotIn(HistoryId.NONE, HistoryId.LEGACY);
    store.saveCheckpoint(directory.resolve("checkpoint"));
    assertThat(CheckpointVersion.readVersion(directory.resolve("checkpoint"))).hasValue(6);
  }
}
