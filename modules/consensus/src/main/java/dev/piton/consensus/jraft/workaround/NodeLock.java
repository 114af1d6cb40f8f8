package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * Bounds the wait for the node's lock, which SOFAJRaft holds while it writes the term, and which
 * its getters take without a timeout. Thread-safe.
 */
public final class NodeLock {
  private static final long TIMEOUT_MILLIS = 500;

  private final Lock readLock;
  private volatile boolean stalled;

  public NodeLock(NodeImpl node) {
    readLock = (Lock) PrivateMembers.readField(node, "readLock");
  }

  /**
   * Runs {@code getter}, or {@code fallback} after a timeout. Later calls wait only 1 ms until one
   * succeeds.
   */
  public <T> T readValue(Supplier<T> getter, Supplier<T> fallback) {
    try {
      if (!readLock.tryLock(stalled ? 1 : TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        stalled = true;
        return fallback.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return fallback.get();
    }
    try {
      stalled = false;
      return getter.get();
    } finally {
      readLock.unlock();
    }
  }
}
