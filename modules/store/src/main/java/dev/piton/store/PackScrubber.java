package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PitonException;
import dev.piton.store.archive.BucketFiles;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.PackDownloads;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedObjects;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every pack and index again at a limited rate, and compares its SHA-256 with the recorded
 * one. Jobs rarely read old history, so its damage would otherwise accumulate on all stores.
 */
final class PackScrubber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackScrubber.class);

  /** A terabyte takes a day and a half. */
  private static final long BYTES_PER_SECOND = 8 << 20;

  private static final Duration FIRST_DELAY = Duration.ofMinutes(1);

  /** The pause after a pass is this many times its duration, and at least the first delay. */
  private static final int PAUSE_FACTOR = 9;

  private static final Duration BUCKET_INTERVAL = Duration.ofDays(7);

  private final SealedObjects sealed;
  private final ReplicatedLog log;
  private final StoreOptions options;
  private final Consumer<SealedFile> uploadRequester;
  private final Semaphore passRequests = new Semaphore(0);

  private volatile Deadline nextBucketScrub = Deadline.after(Duration.ZERO);
  private final Thread thread = BackgroundThreads.createLoop("piton-scrubber", this::runLoop);
  private volatile int damagedFileCount;
  private volatile int damagedEvictedCount;

  /** {@code uploadRequester} asks the other stores to upload a file that the bucket has lost. */
  PackScrubber(
      SealedObjects sealed,
      ReplicatedLog log,
      StoreOptions options,
      Consumer<SealedFile> uploadRequester) {
    this.uploadRequester = uploadRequester;
    this.sealed = sealed;
    this.log = log;
    this.options = options;
    thread.start();
  }

  /** Returns the result of the last complete pass. */
  int getDamagedFileCount() {
    return damagedFileCount + damagedEvictedCount;
  }

  /** Ends the pause before the next pass. */
  void requestPass() {
    passRequests.release();
  }

  /** As {@link #requestPass}, and that pass reads the evicted packs too. */
  void requestBucketPass() {
    nextBucketScrub = Deadline.after(Duration.ZERO);
    requestPass();
  }

  private void runLoop() {
    Duration pause = FIRST_DELAY;
    while (!thread.isInterrupted()) {
      try {
        var _ = Deadline.after(pause).acquirePermits(passRequests, 1);
        passRequests.drainPermits();
        long startNanos = System.nanoTime();
        scrubFiles();
        if (nextBucketScrub.isExpired() || damagedEvictedCount > 0) {
          scrubEvictedFiles();
          nextBucketScrub = Deadline.after(BUCKET_INTERVAL);
        }
        pause = FIRST_DELAY.plusNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
      } catch (IOException | PitonException e) {
        LOGGER.debug("the scrub is postponed", e);
      }
    }
  }

  void scrubFiles() {
    List<SealedFile> files = new ArrayList<>(sealed.getCatalog().listFiles());
    Collections.shuffle(files); // A store that restarts often still reaches every file.
    files.sort(
        Comparator.comparing(file -> Files.exists(sealed.getDirectory().resolve(file.name()))));
    int count = 0;
    for (SealedFile file : files) {
      PackCatalog catalog = sealed.getCatalog();
      Optional<Exception> damage =
          catalog.listFiles().contains(file)
              ? sealed.findDamage(catalog, file, PackScrubber::limitRate)
              : Optional.empty();
      if (damage.isPresent()
          && !repairFromBucket(file)
          && sealed.getCatalog().listFiles().contains(file)) {
        count++;
        String message = "the scrub found damage: " + damage.get().getMessage();
        LOGGER.error("{}", message);
        if (log.getStatus().voters().size() > 1) { // An only store has no peer to recover from.
          options.fatalErrorHandler().accept(new CorruptLogException(message, damage.get()));
        }
      }
    }
    damagedFileCount = count;
  }

  private boolean repairFromBucket(SealedFile file) {
    BucketOptions bucket = options.bucket();
    return bucket != null
        && PackDownloads.repairFile(
            bucket.opener(),
            file,
            sealed.getDirectory(),
            options.dataDirectory().resolve("downloading"),
            write -> sealed.runIfListed(file, write));
  }

  /** A store that has not evicted a damaged file uploads it again, which the next pass sees. */
  void scrubEvictedFiles() throws IOException {
    List<SealedFile> files = new ArrayList<>(sealed.getCatalog().listEvictedFiles());
    Collections.shuffle(files);
    BucketOptions bucket = options.bucket();
    if (bucket == null) {
      damagedEvictedCount = files.size();
      if (!files.isEmpty()) {
        LOGGER.error("this store has evicted packs, but no [bucket] in its configuration");
      }
      return;
    }
    int count = 0;
    for (SealedFile file : files) {
      try {
        new BucketFiles(bucket.openForBackground()).verifyFile(file);
      } catch (CorruptDataException e) {
        LOGGER.error("the scrub found damage: {}", e.getMessage());
        damagedEvictedCount = Math.max(damagedEvictedCount, ++count);
        uploadRequester.accept(file);
      }
      limitRate(file.sizeBytes());
    }
    damagedEvictedCount = count;
  }

  private static void limitRate(long byteCount) {
    Deadline.after(Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND)).sleepUntilExpired();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
