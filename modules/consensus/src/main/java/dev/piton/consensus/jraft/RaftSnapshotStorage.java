package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.storage.SnapshotDownload;
import dev.piton.consensus.storage.SnapshotStore;
import dev.piton.consensus.storage.StoredSnapshot;
import dev.piton.consensus.transport.MessageType;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the {@link SnapshotStore} and its downloads to SOFAJRaft. Thread-safe. */
final class RaftSnapshotStorage implements SnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(RaftSnapshotStorage.class);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);

  private final SnapshotStore store;
  private final LogReader log;
  private final TransportClient client;

  RaftSnapshotStorage(SnapshotStore store, LogReader log, TransportClient client) {
    this.store = store;
    this.log = log;
    this.client = client;
  }

  /** Returns the URI that {@link #startToCopyFrom} parses. */
  static String createDownloadUri(String sourceId, long snapshotIndex) {
    return sourceId + "/" + snapshotIndex;
  }

  @Override
  public SnapshotWriter create() {
    return new RaftSnapshotWriter();
  }

  @Override
  public @Nullable SnapshotReader open() {
    StoredSnapshot snapshot = store.acquireLatest();
    return snapshot == null ? null : new RaftSnapshotReader(store, snapshot);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    int separator = uri.indexOf('/');
    var copier =
        new Copier(uri.substring(0, separator), Long.parseLong(uri.substring(separator + 1)));
    copier.start();
    return copier;
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("the node uses startToCopyFrom");
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw new UnsupportedOperationException("the node is configured without a throttle");
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return true;
  }

  @Override
  public boolean init(Void unused) {
    return true;
  }

  @Override
  public void shutdown() {
    // ReplicaStorage owns the store.
  }

  private final class Copier extends SnapshotCopier {
    private final String sourceId;
    private final long snapshotIndex;
    private final SnapshotDownload download;
    private final Thread thread;

    Copier(String sourceId, long snapshotIndex) {
      this.sourceId = sourceId;
      this.snapshotIndex = snapshotIndex;
      download =
          new SnapshotDownload(
              store,
              snapshotIndex,
              request ->
                  client.callPeer(sourceId, MessageType.READ_SNAPSHOT, request, CHUNK_TIMEOUT));
      thread =
          Thread.ofPlatform().daemon().name("raft-snapshot-download").unstarted(this::runDownload);
    }

    /** The status depends on this method alone, so a published snapshot is always loaded. */
    private void runDownload() {
      LOG.info("downloading snapshotIndex={} from sourceId={}", snapshotIndex, sourceId);
      try {
        download.run(log);
      } catch (IOException | RuntimeException e) {
        LOG.warn("the download of snapshotIndex={} failed: {}", snapshotIndex, e.toString());
        StoredSnapshot latest = store.peekLatest();
        if (latest == null || latest.getPosition().index() != snapshotIndex) {
          // The leader retries. SOFAJRaft would treat EIO as fatal.
          setError(RaftError.EAGAIN, "%s", e);
        }
      }
    }

    @Override
    public void start() {
      thread.start();
    }

    @Override
    public void cancel() {
      download.cancel();
    }

    @Override
    public void join() throws InterruptedException {
      thread.join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
      return isOk() ? open() : null;
    }

    @Override
    public void close() {
      cancel();
    }
  }
}
