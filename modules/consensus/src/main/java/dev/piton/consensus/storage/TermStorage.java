package dev.piton.consensus.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The current term and vote, in one checksummed disk sector that is overwritten in place: an
 * election waits for these writes, and a rename would double their syncs. Thread-safe.
 */
public final class TermStorage implements RaftMetaStorage {
  private static final int CONTENT_BYTES = 512 - Integer.BYTES;

  private record Vote(long term, String candidateId) {
    byte[] encode() {
      byte[] fields =
          Binary.encode(output -> {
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
    var input = Binary.openInput(ChecksummedFile.read(file));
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

  @Override
  public boolean setTermAndVotedFor(long term, PeerId peerId) {
    try {
      writeVote(term, peerId.isEmpty() ? "" : peerId.getIp());
      return true;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peerId) {
    return setTermAndVotedFor(getTerm(), peerId);
  }

  @Override
  public long getTerm() {
    return vote.term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidateId = vote.candidateId();
    return candidateId.isEmpty() ? PeerId.emptyPeer() : Membership.toPeerId(candidateId);
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {
    // The file is open only during a write.
  }
}
