package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ConsensusException.Reason;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The read index requests that await their response. Thread-safe. */
final class PendingReadIndexes {
  private static final int MAX_PENDING_READS = 16_384;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] NO_CONTEXT = {};

  private final Lifecycle lifecycle;
  private final Set<Read> pending = ConcurrentHashMap.newKeySet();

  PendingReadIndexes(Lifecycle lifecycle) {
    this.lifecycle = lifecycle;
  }

  CompletableFuture<Long> startRead(Node node) {
    var read = new Read();
    pending.add(read);
    if (lifecycle.isStopped()) {
      read.fail("the replica has stopped");
    } else if (pending.size() > MAX_PENDING_READS) {
      read.fail("pending reads exceed maxCount=" + MAX_PENDING_READS);
    } else {
      try {
        node.readIndex(NO_CONTEXT, read);
      } catch (RuntimeException e) {
        read.fail(e.toString());
      }
    }
    return read.result;
  }

  /** Lets callers retry at once, instead of waiting for a leader that is unresponsive. */
  void failPendingReads(String cause) {
    pending.forEach(read -> read.fail(cause));
  }

  /** Enforces the timeout. The owner calls it periodically. */
  void expireReads() {
    long now = System.nanoTime();
    for (Read read : pending) {
      if (now - read.startNanos > TIMEOUT.toNanos()) {
        read.fail("no response within timeout=" + TIMEOUT);
      }
    }
  }

  private final class Read extends ReadIndexClosure {
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    Read() {
      super(-1); // SOFAJRaft's timeout would retain every read until it expires.
    }

    @Override
    public void run(Status status, long index, byte[] context) {
      if (!status.isOk()) {
        fail(status.toString());
      } else if (lifecycle.isStopped()) {
        // SOFAJRaft's applied index also covers a batch whose apply failed.
        fail("the replica has stopped");
      } else {
        pending.remove(this);
        result.complete(index);
      }
    }

    void fail(String cause) {
      pending.remove(this);
      result.completeExceptionally(
          new ConsensusException(Reason.UNAVAILABLE, "read index failed: " + cause));
    }
  }
}
