package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.piton.consensus.storage.TermStorage;
import java.util.function.BooleanSupplier;

/**
 * SOFAJRaft's metadata storage on a {@link TermStorage}.
 *
 * @param isInitialized false during {@code init}, which elects an only voter whatever its priority.
 *     A vote that is reported as failed ends that election, so that the recovery gate comes first
 */
record RaftTermStorage(TermStorage storage, BooleanSupplier isInitialized)
    implements RaftMetaStorage {
  @Override
  public boolean setTermAndVotedFor(long term, PeerId peerId) {
    return storage.tryWriteVote(term, peerId.isEmpty() ? "" : peerId.getIp())
        && (peerId.isEmpty() || isInitialized.getAsBoolean());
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
    return storage.getTerm();
  }

  @Override
  public PeerId getVotedFor() {
    String candidateId = storage.getVotedFor();
    return candidateId.isEmpty() ? PeerId.emptyPeer() : PeerIds.toPeerId(candidateId);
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
