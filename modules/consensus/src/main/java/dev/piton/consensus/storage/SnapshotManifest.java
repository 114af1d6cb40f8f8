package dev.piton.consensus.storage;

import java.io.IOException;
import java.util.List;

/**
 * The description of a snapshot.
 *
 * @param position the last log entry that the snapshot replaces. The files may hold later entries
 *     too, because they are saved while the state machine keeps applying
 * @param lastDataIndex the last entry up to {@code position} that reached the state machine
 */
record SnapshotManifest(
    LogPosition position,
    long lastDataIndex,
    RaftConfiguration membership,
    List<SnapshotFile> files) {
  byte[] encode() {
    return RecordCodec.encode(output -> {
      output.writeLong(position.term());
      output.writeLong(position.index());
      output.writeLong(lastDataIndex);
      RecordCodec.writeList(output, membership.voterIds(), output::writeUTF);
      RecordCodec.writeList(output, membership.oldVoterIds(), output::writeUTF);
      RecordCodec.writeList(
          output,
          files,
          file -> {
            output.writeUTF(file.name());
            output.writeLong(file.sizeBytes());
            output.writeInt(file.checksum());
          });
    });
  }

  static SnapshotManifest decode(byte[] bytes) throws IOException {
    var input = RecordCodec.openInput(bytes);
    return new SnapshotManifest(
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        new RaftConfiguration(
            RecordCodec.readList(input, input::readUTF),
            RecordCodec.readList(input, input::readUTF)),
        RecordCodec.readList(
            input, () -> new SnapshotFile(input.readUTF(), input.readLong(), input.readInt())));
  }
}
