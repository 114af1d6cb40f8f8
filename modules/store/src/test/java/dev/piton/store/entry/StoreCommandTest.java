package dev.piton.store.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftUpdate;
import dev.piton.api.HistoryId;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins the encoding of log entries, which every later release must read. */
class StoreCommandTest {
  private static final Digest ONES = Digest.parse("11".repeat(32));
  private static final Digest TWOS = Digest.parse("22".repeat(32));
  private static final StoredObject BLOB =
      new StoredObject(new BlobId(ONES), new byte[] {0, 0, 0, 1, 'b'});
  private static final StoredObject CHANGESET =
      new StoredObject(new ChangesetId(TWOS), new byte[] {0, 0, 0, 1, 'c'});
  private static final String BLOB_HEX = "01" + ONES + "05" + "0000000162";
  private static final String CHANGESET_HEX = "03" + TWOS + "05" + "0000000163";

  private static void assertEncoding(StoreCommand entry, String expectedHex) {
    byte[] expected = HexFormat.of().parseHex(expectedHex);
    assertThat(entry.encode()).isEqualTo(expected);
    assertThat(StoreCommand.decode(expected).encode()).isEqualTo(expected);
  }

  @Test
  void encodesUpload() {
    assertEncoding(new UploadCommand(300, List.of(BLOB)), "0101" + "ac02" + "01" + BLOB_HEX);
  }

  @Test
  void encodesDraft() {
    assertEncoding(
        new DraftCommand(7, CHANGESET, List.of(BLOB), true, true, false),
        "0102" + "07" + CHANGESET_HEX + "01" + BLOB_HEX + "01");
    assertEncoding(
        new DraftCommand(7, CHANGESET, List.of(), false, false, false),
        "0105" + "07" + CHANGESET_HEX + "00" + "00");
  }

  @Test
  void encodesEntriesOfDraftIndex() {
    ChangesetId ones = new ChangesetId(ONES);
    assertEncoding(
        new AdvanceCommand(ones, 7, List.of(), true, false), "0106" + ONES + "07" + "00");
    assertEncoding(
        new UpdateDraftsCommand(new DraftUpdate.Abandon(ones), false), "0107" + "01" + ONES);
    assertEncoding(
        new UpdateDraftsCommand(
            new DraftUpdate.Publish(
                List.of(new DraftUpdate.Replacement(ones, new ChangesetId(TWOS)))),
            false),
        "0107" + "02" + "01" + ONES + TWOS);
  }

  @Test
  void encodesEntriesOfChangeRules() {
    ChangesetId ones = new ChangesetId(ONES);
    assertEncoding(
        new DraftCommand(7, CHANGESET, List.of(), false, true, true),
        "0109" + "07" + CHANGESET_HEX + "00" + "00");
    assertEncoding(
        new DraftCommand(7, CHANGESET, List.of(), false, false, true),
        "010a" + "07" + CHANGESET_HEX + "00" + "00");
    assertEncoding(new AdvanceCommand(ones, 7, List.of(), true, true), "010b" + ONES + "07" + "00");
    assertEncoding(
        new UpdateDraftsCommand(
            new DraftUpdate.Publish(List.of(), List.of(new DraftUpdate.DroppedDraft(ones, 5))),
            true),
        "010c" + "03" + "00" + "01" + ONES + "05");
    assertEncoding(new SupersedeDraftsCommand(List.of(ones)), "010d" + "01" + ONES);
  }

  @Test
  void encodesAdvance() {
    assertEncoding(
        new AdvanceCommand(
            new ChangesetId(ONES),
            7,
            List.of(
                new AdvanceCommand.Land(
                    TWOS,
                    ONES,
                    List.of(CHANGESET),
                    List.of(BLOB),
                    List.of(new StagedEdit(new TreeId(ONES), new TreeId(TWOS))))),
            false,
            false),
        "0103"
            + ONES
            + "07"
            + "01"
            + TWOS
            + ONES
            + "01"
            + CHANGESET_HEX
            + "01"
            + BLOB_HEX
            + "01"
            + ONES
            + TWOS);
  }

  @Test
  void encodesCollect() {
    assertEncoding(
        new CollectCommand(300, List.of(BLOB.id())), "0104" + "ac02" + "01" + "01" + ONES);
  }

  @Test
  void encodesEntriesOfVersions() {
    assertEncoding(new BeginHistoryCommand(5, new HistoryId(2, 3), 6), "0110" + "05" + "0203");
    assertEncoding(
        new BeginHistoryCommand(5, new HistoryId(2, 3), 7), "0114" + "05" + "0203" + "07");
    assertEncoding(new ClusterVersionCommand(7), "0111" + "07");
  }

  @Test
  void encodesVisibility() {
    assertEncoding(
        new VisibilityCommand(1, 2, List.of(Map.entry(3L, 4L))), "0108" + "0102" + "01" + "0304");
  }

  @Test
  void rejectsUnknownVersionAndType() {
    assertThatThrownBy(() -> StoreCommand.decode(new byte[] {2, 1, 0, 0}))
        .hasMessageContaining("version=2");
    assertThatThrownBy(() -> StoreCommand.decode(new byte[] {1, 99}))
        .hasMessageContaining("type=99");
  }
}
