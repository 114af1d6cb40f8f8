package dev.piton.store.archive;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.RetryingBucket;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A store's bucket.
 *
 * @param opener may take seconds or fail, so no request and no start waits for it
 * @param epoch the configured one, which with the history's id names its keys
 * @param evicts whether the store may drop packs that the bucket holds
 * @param retention for how long a restore must reach a sequence; null to delete nothing
 */
public record BucketOptions(
    Opener opener, String epoch, boolean evicts, @Nullable Duration retention) {
  /** Returns the same bucket on each successful call. */
  @FunctionalInterface
  public interface Opener {
    Bucket openBucket() throws IOException;
  }

  /** Returns the bucket as one that tells an unreadable object from an outage. */
  public Bucket openForBackground() throws IOException {
    return RetryingBucket.createForBackground(opener.openBucket());
  }
}
