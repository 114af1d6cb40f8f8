package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.PitonException;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedObjects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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

  private final SealedObjects sealed;
  private final ReplicatedLog log;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Thread thread =
      Thread.ofPlatform().name("piton-scrubber").daemon().unstarted(this::runLoop);
  private volatile int damagedFileCount;

  PackScrubber(SealedObjects sealed, ReplicatedLog log, Consumer<Throwable> fatalErrorHandler) {
    this.sealed = sealed;
    this.log = log;
    this.fatalErrorHandler = fatalErrorHandler;
    thread.start();
  }

  /** Returns the result of the last complete pass. */
  int getDamagedFileCount() {
    return damagedFileCount;
  }

  private void runLoop() {
    Duration pause = FIRST_DELAY;
    while (!thread.isInterrupted()) {
      try {
        Deadline.after(pause).sleepUntilExpired();
        long startNanos = System.nanoTime();
        scrubFiles();
        pause = FIRST_DELAY.plusNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
      } catch (PitonException e) {
        LOGGER.debug("the scrub is postponed", e);
      }
    }
  }

  void scrubFiles() {
    List<SealedFile> files = new ArrayList<>(sealed.getCatalog().listFiles());
    Collections.shuffle(files); // A store that restarts often still reaches every file.
    int count = 0;
    for (SealedFile file : files) {
      PackCatalog catalog = sealed.getCatalog();
      Optional<Exception> damage =
          catalog.listFiles().contains(file)
              ? sealed.findDamage(catalog, file, PackScrubber::limitRate)
              : Optional.empty();
      if (damage.isPresent()) {
        count++;
        String message = "the scrub found damage: " + damage.get().getMessage();
        LOGGER.error("{}", message);
        if (log.getStatus().voters().size() > 1) { // An only store has no peer to recover from.
          fatalErrorHandler.accept(new CorruptLogException(message, damage.get()));
        }
      }
    }
    damagedFileCount = count;
  }

  private static void limitRate(int byteCount) {
    Deadline.after(Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND)).sleepUntilExpired();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
