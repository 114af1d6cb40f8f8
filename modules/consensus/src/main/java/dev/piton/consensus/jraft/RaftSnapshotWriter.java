package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Set;

/**
 * Carries a snapshot's position from SOFAJRaft to {@link RaftStateMachine}, which publishes the
 * snapshot itself. It owns no file.
 */
final class RaftSnapshotWriter extends SnapshotWriter {
  @Override
  public boolean init(Void unused) {
    return true;
  }

  @Override
  public boolean saveMeta(SnapshotMeta meta) {
    return true;
  }

  @Override
  public void close(boolean keepDataOnError) {}

  @Override
  public void close() {}

  @Override
  public void shutdown() {}

  @Override
  public boolean addFile(String fileName, Message fileMeta) {
    throw createUnsupportedError();
  }

  @Override
  public boolean removeFile(String fileName) {
    throw createUnsupportedError();
  }

  @Override
  public String getPath() {
    throw createUnsupportedError();
  }

  @Override
  public Set<String> listFiles() {
    throw createUnsupportedError();
  }

  @Override
  public Message getFileMeta(String fileName) {
    throw createUnsupportedError();
  }

  private static UnsupportedOperationException createUnsupportedError() {
    return new UnsupportedOperationException("SnapshotStore owns the files");
  }
}
