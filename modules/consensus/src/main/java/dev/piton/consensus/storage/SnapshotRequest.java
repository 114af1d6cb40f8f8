package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A follower's request for part of the leader's snapshot.
 *
 * @param fileIndex an index into the manifest's files, or {@link #MANIFEST}
 * @param offset the start of a chunk, or {@link #VERIFY}
 */
public record SnapshotRequest(long snapshotIndex, int fileIndex, long offset) {
  static final int CHUNK_BYTES = 1 << 20;
  static final int MANIFEST = -1;

  /** Asks the leader to check its copy of a file, or of the whole state, that arrived damaged. */
  static final long VERIFY = -1;

  byte[] encode() {
    return RecordCodec.encode(output -> {
      output.writeLong(snapshotIndex);
      output.writeInt(fileIndex);
      output.writeLong(offset);
    });
  }

  public static SnapshotRequest decode(byte[] bytes) throws IOException {
    var input = RecordCodec.openInput(bytes);
    return new SnapshotRequest(input.readLong(), input.readInt(), input.readLong());
  }

  /** Returns the requested bytes from {@code store}. */
  public byte[] readResponse(SnapshotStore store) throws IOException {
    StoredSnapshot snapshot = store.acquireSnapshot(snapshotIndex);
    if (snapshot == null) {
      throw new IOException("snapshotIndex=" + snapshotIndex + " is no longer stored");
    }
    try {
      if (fileIndex == MANIFEST) {
        if (offset == VERIFY) {
          snapshot.verifyState(store.getVerifier());
        }
        return snapshot.manifest.encode();
      }
      SnapshotFile file = snapshot.manifest.files().get(fileIndex);
      Path path = snapshot.resolveFile(file);
      if (offset == VERIFY || !Files.exists(path) || Files.size(path) != file.sizeBytes()) {
        file.verifyContent(path, store.getVerifier());
        return new byte[0];
      }
      byte[] chunk = new byte[Math.clamp(file.sizeBytes() - offset, 0, CHUNK_BYTES)];
      try (var input = new RandomAccessFile(path.toFile(), "r")) {
        input.seek(offset);
        input.readFully(chunk);
      } catch (IOException e) {
        throw CorruptLogException.classifyReadFailure(path, e);
      }
      return chunk;
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }
}
