package dev.piton.store.storage;

import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.DraftIndex.Row;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The {@link ChangeRecord} of each change: its rows in the {@link DraftIndex}, and its last drop,
 * which need not change any row. Every replica applies publications with it. Thread-safe.
 */
public final class ChangeTable {
  /** The change has had {@code count} drops, the last when it had that many drafts and lands. */
  private record Drop(long count, long draftCount, long landCount) {
    static final Drop NONE = new Drop(0, 0, 0);
  }

  /** All that is stored of one change. Its rows are oldest first. */
  private record State(List<Row> rows, Drop drop) {
    /** A row is only added, or moves on from open or superseded, so every update raises this. */
    long computeRevision() {
      return drop.count
          + rows.stream()
              .mapToLong(row ->
                  switch (row.state()) {
                    case OPEN -> 1;
                    case SUPERSEDED -> 2;
                    case LANDED, ABANDONED -> 3;
                  })
              .sum();
    }

    long countLands() {
      return rows.stream().filter(row -> row.state() == DraftState.LANDED).count();
    }

    boolean isDropped() {
      return drop.draftCount == rows.size() && drop.landCount == countLands();
    }
  }

  private final Storage storage;
  private final DraftIndex index;

  public ChangeTable(Storage storage) {
    this.storage = storage;
    index = storage.getDrafts();
  }

  /** Returns the record of each listed draft's change once. */
  public List<ChangeRecord> readRecords(List<ChangesetId> drafts) {
    return drafts.stream()
        .flatMap(draft -> Stream.ofNullable(index.findRow(draft)))
        .map(Row::change)
        .distinct()
        .map(this::readRecord)
        .toList();
  }

  /** Throws NOT_FOUND unless {@code draft} is listed. */
  public ChangeRecord readRecord(ChangesetId draft) {
    ChangesetId change = index.readRow(draft).change();
    // An entry can be applied between two reads. No state recurs, so two equal ones are a snapshot.
    State state = readState(change);
    for (State next = readState(change); !next.equals(state); next = readState(change)) {
      state = next;
    }
    return ChangeRecord.summarizeChange(
        state.rows.stream()
            .map(row -> new ChangeRecord.Listing(row.id(), row.state(), row.landedAs()))
            .toList(),
        state.computeRevision(),
        state.isDropped(),
        storage.getObjects()::readChangeset);
  }

  private State readState(ChangesetId change) {
    byte[] value = storage.getDatabase().readValue(Column.MAIN, Keys.encodeChange(change));
    return new State(
        index.listChangeRows(change),
        value == null
            ? Drop.NONE
            : Decoder.decodeAll(
                value,
                input -> new Drop(input.readVarint(), input.readVarint(), input.readVarint())));
  }

  /** Returns whether each change has the revision that {@code publish} expects. */
  public boolean hasExpectedRevisions(DraftUpdate.Publish publish) {
    return publish.expectations().stream()
        .allMatch(each ->
            Objects.equals(
                each.revision(),
                readState(index.readRow(each.source()).change()).computeRevision()));
  }

  /**
   * Records each drop of {@code publish} that leaves its change without an open draft, after {@code
   * writer} has applied it. A drop from before the change's last land does not count.
   */
  public void recordDrops(
      WriteBuffer buffer, DraftIndexWriter writer, ChangeRules rules, DraftUpdate.Publish publish) {
    for (DraftUpdate.DroppedDraft dropped : publish.droppedDrafts()) {
      ChangesetId change = index.readRow(dropped.source()).change();
      State state = readState(change);
      if (!state.isDropped()
          && state.rows.stream()
              .noneMatch(row ->
                  writer.isOpen(row.id())
                      || rules.hasLandedAfter(row, dropped.source(), dropped.baseSequence()))) {
        buffer.addRecord(
            Column.MAIN,
            Keys.encodeChange(change),
            new Encoder()
                .writeVarint(state.drop.count + 1)
                .writeVarint(state.rows.size())
                .writeVarint(state.countLands())
                .toByteArray());
      }
    }
  }
}
