package dev.piton.cache.tip;

import dev.piton.api.Deadline;
import dev.piton.api.RequestWaits;
import dev.piton.api.Tip;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest tip that a cache has seen, and how far its feed has come. Neither serves a read of
 * main. Thread-safe.
 */
public final class TipTracker {
  /** About the cost of asking upstream instead. */
  private static final Duration FEED_TIMEOUT = Duration.ofMillis(100);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition tipAdvanced = lock.newCondition();
  private final Condition feedAdvanced = lock.newCondition();
  private final AtomicLong landedSequence = new AtomicLong();
  private volatile Tip newestTip = Tip.GENESIS;
  private volatile Deadline recentUntil = Deadline.after(Duration.ZERO);

  /** The newest tip whose objects the feed has delivered; null while there is no feed. */
  private volatile @Nullable Tip feedPosition;

  /**
   * The last sequence for which a wait timed out. No reader waits until the feed has reached it.
   */
  private volatile long overdueSequence;

  public Tip getNewestTip() {
    return newestTip;
  }

  /** Returns the best tip to prefetch at, or null if none was seen lately. */
  public @Nullable Tip findRecentTip() {
    Tip position = feedPosition;
    Tip newest = newestTip;
    if (position != null) {
      return position.sequence() < newest.sequence() ? position : newest;
    }
    return recentUntil.isExpired() ? null : newest;
  }

  public boolean hasFeed() {
    return feedPosition != null;
  }

  public long getFeedLag() {
    Tip position = feedPosition;
    return position == null ? 0 : Math.max(0, newestTip.sequence() - position.sequence());
  }

  public void observeTip(Tip tip) {
    recentUntil = Deadline.after(Duration.ofSeconds(30));
    if (tip.sequence() > newestTip.sequence()) {
      signalAfter(() -> newestTip = Tip.selectNewer(newestTip, tip), tipAdvanced);
    }
  }

  /** Records a land that passed through this cache, since its author will soon read it. */
  public void observeLand(long sequence) {
    landedSequence.accumulateAndGet(sequence, Math::max);
  }

  public void setFeedPosition(@Nullable Tip tip) {
    signalAfter(() -> feedPosition = tip, feedAdvanced);
  }

  /** Returns the newest tip once it has passed {@code afterSequence}, or at the deadline. */
  public Tip awaitTip(long afterSequence, Deadline deadline) {
    awaitCondition(() -> newestTip.sequence() > afterSequence, tipAdvanced, deadline);
    return newestTip;
  }

  /**
   * Waits briefly for objects that the feed is about to deliver, so that a new tip causes no
   * upstream request.
   */
  public void awaitFeed() {
    awaitFeed(Math.max(newestTip.sequence(), landedSequence.get()));
  }

  public void awaitFeed(long sequence) {
    if (isFeedBehind(overdueSequence)) {
      return;
    }
    awaitCondition(() -> !isFeedBehind(sequence), feedAdvanced, Deadline.after(FEED_TIMEOUT));
    // A caller's sequence may not exist yet.
    if (isFeedBehind(sequence) && sequence <= newestTip.sequence()) {
      overdueSequence = sequence;
    }
  }

  private boolean isFeedBehind(long sequence) {
    Tip position = feedPosition;
    return position != null && position.sequence() < sequence;
  }

  private void signalAfter(Runnable update, Condition condition) {
    lock.lock();
    try {
      update.run();
      condition.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void awaitCondition(BooleanSupplier isMet, Condition condition, Deadline deadline) {
    if (isMet.getAsBoolean()) {
      return;
    }
    lock.lock();
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.UPSTREAM)) {
      while (!isMet.getAsBoolean() && deadline.getRemainingNanos() > 0) {
        condition.awaitNanos(deadline.getRemainingNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while waiting for main to advance", e);
    } finally {
      lock.unlock();
    }
  }
}
