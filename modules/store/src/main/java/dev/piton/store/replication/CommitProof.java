package dev.piton.store.replication;

import dev.piton.consensus.LogReader;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.store.storage.CheckpointFiles.RecordSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Proves that a range of the local log is committed, because a peer has applied the same entries. A
 * witness may never learn that from Raft: as a leader, it can find its damage before it commits.
 */
public final class CommitProof {
  /** Follows the request type of {@code ObjectExchange}. Unknown before release 0.6.0. */
  private static final byte[] REQUEST_PREFIX = {0, 4};

  private CommitProof() {}

  public static boolean isRequest(byte[] key) {
    return Arrays.mismatch(key, REQUEST_PREFIX) == REQUEST_PREFIX.length;
  }

  /** Responds for a store that has applied its {@code log} through {@code appliedIndex}. */
  public static byte[] handleRequest(byte[] request, LogReader log, long appliedIndex)
      throws IOException {
    Decoder input = new Decoder(Arrays.copyOfRange(request, REQUEST_PREFIX.length, request.length));
    long afterIndex = input.readVarint();
    long lastIndex = input.readVarint();
    if (lastIndex > appliedIndex) {
      throw new IOException("lastIndex=" + lastIndex + " exceeds appliedIndex=" + appliedIndex);
    }
    return digestEntries(log, afterIndex, lastIndex);
  }

  static boolean isCommitted(LogReader log, long afterIndex, long lastIndex, RecordSource peers)
      throws IOException {
    Encoder request =
        new Encoder().writeRaw(REQUEST_PREFIX).writeVarint(afterIndex).writeVarint(lastIndex);
    byte[] expected = digestEntries(log, afterIndex, lastIndex);
    return peers.findValues(request.toByteArray()).stream()
        .anyMatch(digest -> Arrays.equals(digest, expected));
  }

  private static byte[] digestEntries(LogReader log, long afterIndex, long lastIndex)
      throws IOException {
    MessageDigest hasher = Digest.createHasher();
    try {
      log.streamEntriesAfter(afterIndex)
          .takeWhile(entry -> entry.index() <= lastIndex)
          .forEach(entry ->
              hasher.update(
                  new Encoder().writeVarint(entry.index()).writeBytes(entry.data()).toByteArray()));
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    return hasher.digest();
  }
}
