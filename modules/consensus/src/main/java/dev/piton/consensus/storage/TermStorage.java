package dev.piton.consensus.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The current term and vote, in one checksummed disk sector that is overwritten in place: an
 * election waits for these writes, and a rename would double their syncs. Thread-safe.
 */
public final class TermStorage {
  private static final int CONTENT_BYTES = 512 - Integer.BYTES;

  private record Vote(long term, String candidateId) {
    byte[] encode() {
      byte[] fields =
          RecordCodec.encode(output -> {
            output.writeLong(term);
            output.writeUTF(candidateId);
          });
      return Arrays.copyOf(fields, CONTENT_BYTES);
    }
  }

  private final Path file;
  private final Consumer<Throwable> failureHandler;
  private volatile Vote vote;

  TermStorage(Path file, Consumer<Throwable> failureHandler) throws IOException {
    this.file = file;
    this.failureHandler = failureHandler;
    var input = RecordCodec.openInput(ChecksummedFile.read(file));
    vote = new Vote(input.readLong(), input.readUTF());
    // After a failed write, the page cache holds a vote that the disk lacks.
    writeVote(vote.term(), vote.candidateId());
  }

  static void createFile(Path file) throws IOException {
    ChecksummedFile.write(file, new Vote(0, "").encode());
  }

  synchronized void writeVote(long term, String candidateId) throws IOException {
    var newVote = new Vote(term, candidateId);
    try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
      output.write(ChecksummedFile.appendChecksum(newVote.encode()));
    }
    vote = newVote;
  }

  /** Reports a failure to the failure handler, and returns false. */
  public boolean tryWriteVote(long term, String candidateId) {
    try {
      writeVote(term, candidateId);
      return true;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  public long getTerm() {
    return vote.term();
  }

  /** Returns the node id, or an empty string if this term's vote is not cast. */
  public String getVotedFor() {
    return vote.candidateId();
  }
}
