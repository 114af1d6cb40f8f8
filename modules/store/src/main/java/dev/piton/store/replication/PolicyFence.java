package dev.piton.store.replication;

import dev.piton.api.Caller;
import dev.piton.api.Policy;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.model.PitonException;
import dev.piton.store.entry.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that a policy forbids from following that policy in the log. The leader announces a
 * policy before it proposes it, and each other entry is checked and appended in one step. A new
 * leader has applied every earlier entry, so it needs no announcement. Thread-safe.
 */
public final class PolicyFence {
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final PolicyHolder applied;
  private volatile @Nullable Policy announced;

  PolicyFence(PolicyHolder applied) {
    this.applied = applied;
  }

  /** Returns the policy that a write must satisfy now. */
  public Policy getWritePolicy() {
    Policy pending = announced;
    return pending != null ? pending : applied.getPolicy();
  }

  /** Throws unless {@code caller} may write now, under {@code policy}. */
  public void checkWriter(Caller caller, Policy policy) {
    applied.checkWriter(caller, policy);
  }

  /** As {@link #checkWriter}, for the predicate of a proposal. */
  public boolean permitsWriter(Caller caller, Policy policy) {
    try {
      checkWriter(caller, policy);
      return true;
    } catch (PitonException _) {
      return false;
    }
  }

  /**
   * Returns once no entry that {@code policy} forbids is being appended. One announcement exists at
   * a time, and null ends it.
   */
  public void announcePolicy(@Nullable Policy policy) {
    lock.writeLock().lock();
    try {
      announced = policy;
    } finally {
      lock.writeLock().unlock();
    }
  }

  CompletableFuture<Outcome> appendIfPermitted(
      Predicate<Policy> isPermitted, Supplier<CompletableFuture<Outcome>> append) {
    lock.readLock().lock();
    try {
      return isPermitted.test(getWritePolicy())
          ? append.get()
          : CompletableFuture.completedFuture(Outcome.REJECTED);
    } finally {
      lock.readLock().unlock();
    }
  }
}
