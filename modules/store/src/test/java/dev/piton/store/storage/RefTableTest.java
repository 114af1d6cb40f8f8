package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RefName;
import dev.piton.model.Changeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefTableTest {
  private static final int MOVE_COUNT = 20_000;

  @Test
  void branchIsListedAsChangedWhileItMoves(@TempDir Path directory) throws IOException {
    try (Storage storage = Storage.open(directory, _ -> {})) {
      moveBranch(storage);
      CompletableFuture<Void> moves =
          CompletableFuture.runAsync(
              () -> {
                for (int index = 0; index < MOVE_COUNT; index++) {
                  moveBranch(storage);
                }
              },
              task -> Thread.ofPlatform().start(task));

      int missCount = 0;
      while (!moves.isDone()) {
        RefTable refs = storage.getRefs();
        missCount += refs.listChanges(refs.readVersion() - 1).isEmpty() ? 1 : 0;
      }

      moves.join();
      assertThat(missCount).isZero();
    }
  }

  private static void moveBranch(Storage storage) {
    WriteBuffer buffer = storage.createBuffer();
    storage.getRefs().setRef(buffer, RefName.ofBranch("release"), Changeset.GENESIS_ID, null);
    buffer.writeRecords();
  }
}
