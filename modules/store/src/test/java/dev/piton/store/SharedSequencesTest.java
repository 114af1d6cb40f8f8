package dev.piton.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.HistoryId;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedSequencesTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 5})
  void findsTheBoundaryOfARestoreThatRecordedOnlyItsTime(int sharedCount) throws IOException {
    for (int index = 0; index < sharedCount; index++) {
      Lands.landOnTip(store, FileEdit.writeText("shared", "" + index));
    }
    HistoryId id = HistoryId.create(Lands.advanceClock().toEpochMilli());
    try (Storage storage = Storage.open(directory.resolve("replica"), _ -> {})) {
      var machine = new StoreStateMachine(storage, new StoreCounters(), _ -> {});
      for (int index = 0; index < 6; index++) {
        Lands.landOnTip(store, FileEdit.writeText("later", "" + index));
        machine.applyEntries(cluster.streamEntriesAfter(machine.getAppliedIndex()).toList());
        WriteBuffer buffer = storage.createBuffer();
        storage.getMain().setHistoryId(buffer, id);
        buffer.writeRecords();

        assertThat(SharedSequences.findLastSharedSequence(storage)).isEqualTo(sharedCount);
      }
    }
  }
}
