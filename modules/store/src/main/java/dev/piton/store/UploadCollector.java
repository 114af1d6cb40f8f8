package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.BlobId;
import dev.piton.model.FileListId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.store.entry.CollectCommand;
import dev.piton.store.entry.Outcome;
import dev.piton.store.land.Admission;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.ProposalQueue;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.GitTable;
import dev.piton.store.storage.ReferenceIndex;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.UploadTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the uploads that nothing has referred to for {@link UploadTable#RETENTION}. The leader
 * chooses them in the background, and every replica deletes them when it applies the entry. Two
 * conditions, which the state machine checks, make that safe:
 *
 * <ul>
 *   <li>The entry takes effect only in the exact state from which it was chosen.
 *   <li>A land or a draft takes effect only if no collection did since it was prepared.
 * </ul>
 *
 * <p>Thread-safe.
 */
final class UploadCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UploadCollector.class);

  private static final Duration STEP_INTERVAL = Duration.ofMinutes(1);

  /** The time after a scan that found nothing. A scan reads every upload record. */
  private static final Duration SCAN_INTERVAL = Duration.ofHours(6);

  /** Few enough that they can be checked again between two lands. */
  private static final int MAX_UPLOAD_COUNT = 4096;

  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The longest that an attempt delays other writes, and the pause before the next attempt. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(1);

  private final UploadTable uploads;
  private final ReferenceIndex references;
  private final GitTable git;
  private final StoreStateMachine machine;
  private final LogClient logClient;
  private final Admission admission;
  private final Thread thread = BackgroundThreads.createLoop("piton-collector", this::runLoop);

  UploadCollector(
      Storage storage, StoreStateMachine machine, LogClient logClient, Admission admission) {
    this.uploads = storage.getUploads();
    this.references = storage.getReferences();
    this.git = storage.getGit();
    this.machine = machine;
    this.logClient = logClient;
    this.admission = admission;
    thread.start();
  }

  private void runLoop() {
    Deadline nextScan = Deadline.after(Duration.ZERO);
    while (!thread.isInterrupted()) {
      try {
        Deadline.after(STEP_INTERVAL).sleepUntilExpired();
        uploads.updateBlobCompaction();
        Instant now = logClient.findMajorityTime().orElse(null);
        if (logClient.isLeader()
            && now != null
            && nextScan.isExpired()
            && collectUploads(now.minus(UploadTable.RETENTION)) == 0) {
          nextScan = Deadline.after(SCAN_INTERVAL);
        }
      } catch (PitonException e) {
        if (!thread.isInterrupted()) {
          LOGGER.info("the collection of uploads is postponed: {}", e.getMessage());
        }
      }
    }
  }

  /**
   * Deletes some of the unreferenced uploads from before {@code cutoff}, and returns their number,
   * which is 0 only if there are none. Throws UNAVAILABLE if every attempt fails.
   */
  int collectUploads(Instant cutoff) {
    long cutoffMillis = cutoff.toEpochMilli();
    if (uploads.streamUploads().noneMatch(upload -> isExpired(upload, cutoffMillis))) {
      return 0;
    }
    updateReferences();
    List<ObjectId> candidates =
        uploads
            .streamUploads()
            .filter(upload -> isGarbage(upload, cutoffMillis))
            .map(UploadTable.Upload::id)
            .limit(MAX_UPLOAD_COUNT)
            .toList();
    if (candidates.isEmpty()) {
      return 0;
    }
    for (int attemptCount = 0;
        attemptCount < MAX_ATTEMPT_COUNT && logClient.isLeader();
        attemptCount++) {
      // A write that a collection overtakes is prepared again, for which a large one has no time.
      Runnable admitLargeWrites = admission.excludeLargeWrites(STEP_INTERVAL);
      try {
        OptionalInt count = attemptCollection(candidates, cutoff);
        if (count.isPresent()) {
          return count.getAsInt();
        }
      } finally {
        admitLargeWrites.run();
      }
      Deadline.after(HOLD_TIMEOUT).sleepUntilExpired();
    }
    throw PitonException.unavailable("slow writes or an election preceded every attempt");
  }

  /** The hold lets the entry take effect on a busy log. Safety does not depend on it. */
  private OptionalInt attemptCollection(List<ObjectId> candidates, Instant cutoff) {
    updateReferences(); // Leaves little to index during the hold.
    List<ObjectId> garbage;
    CompletableFuture<Outcome> outcome;
    try (ProposalQueue.Hold hold = logClient.holdProposals(HOLD_TIMEOUT)) {
      if (!hold.awaitIdleLog()) {
        return OptionalInt.empty();
      }
      long index = machine.readIndexBetweenEntries();
      updateReferences();
      garbage =
          candidates.stream()
              .filter(id -> isGarbage(uploads.findUpload(id), cutoff.toEpochMilli()))
              .toList();
      if (garbage.isEmpty()) {
        return OptionalInt.of(0);
      } else if (!hold.awaitIdleLog()) {
        return OptionalInt.empty();
      }
      outcome = logClient.proposeEntry(new CollectCommand(index, garbage), null);
    }
    if (!Deadline.after(LogClient.COMMIT_TIMEOUT).awaitCompletion(outcome)
        || outcome.join() != Outcome.APPLIED) {
      return OptionalInt.empty();
    }
    LOGGER.info("collected upload_count={} from before time={}", garbage.size(), cutoff);
    return OptionalInt.of(garbage.size());
  }

  private void updateReferences() {
    while (references.indexNext()) {
      if (Thread.currentThread().isInterrupted()) {
        throw PitonException.unavailable("the store is stopping");
      }
    }
  }

  private static boolean isExpired(UploadTable.Upload upload, long cutoffMillis) {
    return upload.timeMillis() < cutoffMillis;
  }

  private boolean isGarbage(UploadTable.@Nullable Upload upload, long cutoffMillis) {
    // The reference index covers no other kind of object.
    return upload != null
        && (upload.id() instanceof BlobId || upload.id() instanceof FileListId)
        && isExpired(upload, cutoffMillis)
        && !references.isReferenced(upload.id())
        && !git.isReferenced(upload.id())
        && !uploads.isChunk(upload.id());
  }

  /** Does not wait: once the log and the database are closed, the thread's next call fails. */
  @Override
  public void close() {
    thread.interrupt();
  }
}
