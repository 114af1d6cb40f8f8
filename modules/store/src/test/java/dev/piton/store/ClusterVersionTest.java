package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.ClusterVersion;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.Codec;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.entry.ClusterVersionCommand;
import dev.piton.store.storage.CheckpointVersion;
import dev.piton.store.storage.GatedColumns;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterVersionTest extends ClusterTestBase {
  private static final ServiceMethod<Boolean, Boolean> WRITE =
      new ServiceMethod<>("test.write", ServiceCall.Kind.WRITE, Codec.NONE, Codec.NONE);

  private int checkpointCount;

  @Test
  void storesReportTheVersionThatTheyCanRun() {
    assertThat(ReplicatedLog.CURRENT_RELEASE).isEqualTo(ClusterVersion.CURRENT);
  }

  @Test
  void newClusterStartsAtTheCurrentVersion() throws IOException {
    assertThat(store.getStatus().clusterVersion()).isEqualTo(8);
    store.commitEmptyEntry();
    assertThat(listEntryTypes()).containsExactly(0x14, 0x01);
    assertVersion(8);
  }

  @Test
  void versionRisesOnceEveryVoterIsUpgradedAndNeverFalls() throws IOException {
    cluster.getStore(1).getServices().addHandler(WRITE, (_, _) -> true);
    store.getServices().addHandler(WRITE, (_, _) -> true);
    cluster.setLastVoterRelease(6);
    landOnTip(store, writeText("a", "1"));
    for (int release : List.of(6, 0)) {
      cluster.setLastVoterRelease(release);
      for (Store caller : List.of(store, cluster.getStore(1))) {
        assertThatThrownBy(() -> WRITE.call(caller, ADMIN, true))
            .hasMessageContaining("needs cluster_version=7, but the cluster is at 6")
            .hasMessageContaining("stores=[2]");
      }
    }
    assertThat(listEntryTypes()).containsExactly(0x10, 0x03);
    assertVersion(6);

    cluster.setLastVoterRelease(8);
    waitUntil(() -> cluster.getStore(2).getStatus().clusterVersion() == 8);
    cluster.setLastVoterRelease(6);
    cluster.proposeEntry(new ClusterVersionCommand(6).encode()).join();
    cluster.stopStore(1);
    cluster.startStore(1);

    assertThat(WRITE.call(cluster.getStore(1), ADMIN, true)).isTrue();
    assertVersion(8);
  }

  @Test
  void snapshotCarriesTheVersionAndItsColumns() throws IOException {
    cluster.delayReplica(1);
    store.commitEmptyEntry();
    Path snapshot = directory.resolve("snapshot");
    store.saveCheckpoint(snapshot);
    cluster.setLastVoterRelease(6);
    assertThat(cluster.getStore(1).getStatus().clusterVersion()).isEqualTo(6);

    cluster.getMachine(1).loadSnapshot(snapshot);

    assertThat(cluster.getStore(1).getStatus().clusterVersion()).isEqualTo(8);
    assertThat(cluster.getMachine(1).getMinPeerRelease()).isEqualTo(8);
  }

  @Test
  void storeStopsAtALaterVersion() {
    store.commitEmptyEntry();
    var entry = new CommittedEntry(3, new ClusterVersionCommand(9).encode(), null);
    assertThatThrownBy(() -> cluster.getMachine(1).applyEntries(List.of(entry)))
        .hasMessage("cluster_version=9 exceeds this store's 8; upgrade it to release 0.9.0");
  }

  @Test
  void columnOfALaterVersionIsEmptyAndReadOnlyBeforeIt() throws IOException {
    try (Storage storage = Storage.open(directory.resolve("storage"), _ -> {})) {
      assertThat(GatedColumns.countRecords(storage)).isZero();
      assertThatThrownBy(() -> GatedColumns.writeRecord(storage))
          .isInstanceOfSatisfying(
              PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));

      WriteBuffer buffer = storage.createBuffer();
      storage.raiseClusterVersion(buffer, 7);
      buffer.writeRecords();
      GatedColumns.writeRecord(storage);
    }
    try (Storage storage = Storage.open(directory.resolve("storage"), _ -> {})) {
      assertThat(GatedColumns.countRecords(storage)).isOne();
    }
  }

  private List<Integer> listEntryTypes() {
    return cluster.getCommittedEntries().stream().map(entry -> (int) entry[1]).toList();
  }

  /** At version 6, a snapshot has exactly what release 0.6.0 can load. */
  private void assertVersion(int expected) throws IOException {
    for (int index = 0; index < 3; index++) {
      Path checkpoint = directory.resolve("checkpoint-" + checkpointCount++);
      cluster.getStore(index).saveCheckpoint(checkpoint);
      assertThat(cluster.getStore(index).getStatus().clusterVersion()).isEqualTo(expected);
      assertThat(CheckpointVersion.readVersion(checkpoint)).hasValue(expected == 6 ? 4 : 6);
      assertThat(GatedColumns.listAddedFamilies(checkpoint).isEmpty()).isEqualTo(expected == 6);
    }
  }
}
