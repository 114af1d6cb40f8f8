package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ChangesetId;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.storage.DraftRecords;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that applies many drafts at once has the records of one that applies each alone. */
class DraftRunTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void runsEqualSingleEntries(long seed) throws IOException {
    Random random = new Random(seed);
    List<ChangesetId> bases = new ArrayList<>(List.of(landOnTip(store, writeText("a", "a"))));
    cluster.delayReplica(2);
    for (int index = 0; index < 300; index++) {
      ChangesetId base = random.nextInt(20) == 0 ? bases.getLast() : bases.getFirst();
      switch (random.nextInt(40)) {
        case 0 -> landOnTip(store, writeText("landed", "v" + index));
        case 1 -> cluster.proposeEntry(cluster.getCommittedEntries().getLast()).join();
        case 2 -> createTwoDraftsOfOneKey(base, "key" + index);
        default ->
            bases.add(store.createDraft(ADMIN, createChange(base, writeText("d/" + index, "x"))));
      }
    }

    cluster.getStore(2).readMain();

    for (ChangesetId draft : bases) {
      assertThat(diffWithParent(cluster.getStore(2), draft)).hasSize(1);
    }
    assertThat(listDraftRecords(2)).isEqualTo(listDraftRecords(1));
  }

  /** Both are proposed before either is applied, so only the state machine can notice the key. */
  private void createTwoDraftsOfOneKey(ChangesetId base, String key) {
    cluster.holdProposals();
    List<CompletableFuture<ChangesetId>> drafts = new ArrayList<>();
    for (int count = 1; count <= 2; count++) {
      int pendingCount = count;
      drafts.add(
          CompletableFuture.supplyAsync(
              () ->
                  store.createDraft(
                      ADMIN.withDraftKey(key), createChange(base, writeText(key, "x"))),
              Thread::startVirtualThread));
      waitUntil(() -> cluster.getPendingCount() == pendingCount);
      waitForNextMillisecond();
    }
    assertThat(StoreCommand.decode(cluster.getLastPendingEntry())).isInstanceOf(DraftCommand.class);
    cluster.releaseProposals();
    assertThat(drafts.getFirst().join()).isEqualTo(drafts.getLast().join());
  }

  private List<String> listDraftRecords(int storeIndex) throws IOException {
    cluster.stopStore(storeIndex);
    try (Storage storage = Storage.open(cluster.getDataDirectory(storeIndex), _ -> {})) {
      return DraftRecords.listRecords(storage);
    }
  }
}
