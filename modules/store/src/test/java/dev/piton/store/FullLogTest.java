package dev.piton.store;

import static dev.piton.store.Lands.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.model.ErrorCode;
import org.junit.jupiter.api.Test;

class FullLogTest extends ClusterTestBase {
  @Test
  void leaderRejectsWritesAndServesReadsWhileItsLogIsFull() {
    cluster.isLogFull = true;
    assertFailsWith(ErrorCode.OVERLOADED, () -> Lands.uploadBlob(store, new byte[1]));
    assertFailsWith(
        ErrorCode.OVERLOADED, () -> Lands.landOnTip(store, FileEdit.writeText("f", "1")));
    assertFailsWith(
        ErrorCode.OVERLOADED,
        () ->
            store.createDraft(
                Lands.ADMIN, Lands.createChange(GENESIS, FileEdit.writeText("f", "1"))));
    assertThat(store.readMain().sequence()).isZero();

    cluster.isLogFull = false;
    assertThat(Lands.landOnTip(store, FileEdit.writeText("f", "1")))
        .isEqualTo(store.readMain().changeset());
  }
}
