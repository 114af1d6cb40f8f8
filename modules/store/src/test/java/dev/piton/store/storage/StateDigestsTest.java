package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDigestsTest {
  @Test
  void differsIfAStoreLacksADraftAnAbandonmentOrAnUpload(@TempDir Path directory)
      throws IOException {
    try (Storage storage = Storage.open(directory, _ -> {})) {
      List<String> digests = new ArrayList<>(List.of(StateDigests.computeDigest(storage)));
      Map.of(
              Column.MAIN,
              Keys.encodeDraft(1),
              Column.DRAFTS,
              DraftKeys.encodeStateBlock(0),
              Column.LOOKUPS,
              Keys.encodeUpload(Changeset.GENESIS_ID))
          .forEach((column, key) -> {
            WriteBuffer buffer = storage.createBuffer();
            buffer.addRecord(column, key, new byte[1]);
            buffer.writeRecords();
            digests.add(StateDigests.computeDigest(storage));
          });
      assertThat(digests).hasSize(4).doesNotHaveDuplicates();
    }
  }
}
