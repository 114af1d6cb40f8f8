package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import dev.piton.consensus.storage.SnapshotStore;
import dev.piton.consensus.storage.StoredSnapshot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** A reference that keeps a snapshot stored. SOFAJRaft reads only its metadata. Thread-safe. */
final class RaftSnapshotReader extends SnapshotReader {
  final StoredSnapshot snapshot;
  private final SnapshotStore store;
  private final AtomicBoolean closed = new AtomicBoolean();

  RaftSnapshotReader(SnapshotStore store, StoredSnapshot snapshot) {
    this.store = store;
    this.snapshot = snapshot;
  }

  @Override
  public SnapshotMeta load() {
    return SnapshotMeta.newBuilder()
        .setLastIncludedTerm(snapshot.getPosition().term())
        .setLastIncludedIndex(snapshot.getPosition().index())
        .addAllPeers(formatPeerIds(snapshot.getMembership().voterIds()))
        .addAllOldPeers(formatPeerIds(snapshot.getMembership().oldVoterIds()))
        .build();
  }

  private static List<String> formatPeerIds(List<String> nodeIds) {
    return nodeIds.stream().map(nodeId -> PeerIds.toPeerId(nodeId).toString()).toList();
  }

  @Override
  public String generateURIForCopy() {
    return getPath();
  }

  @Override
  public String getPath() {
    return Long.toString(snapshot.getPosition().index());
  }

  @Override
  public Set<String> listFiles() {
    throw new UnsupportedOperationException("the manifest lists the files");
  }

  @Override
  public Message getFileMeta(String fileName) {
    throw new UnsupportedOperationException("the manifest lists the files");
  }

  @Override
  public boolean init(Void unused) {
    return true;
  }

  @Override
  public void shutdown() {
    close();
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      store.releaseSnapshot(snapshot);
    }
  }
}
