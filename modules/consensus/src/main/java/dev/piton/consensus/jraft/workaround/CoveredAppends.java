package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.piton.consensus.storage.LogPosition;
import java.util.List;

/**
 * Lets a follower whose snapshot is ahead of the leader's next index accept appends. SOFAJRaft
 * finds no term for a compacted index and rejects them, and the leader only ever lowers that index.
 *
 * <p>The entries of a snapshot are committed, so every leader of the current term or a later one
 * has them. The library still rejects an earlier term.
 */
public final class CoveredAppends {
  private CoveredAppends() {}

  /** Returns whether the sender's log cannot contain {@code snapshot}. */
  public static boolean contradictsSnapshot(AppendEntriesRequest request, LogPosition snapshot) {
    long coveredCount =
        Math.min(request.getEntriesCount(), snapshot.index() - request.getPrevLogIndex());
    if (coveredCount < 0) {
      return false;
    }
    long term =
        coveredCount == 0
            ? request.getPrevLogTerm()
            : request.getEntries((int) coveredCount - 1).getTerm();
    return request.getPrevLogIndex() + coveredCount == snapshot.index()
        ? term != snapshot.term()
        : term > snapshot.term();
  }

  /** Returns {@code request} without the entries that {@code snapshot} has. */
  public static AppendEntriesRequest dropCoveredEntries(
      AppendEntriesRequest request, LogPosition snapshot) {
    long coveredCount = snapshot.index() - request.getPrevLogIndex();
    if (coveredCount <= 0 || contradictsSnapshot(request, snapshot)) {
      return request;
    }
    AppendEntriesRequest.Builder builder = request.toBuilder().clearEntries().clearData();
    List<EntryMeta> entries = request.getEntriesList();
    if (coveredCount >= entries.size()) {
      return builder.setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    long coveredBytes = entries.stream().limit(coveredCount).mapToLong(EntryMeta::getDataLen).sum();
    return builder
        .setPrevLogIndex(snapshot.index())
        .setPrevLogTerm(snapshot.term())
        .addAllEntries(entries.subList((int) coveredCount, entries.size()))
        .setData(request.getData().substring(Math.toIntExact(coveredBytes)))
        .build();
  }
}
