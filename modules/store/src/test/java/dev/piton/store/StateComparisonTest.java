package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.consensus.CorruptLogException;
import dev.piton.model.ChangesetId;
import dev.piton.model.Manifest;
import dev.piton.store.storage.StateComparison;
import java.io.IOException;
import java.nio.file.Files;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other cluster starts from a checkpoint of this one, so it lacks this one's later writes. */
class StateComparisonTest extends ClusterTestBase {
  private static ChangesetId createDraft(Store target, String path) {
    return target.createDraft(ADMIN, Lands.createChange(GENESIS, FileEdit.writeText(path, "1")));
  }

  private FakeCluster forkCluster() throws IOException {
    store.saveCheckpoint(directory.resolve("fork"));
    FakeCluster other = new FakeCluster(directory.resolve("other"), 1);
    cluster.getCommittedEntries().forEach(_ -> other.getLeader().commitEmptyEntry());
    other.getMachine(0).loadSnapshot(directory.resolve("fork"));
    return other;
  }

  /** Offers this cluster a snapshot of {@code other} that is at a later log index. */
  private void verifySnapshot(FakeCluster other) throws IOException {
    for (int index = 0; index < 3; index++) {
      Lands.landOnTip(other.getLeader(), FileEdit.writeText("later-" + index, "1"));
    }
    other.getLeader().saveCheckpoint(directory.resolve("snapshot"));
    cluster
        .getMachine(0)
        .verifySnapshot(directory.resolve("snapshot"), other.getMachine(0).getAppliedIndex());
  }

  private OptionalLong compareWithPeer(FakeCluster other) throws IOException {
    store.saveCheckpoint(directory.resolve("copy"));
    return StateComparison.compareWithPeer(directory.resolve("copy"), other.getLeader(), "other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"changeset", "draft", "abandonment", "upload"})
  void rejectsCopyThatLacksAnAcknowledgedWrite(String kind) throws IOException {
    ChangesetId draft = createDraft(store, "shared");
    try (FakeCluster other = forkCluster()) {
      switch (kind) {
        case "changeset" -> Lands.landOnTip(store, FileEdit.writeText("only", "1"));
        case "draft" -> createDraft(store, "only");
        case "abandonment" -> store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(draft));
        default -> Lands.uploadBlob(store, new byte[1]);
      }

      assertThatThrownBy(() -> verifySnapshot(other))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(CorruptLogException.class)
          .hasMessageContaining("the snapshot lacks this store's " + kind);
      assertThatThrownBy(() -> compareWithPeer(other))
          .hasMessageContaining("store=other lacks this store's " + kind);
    }
  }

  @Test
  void acceptsCopyInWhichDraftsHaveLandedOrAreAbandoned() throws IOException {
    Lands.landOnTip(store, FileEdit.writeText("file", "1"));
    Lands.uploadBlob(store, new byte[Manifest.CHUNK_BYTES + 1]);
    ChangesetId landed = createDraft(store, "a");
    ChangesetId abandoned = createDraft(store, "b");
    store.getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(createDraft(store, "c")));
    try (FakeCluster other = forkCluster()) {
      Lands.landDraft(other.getLeader(), landed);
      other.getLeader().getDrafts().updateDrafts(ADMIN, new DraftUpdate.Abandon(abandoned));

      verifySnapshot(other);
      assertThat(compareWithPeer(other)).hasValue(cluster.getMachine(0).getAppliedIndex());
    }
  }

  @Test
  void acceptsSnapshotThatLacksACollectedUpload() throws IOException {
    Lands.uploadBlob(store, new byte[1]);
    try (FakeCluster other = forkCluster()) {
      assertThat(Lands.collectUploads(other.getLeader(), Lands.advanceClock())).isEqualTo(1);

      verifySnapshot(other);
    }
  }

  @Test
  void provesNothingOfAnUnreadableDatabase() throws IOException {
    store.saveCheckpoint(directory.resolve("copy"));
    Files.writeString(directory.resolve("copy/CURRENT"), "damaged");

    assertThat(StateComparison.compareWithPeer(directory.resolve("copy"), store, "0")).isEmpty();
    assertThat(StateComparison.compareWithPeer(directory.resolve("absent"), store, "0")).isEmpty();
  }
}
