package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Redactions;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.CorruptDataException;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Replicates objects in bounded entries. All uploads share one small window of bytes in flight, so
 * a land never waits behind more than that in the log. While small lands arrive, the window shrinks
 * to a {@link YieldingWindow}, and each upload is paced. Leader only. Thread-safe.
 */
public final class Uploader {
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int ENTRY_TARGET_BYTES = 512 << 10;

  /** Stands for an object's id and its cost to apply, so that tiny objects fill an entry too. */
  private static final int OBJECT_OVERHEAD_BYTES = 256;

  /** Stands for the changeset, the trees and the index records of a land or a draft. */
  private static final int DERIVED_BYTES_PER_WRITE = 4 << 10;

  /** Applying so many objects takes about as long as replicating a full entry. */
  private static final int YIELDING_OBJECT_COUNT = 256;

  /**
   * Leaves the log and the disk idle for most of the time. It cuts small lands' p99 beside a large
   * blob by more than half, and makes that blob three times as slow.
   */
  private static final long YIELDING_BYTES_PER_SECOND = 32 << 20;

  private static final Duration YIELD_DURATION = Duration.ofSeconds(1);
  private static final Duration WINDOW_TIMEOUT = Duration.ofSeconds(5);

  private final LogClient logClient;
  private final DiskReserve diskReserve;
  private final StoreCounters counters;
  private final WriteThrottle throttle;
  private final Semaphore window = new Semaphore(WINDOW_BYTES, true);
  private volatile Runnable chunkRelease = () -> {};
  private volatile Deadline yieldDeadline = Deadline.after(Duration.ZERO);

  public Uploader(LogClient logClient, DiskReserve diskReserve, StoreCounters counters) {
    this.logClient = logClient;
    this.diskReserve = diskReserve;
    this.counters = counters;
    this.throttle = new WriteThrottle(counters);
  }

  public WriteThrottle getThrottle() {
    return throttle;
  }

  /** {@code release} runs once a blob is stored that shares a chunk with a redacted one. */
  public void setChunkRelease(Runnable release) {
    chunkRelease = release;
  }

  public BlobRef putBlob(BlobId id, InputStream content) {
    Staging staging = startStaging();
    BlobRef blob;
    try {
      blob = BlobWriter.writeBlob(content, staging);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!blob.id().equals(id)) {
      throw PitonException.invalidRequest(
          "the content hashes to " + blob.id() + ", not to id=" + id);
    }
    Redactions redactions = logClient.getFence().getWritePolicy().redactions();
    if (blob.manifest() != null && !redactions.isRedacted(blob.manifest())) {
      // The redaction of a large blob that was absent covers neither its manifest nor its chunks.
      redactions.checkObject(id);
    }
    staging.commitAll();
    return blob;
  }

  /** Verifies all of {@code objects} before it stores any. */
  public void putObjects(Caller caller, List<StoredObject> objects) {
    Limits.checkLimit(
        "objects size_bytes",
        objects.stream().mapToLong(object -> object.encoded().length).sum(),
        Limits.MAX_REQUEST_BYTES);
    objects.forEach(object -> verifyObject(caller, object));
    Staging staging = startStaging();
    objects.forEach(staging);
    staging.commitAll();
  }

  private static void verifyObject(Caller caller, StoredObject object) {
    try {
      switch (object.id()) {
        case BlobId _ -> object.decode();
        case FileListId _ -> {
          caller.checkIsAdmin();
          FileList.decode(object);
        }
        default ->
            throw PitonException.invalidRequest(
                object.id().describe() + " is neither a blob nor a file list");
      }
    } catch (CorruptDataException e) {
      throw PitonException.invalidRequest(
          object.id().describe() + " is invalid: " + e.getMessage());
    }
  }

  /** Makes uploads favor the latency of small lands over their own rate, for a while. */
  void yieldToLands() {
    yieldDeadline = Deadline.after(YIELD_DURATION);
  }

  Staging startStaging() {
    diskReserve.checkFreeSpace();
    return new Staging();
  }

  /**
   * The objects of one request. The last object is proposed only on request, so a blob with the
   * wrong id never becomes visible. Not thread-safe.
   */
  final class Staging implements Consumer<StoredObject> {
    private final Deque<CompletableFuture<Outcome>> proposals = new ArrayDeque<>();
    private List<StoredObject> objects = new ArrayList<>();
    private final YieldingWindow yieldingWindow =
        new YieldingWindow(logClient.getQuorumRoundTrip());
    private int sizeBytes;
    private boolean sharesRedactedChunk;
    private Deadline pacingDeadline = Deadline.after(Duration.ZERO);

    @Override
    public void accept(StoredObject object) {
      if (sizeBytes >= ENTRY_TARGET_BYTES
          || (objects.size() >= YIELDING_OBJECT_COUNT && !yieldDeadline.isExpired())) {
        proposeObjects();
      }
      objects.add(object);
      sharesRedactedChunk |= logClient.getFence().getWritePolicy().redactions().sharesChunk(object);
      sizeBytes += object.encoded().length + OBJECT_OVERHEAD_BYTES;
    }

    /** Commits the objects, except for a small remainder that the caller's own entry must carry. */
    List<StoredObject> commitBulk(int maxRemainderBytes) {
      if (sizeBytes > (sharesRedactedChunk ? 0 : maxRemainderBytes)) {
        proposeObjects();
      } else if (maxRemainderBytes > 0) {
        throttle.awaitAdmission(sizeBytes + DERIVED_BYTES_PER_WRITE);
      }
      proposals.forEach(proposal -> LogClient.awaitApplied(proposal, LogClient.COMMIT_TIMEOUT));
      if (sharesRedactedChunk) {
        chunkRelease.run();
      }
      return objects;
    }

    void commitAll() {
      commitBulk(0);
    }

    /** An entry that is full by size or by count takes one share of the window. */
    private int computeYieldingCharge() {
      double fullness =
          Math.max(
              (double) sizeBytes / ENTRY_TARGET_BYTES,
              (double) objects.size() / YIELDING_OBJECT_COUNT);
      return Math.max(
          sizeBytes, (int) (WINDOW_BYTES * Math.min(1, fullness) / yieldingWindow.getEntryCount()));
    }

    /** Waits outside the window, so other uploads proceed. An upload of one entry never waits. */
    private void paceEntry() {
      if (!yieldDeadline.isExpired()) {
        pacingDeadline.sleepUntilExpired();
      }
      pacingDeadline =
          Deadline.after(Duration.ofSeconds(sizeBytes).dividedBy(YIELDING_BYTES_PER_SECOND));
    }

    private void proposeObjects() {
      paceEntry();
      throttle.awaitAdmission(sizeBytes);
      while (!proposals.isEmpty() && proposals.getFirst().isDone()) {
        LogClient.awaitApplied(proposals.removeFirst(), Duration.ZERO);
      }
      diskReserve.checkFreeSpace();
      int entryBytes = yieldDeadline.isExpired() ? sizeBytes : computeYieldingCharge();
      if (!Deadline.after(WINDOW_TIMEOUT).acquirePermits(window, entryBytes)) {
        throw counters.shedRequest(
            "uploads have filled the log's window for timeout=" + WINDOW_TIMEOUT);
      }
      long startNanos = System.nanoTime();
      proposals.add(
          logClient
              .proposeEntry(
                  new UploadCommand(logClient.readUploadTime().toEpochMilli(), objects), null)
              .whenComplete((_, _) -> {
                yieldingWindow.recordCommit(System.nanoTime() - startNanos);
                window.release(entryBytes);
              }));
      objects = new ArrayList<>();
      sizeBytes = 0;
    }
  }
}
