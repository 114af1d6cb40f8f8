package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Tells followers of a commit at once. SOFAJRaft waits for the next entry or heartbeat, which would
 * delay a follower's applies and reads by up to a heartbeat interval.
 *
 * <p>A notice is an ordinary empty append that follows the last entry that the follower has
 * acknowledged. Thread-safe.
 */
public final class CommitNotifier {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final BiConsumer<String, AppendEntriesRequest> sender;
  private final Map<String, AppendEntriesRequest> noticesByPeerId = new HashMap<>();
  private long commitTerm;
  private long commitIndex;

  public CommitNotifier(TransportClient client) {
    // If a notice is lost, the next heartbeat carries the commit index.
    this((peerId, notice) -> {
      var _ = client.callPeer(peerId, MessageType.HEARTBEAT, notice.toByteArray(), TIMEOUT);
    });
  }

  CommitNotifier(BiConsumer<String, AppendEntriesRequest> sender) {
    this.sender = sender;
  }

  /** Returns the empty append that follows {@code append}, with the same commit index. */
  public static AppendEntriesRequest createNotice(AppendEntriesRequest append) {
    return append.toBuilder()
        .clearEntries()
        .clearData()
        .setPrevLogIndex(append.getPrevLogIndex() + append.getEntriesCount())
        .setPrevLogTerm(append.getEntriesList().getLast().getTerm())
        .build();
  }

  public synchronized void recordAcknowledgement(String peerId, AppendEntriesRequest notice) {
    noticesByPeerId.put(peerId, sendIfOutdated(peerId, notice));
  }

  /** Records that this replica committed {@code index} as the leader of {@code term}. */
  public synchronized void recordCommit(long term, long index) {
    commitTerm = term;
    commitIndex = index;
    noticesByPeerId.replaceAll(this::sendIfOutdated);
  }

  private AppendEntriesRequest sendIfOutdated(String peerId, AppendEntriesRequest notice) {
    long index = Math.min(commitIndex, notice.getPrevLogIndex());
    if (notice.getTerm() != commitTerm || index <= notice.getCommittedIndex()) {
      return notice;
    }
    AppendEntriesRequest updated = notice.toBuilder().setCommittedIndex(index).build();
    sender.accept(peerId, updated);
    return updated;
  }
}
