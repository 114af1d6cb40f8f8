package dev.piton.api;

import java.util.EnumMap;
import java.util.Map;

/**
 * The time for which one request's thread was blocked, by cause. The rest of the request's duration
 * is computation, the disk, or a wait for a processor. Used by the request's thread only.
 */
public final class RequestWaits {
  /** Bound on the request's thread. */
  public static final ScopedValue<RequestWaits> CURRENT = ScopedValue.newInstance();

  private static final Timer NO_TIMER = () -> {};

  /** What a request waits for. */
  public enum Cause {
    /** A slot, memory, or the turn of a larger job. */
    ADMISSION,
    /** A read of main. */
    MAIN,
    /** Any other data from another node. */
    UPSTREAM,
    /** The client, to send or to read. */
    CLIENT
  }

  /** A wait that lasts until {@link #close}. */
  public interface Timer extends AutoCloseable {
    @Override
    void close();
  }

  private final Map<Cause, Long> nanosByCause = new EnumMap<>(Cause.class);
  private boolean isWaiting;

  /** Times a wait of the current request, if any. A nested wait counts for the outer cause. */
  public static Timer startTimer(Cause cause) {
    if (!CURRENT.isBound() || CURRENT.get().isWaiting) {
      return NO_TIMER;
    }
    RequestWaits waits = CURRENT.get();
    waits.isWaiting = true;
    // While a job waits for its client, that client probably needs a core.
    JobScheduler.Job job = cause == Cause.CLIENT ? null : JobScheduler.findCurrentJob();
    if (job != null) {
      job.setBlocked(true);
    }
    long startNanos = System.nanoTime();
    return () -> {
      if (job != null) {
        job.setBlocked(false);
      }
      waits.isWaiting = false;
      waits.addNanos(cause, System.nanoTime() - startNanos);
    };
  }

  public void addNanos(Cause cause, long durationNanos) {
    nanosByCause.merge(cause, durationNanos, Long::sum);
  }

  public long getNanos(Cause cause) {
    return nanosByCause.getOrDefault(cause, 0L);
  }
}
