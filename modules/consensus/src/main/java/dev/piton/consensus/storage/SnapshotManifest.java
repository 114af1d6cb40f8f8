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
    LogPosition position, long lastDataIndex, Membership membership, List<SnapshotFile> files) {
  byte[] encode() {
    return Binary.encode(output -> {
      output.writeLong(position.term());
      output.writeLong(position.index());
      output.writeLong(lastDataIndex);
      Binary.writeList(output, membership.voterIds(), output::writeUTF);
      Binary.writeList(output, membership.oldVoterIds(), output::writeUTF);
      Binary.writeList(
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
    var input = Binary.openInput(bytes);
    return new SnapshotManifest(
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        new Membership(
            Binary.readList(input, input::readUTF), Binary.readList(input, input::readUTF)),
        Binary.readList(
            input, () -> new SnapshotFile(input.readUTF(), input.readLong(), input.readInt())));
  }
}
