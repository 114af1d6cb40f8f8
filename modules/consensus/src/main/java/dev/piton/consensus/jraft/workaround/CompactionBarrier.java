package dev.piton.consensus.jraft.workaround;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Delays the deletion of compacted entries until the replicators' reads of them have ended.
 * SOFAJRaft checks the first index, reads without its lock, and takes an absent entry for
 * corruption. It raises the first index before it deletes, so a later read is safe. Thread-safe.
 */
public final class CompactionBarrier {
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Call it after {@code init}, and before the node can lead another. */
  public void trackReplicators(NodeImpl node) {
    var options =
        (ReplicatorOptions)
            PrivateMembers.readField(
                PrivateMembers.readField(node, "replicatorGroup"), "commonOptions");
    options.setLogManager(trackReads(options.getLogManager()));
  }

  LogManager trackReads(LogManager log) {
    return (LogManager)
        Proxy.newProxyInstance(
            LogManager.class.getClassLoader(),
            new Class<?>[] {LogManager.class},
            (_, method, arguments) -> {
              lock.readLock().lock();
              try {
                return method.invoke(log, arguments);
              } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
              } finally {
                lock.readLock().unlock();
              }
            });
  }

  /** Returns once every read that began before the call has ended. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
  public void awaitReads() {
    lock.writeLock().lock();
    lock.writeLock().unlock();
  }
}
