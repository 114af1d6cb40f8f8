package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createChange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.DraftSearch;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each history has the two drafts of a backup, and then two more at the same log indexes. */
class DraftRestoreTest extends ClusterTestBase {
  private int backupEntryCount;

  @BeforeEach
  void createDrafts() {
    for (int index = 0; index < 4; index++) {
      store.createDraft(ADMIN, createChange(GENESIS, writeText("f" + index, "1")));
      if (index == 1) {
        backupEntryCount = cluster.getCommittedEntries().size();
      }
    }
  }

  @Test
  void cursorContinuesOnlyInItsHistory() throws IOException {
    try (Storage first = restoreBackup("first");
        Storage second = restoreBackup("second")) {
      ChangesetId oldCursor = store.getDrafts().listDrafts(createQuery(null)).next();
      ChangesetId cursor = listPage(first, null).next();

      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> listPage(first, oldCursor));
      assertFailsWith(ErrorCode.INVALID_REQUEST, () -> listPage(second, cursor));
      assertThat(listPage(first, cursor).drafts())
          .hasSize(1)
          .isEqualTo(store.getDrafts().listDrafts(createQuery(oldCursor)).drafts());
    }
  }

  @Test
  void watchResumesOnlyFromAnEventOfItsHistory() throws IOException {
    List<Long> oldIds = listIds(store.getDrafts().readEvents(createEventQuery(0)));
    try (Storage first = restoreBackup("first");
        Storage second = restoreBackup("second")) {
      List<Long> ids = readEventIds(first, 0);

      assertThat(ids).hasSize(4).isSorted().startsWith(oldIds.get(0), oldIds.get(1));
      assertThat(readEventIds(first, oldIds.get(1))).isEqualTo(ids.subList(2, 4));
      assertThat(readEventIds(first, ids.get(2))).containsExactly(ids.get(3));
      for (int index = 2; index < 4; index++) {
        long oldId = oldIds.get(index);
        long id = ids.get(index);
        long otherId = readEventIds(second, 0).get(index);
        assertFailsWith(ErrorCode.INVALID_REQUEST, () -> readEventIds(first, oldId));
        assertThatThrownBy(() -> readEventIds(second, id)).hasMessageStartingWith("after=" + id);
        assertThatThrownBy(() -> readEventIds(first, otherId))
            .hasMessageStartingWith("after=" + otherId);
      }
    }
    assertThat(RecordingListener.listProblems(directory.resolve("first"))).isEmpty();
  }

  private Storage restoreBackup(String historyId) throws IOException {
    List<byte[]> data = cluster.getCommittedEntries();
    List<CommittedEntry> entries =
        IntStream.range(0, data.size())
            .mapToObj(index -> new CommittedEntry(index + 1L, data.get(index), null))
            .toList();
    Storage storage = Storage.open(directory.resolve(historyId), cluster.getFatalError()::complete);
    StoreStateMachine machine =
        new StoreStateMachine(storage, new StoreCounters(), cluster.getFatalError()::complete);
    machine.applyEntries(entries.subList(0, backupEntryCount));
    WriteBuffer buffer = storage.createBuffer();
    storage.getDrafts().recordRestore(buffer, backupEntryCount, historyId);
    buffer.writeRecords();
    machine.applyEntries(entries.subList(backupEntryCount, entries.size()));
    return storage;
  }

  private static DraftQuery createQuery(@Nullable ChangesetId cursor) {
    return new DraftQuery(DraftState.OPEN, null, null, List.of(), 3, cursor);
  }

  private static DraftPage listPage(Storage storage, @Nullable ChangesetId cursor) {
    return new DraftSearch(storage).listDrafts(createQuery(cursor));
  }

  private static DraftEvents.Query createEventQuery(long afterId) {
    return new DraftEvents.Query(afterId, List.of(), DraftEvents.Mode.IMMEDIATE);
  }

  private static List<Long> readEventIds(Storage storage, long afterId) {
    return listIds(new DraftSearch(storage).readEvents(createEventQuery(afterId)));
  }

  private static List<Long> listIds(DraftEvents events) {
    return events.events().stream().map(DraftEvents.Event::id).toList();
  }
}
