package dev.piton.server.admission;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the sum of budgets whose capacities add up to more. Each keeps an eighth of its capacity
 * to itself, so none stops another. They share the rest, so one kind of load can use a whole
 * budget. Thread-safe.
 */
public final class HeapPool {
  static final int GUARANTEED_DIVISOR = 8;

  /** One budget's part of the pool. */
  public final class Share {
    private final long guaranteedBytes;
    private final long withheldBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    private Share(long guaranteedBytes, long withheldBytes) {
      this.withheldBytes = withheldBytes;
      this.guaranteedBytes = guaranteedBytes;
    }

    public long getHeldBytes() {
      return heldBytes.get();
    }

    /** For memory that is already allocated or freed. Returns the new total. */
    public long addBytes(long sizeBytes) {
      return heldBytes.addAndGet(sizeBytes);
    }

    /** Returns whether this share may hold {@code totalBytes} beside what the others hold. */
    public boolean canHold(long totalBytes) {
      return totalBytes <= guaranteedBytes || totalBytes <= getLimitBytes();
    }

    public long getLimitBytes() {
      long limitBytes = capacityBytes;
      for (Share other : shares) {
        limitBytes -= other == this ? 0 : Math.max(other.withheldBytes, other.getHeldBytes());
      }
      return Math.max(limitBytes, guaranteedBytes);
    }

    /** As {@link #canHold}, if only {@code holder} held anything: {@code holderBytes}. */
    boolean fitsBeside(long totalBytes, Share holder, long holderBytes) {
      long limitBytes = capacityBytes;
      for (Share other : shares) {
        limitBytes -=
            other == this ? 0 : Math.max(other.withheldBytes, other == holder ? holderBytes : 0);
      }
      return totalBytes <= Math.max(limitBytes, guaranteedBytes);
    }

    /** Sets the held bytes, unless that is an increase which does not fit. One caller at a time. */
    boolean tryHold(long totalBytes) {
      if (totalBytes <= Math.max(guaranteedBytes, getHeldBytes())) {
        heldBytes.set(totalBytes);
        return true;
      }
      synchronized (HeapPool.this) {
        boolean fits = canHold(totalBytes);
        if (fits) {
          heldBytes.set(totalBytes);
        }
        return fits;
      }
    }

    boolean exceedsGuarantee() {
      return getHeldBytes() > guaranteedBytes;
    }
  }

  private final long capacityBytes;
  private final List<Share> shares = new CopyOnWriteArrayList<>();

  HeapPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getHeldBytes() {
    return shares.stream().mapToLong(Share::getHeldBytes).sum();
  }

  Share addShare(long budgetBytes) {
    return registerShare(
        new Share(budgetBytes / GUARANTEED_DIVISOR, budgetBytes / GUARANTEED_DIVISOR));
  }

  /**
   * For a budget that is usually empty: the others may use its guarantee, which then exceeds the
   * pool.
   */
  Share addOvercommittedShare(long budgetBytes) {
    return registerShare(new Share(budgetBytes / GUARANTEED_DIVISOR, 0));
  }

  private Share registerShare(Share share) {
    shares.add(share);
    return share;
  }
}
