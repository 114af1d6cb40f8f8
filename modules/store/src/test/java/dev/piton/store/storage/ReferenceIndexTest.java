package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceIndexTest {
  @Test
  void cursorDoesNotPassAnEntryThatIsPartlyWritten(@TempDir Path directory) throws IOException {
    try (Storage storage = Storage.open(directory, _ -> {})) {
      ReferenceIndex references = storage.getReferences();
      WriteBuffer buffer = storage.createBuffer();
      byte[] entryKey = Keys.encodeDraft(7);
      byte[] ancestorKey = Arrays.copyOf(entryKey, entryKey.length + Short.BYTES);
      buffer.addRecord(Column.MAIN, ancestorKey, Changeset.GENESIS_ID.digest().toBytes());
      buffer.writeRecords();

      assertThat(references.indexNext()).isFalse();

      references.addBranchChangesets(
          buffer, 7, List.of(Changeset.GENESIS_ID, Changeset.GENESIS_ID));
      buffer.writeRecords();
      assertThat(references.indexNext()).isTrue();
      assertThat(references.readCursor().draftIndex()).isEqualTo(7);
    }
  }
}
