package dev.piton.store.storage;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The record of the trees and blobs that consecutive changesets of main replaced, and that some
 * changesets off main added.
 *
 * @param sets their files, each of which has objects of one kind
 */
public record SealedRange(Bounds bounds, Entries entries, State state, List<SetFiles> sets) {
  static final byte[] KEY_PREFIX = {'P'};

  /**
   * The sequences after {@code afterSequence} and through {@code throughSequence}.
   *
   * @param weight estimates their number of objects
   */
  public record Bounds(long afterSequence, long throughSequence, long weight) {}

  /** The changesets off main, drafts and those of branches, that these log entries stored. */
  public record Entries(long afterIndex, long throughIndex) {}

  /** Stored by ordinal. */
  public enum State {
    /** A repair has moved the objects back into RocksDB, and the range has no files. */
    LOOSE,
    /** The files have the objects, and RocksDB may still have copies. */
    COPIED,
    SEALED,
    /** Only the bucket has the packs of blobs. */
    EVICTED
  }

  /** An index, and the packs that it lists. */
  public record SetFiles(ObjectKind kind, SealedFile index, List<SealedFile> packs) {
    SealedFile getPack(String name) {
      return packs.stream().filter(pack -> pack.name().equals(name)).findFirst().orElseThrow();
    }

    private static SetFiles readFrom(Decoder input) {
      return new SetFiles(
          ObjectKind.fromCode(input.readByte()),
          SealedFile.readFrom(input),
          input.readList(SealedFile::readFrom));
    }

    private void writeTo(Encoder output) {
      index.writeTo(output.writeByte(kind.getCode()));
      output.writeList(packs, SealedFile::writeTo);
    }
  }

  boolean isEvicted(SetFiles set) {
    return state == State.EVICTED && set.kind() == ObjectKind.BLOB;
  }

  /** Streams the files that the database's directory has. */
  public Stream<SealedFile> streamFiles() {
    return sets.stream()
        .flatMap(set ->
            Stream.concat(
                isEvicted(set) ? Stream.empty() : set.packs().stream(), Stream.of(set.index())));
  }

  SealedRange withState(State newState) {
    return new SealedRange(bounds, entries, newState, newState == State.LOOSE ? List.of() : sets);
  }

  /** A range that extends another has the same key, and so replaces it. */
  @SuppressWarnings("EnumOrdinal")
  void addRecord(WriteBuffer buffer) {
    Encoder value =
        new Encoder()
            .writeVarint(bounds.throughSequence())
            .writeVarint(bounds.weight())
            .writeVarint(entries.afterIndex())
            .writeVarint(entries.throughIndex())
            .writeByte(state.ordinal())
            .writeList(sets, SetFiles::writeTo);
    buffer.addRecord(
        Column.MAIN, Keys.encodeNumber(KEY_PREFIX, bounds.afterSequence()), value.toByteArray());
  }

  /** Returns the ranges of {@code database}, which are adjacent and start at sequence 0. */
  static List<SealedRange> readRanges(Database database) {
    return RecordStreams.streamRecords(database, Column.MAIN, KEY_PREFIX)
        .map(record ->
            Decoder.decodeAll(
                record.value(),
                input ->
                    new SealedRange(
                        new Bounds(
                            Keys.decodeNumber(record.key()),
                            input.readVarint(),
                            input.readVarint()),
                        new Entries(input.readVarint(), input.readVarint()),
                        State.values()[input.readByte()],
                        input.readList(SetFiles::readFrom))))
        .toList();
  }
}
