package dev.piton.query.blame;

import dev.piton.api.RequestContext;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores each version as a delta against its predecessor, or as a snapshot once the deltas since
 * the last snapshot amount to a fixed fraction of one. Storage is therefore linear in the size of
 * the edits, and a read is linear in the size of its result. Thread-safe.
 */
final class BlameRecords {
  /** Changes with the result of the diff too. A record of another version is derived again. */
  private static final int VERSION = 2;

  /** Snapshots take at most this multiple of the space that deltas would. */
  private static final int SNAPSHOT_RATIO = 8;

  /** A run in its record, in the combined attribution, and in the blame that is built of it. */
  static final long RUN_BYTES = 32;

  /**
   * A complete blame whose origins are sequences.
   *
   * @param isText false for a binary file, whose attribution is empty
   * @param deltaRunCount the size of the deltas between the last snapshot and this version
   */
  record State(LandedFile version, boolean isText, Attribution attribution, long deltaRunCount) {}

  private record StoredRecord(boolean isText, @Nullable LandedFile base, Attribution attribution) {}

  private final BlameStorage storage;

  BlameRecords(BlameStorage storage) {
    this.storage = storage;
  }

  /** Returns null if any record back to the last snapshot is missing or unreadable. */
  @Nullable State readState(LandedFile version) {
    List<Attribution> chain = new ArrayList<>();
    long deltaRunCount = 0;
    try {
      for (StoredRecord record = readRecord(version, 0);
          record != null;
          record = readRecord(record.base, deltaRunCount)) {
        chain.add(record.attribution);

        if (record.base == null) {
          return new State(version, record.isText, Attribution.combineChain(chain), deltaRunCount);
        }
        deltaRunCount += record.attribution.getRunCount();
      }
      return null;
    } catch (CorruptDataException e) {
      // The caller derives the version again, which overwrites the record.
      return null;
    }
  }

  State writeSnapshot(LandedFile version, boolean isText, Attribution attribution) {
    writeRecord(version, new StoredRecord(isText, null, attribution));
    return new State(version, isText, attribution, 0);
  }

  State writeSuccessor(State previous, LandedFile version, Attribution delta) {
    Attribution attribution = delta.inheritFrom(previous.attribution);
    long deltaRunCount = previous.deltaRunCount + delta.getRunCount();
    if (attribution.getRunCount() <= SNAPSHOT_RATIO * deltaRunCount) {
      return writeSnapshot(version, true, attribution);
    }
    writeRecord(version, new StoredRecord(true, previous.version, delta));
    return new State(version, true, attribution, deltaRunCount);
  }

  private void writeRecord(LandedFile version, StoredRecord record) {
    Encoder encoder = new Encoder().writeByte(VERSION).writeBoolean(record.isText);
    encoder.writeOptional(
        record.base,
        (base, output) ->
            output
                .writePath(base.path().equals(version.path()) ? RepositoryPath.ROOT : base.path())
                .writeVarint(version.sequence() - base.sequence()));
    record.attribution.writeTo(encoder);
    storage.writeRecord(version.path(), version.sequence(), encoder.toByteArray());
  }

  /**
   * Charges the request for the record and {@code heldRunCount} other runs, before it decodes them.
   */
  private @Nullable StoredRecord readRecord(LandedFile version, long heldRunCount) {
    byte[] bytes = storage.readRecord(version.path(), version.sequence());
    return bytes == null
        ? null
        : Decoder.decodeAll(
            bytes,
            decoder -> {
              decoder.readVersion("blame record", VERSION);
              return new StoredRecord(
                  decoder.readBoolean(),
                  decoder.readOptional(input -> readBase(input, version)),
                  Attribution.readFrom(
                      decoder,
                      runCount -> {
                        Decoder.check(
                            runCount <= bytes.length / 2,
                            "a blame record has more runs than bytes");
                        RequestContext.getCurrent()
                            .holdMemory(RUN_BYTES * (heldRunCount + runCount));
                      }));
            });
  }

  private static LandedFile readBase(Decoder decoder, LandedFile version) {
    RepositoryPath path = decoder.readPath();
    long distance = decoder.readVarint();
    Decoder.check(
        distance > 0 && distance < version.sequence(), "a blame record's base is not earlier");
    return new LandedFile(path.isRoot() ? version.path() : path, version.sequence() - distance);
  }
}
