package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static java.util.Objects.requireNonNull;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.consensus.CorruptLogException;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.ObjectKind;
import dev.piton.model.Tree;
import dev.piton.store.storage.RecordStreams.KeyRange;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a checkpoint: that every object matches its id, that every changeset and draft has all of
 * its objects, and that the indexes are those that main's changesets produce. The expected indexes
 * are built in a second database, so memory does not grow with the repository. It also lists the
 * trees and drafts that must exist, so that a merge of two scans replaces a random read of each.
 * The tasks of a stage run in parallel.
 */
public final class StorageVerifier {
  /** An exception ends the verification. Only {@link #onProgress} is called concurrently. */
  public interface Listener {
    void onProblem(String description);

    void onProgress(long checkCount);
  }

  /**
   * What was checked. {@code sequence} is that of the checkpoint's tip. The index and the digest
   * are null if there are problems.
   *
   * @param afterSequence null unless an earlier verification has covered main through it, so that
   *     the counts are of what is new
   */
  public record Summary(
      long sequence,
      long draftCount,
      long objectCount,
      long problemCount,
      @Nullable Long appliedIndex,
      @Nullable String stateDigest,
      @Nullable Long afterSequence) {}

  /** What a verification reads. Without packs, both are the same. */
  public enum Scope {
    FULL,
    /**
     * Skips the content of the packs, which was checked when it was sealed, and which a store
     * scrubs.
     */
    ROUTINE
  }

  private static final byte[] NO_BYTES = {};

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /**
   * Leaves at least half of the cores to a store that keeps serving. A recovery may wait for it.
   */
  private static final int THREAD_COUNT = Math.clamp(CORE_COUNT / 4, CORE_COUNT < 4 ? 1 : 2, 8);

  /** The number of tasks into which a long scan is split. */
  static final int RANGE_COUNT = 16;

  private final Storage actual;
  private final Storage expected;
  private final ObjectTable objects;
  private final Findings findings;
  private final LongAdder objectCount = new LongAdder();
  private final boolean hasWholeEntries;
  private final Scope scope;
  private final ContentChecks content;
  private final RecordChecks recordChecks;
  private final ObjectVerifier objectVerifier;
  private long tipSequence;

  private StorageVerifier(
      Storage actual, Storage expected, boolean hasWholeEntries, Scope scope, Listener listener) {
    this.hasWholeEntries = hasWholeEntries;
    this.scope = scope;
    this.content = new ContentChecks(actual, scope == Scope.FULL ? expected : null);
    this.actual = actual;
    this.expected = expected;
    this.objects = actual.getObjects();
    this.findings = new Findings(listener);
    this.recordChecks = new RecordChecks(actual, expected, findings);
    this.objectVerifier = new ObjectVerifier(actual, expected, content, findings, objectCount);
  }

  /** Returns where in {@code workDirectory} the caller must save the checkpoint. */
  public static Path getCheckpointDirectory(Path workDirectory) {
    return new DatabaseDirectory(workDirectory).getCurrent();
  }

  /** Verifies the checkpoint in {@code workDirectory}, which the caller deletes afterwards. */
  public static Summary verifyCheckpoint(Path workDirectory, Listener listener) throws IOException {
    return verifyCheckpoint(workDirectory, true, Scope.FULL, listener);
  }

  /**
   * @param hasWholeEntries false until a store has replayed its log, since a crash can leave
   *     history records that were written ahead of the tip
   */
  public static Summary verifyCheckpoint(
      Path workDirectory, boolean hasWholeEntries, Scope scope, Listener listener)
      throws IOException {
    // Corruption also reaches the verifying thread as an exception.
    Consumer<Throwable> fatalErrorHandler = _ -> {};
    try (Storage actual = Storage.open(workDirectory, fatalErrorHandler);
        Storage expected = Storage.open(workDirectory.resolve("expected"), fatalErrorHandler)) {
      expected.getDatabase().createColumns(ClusterVersion.CURRENT);
      return new StorageVerifier(actual, expected, hasWholeEntries, scope, listener).verifyAll();
    } catch (CorruptLogException e) {
      listener.onProblem(String.valueOf(e.getMessage()));
      return new Summary(0, 0, 0, 1, null, null, null);
    }
  }

  private Summary verifyAll() {
    findings.runCheck(() -> "the history backlog", actual.getHistory()::indexBacklog);
    findings.runCheck(() -> "main", this::verifyTip);
    runStage(listPackTasks());
    runStage(listReplayTasks());
    runStage(listComparisonTasks());
    compareIndex(Column.LOOKUPS, Keys.CHUNK_LINK_PREFIX); // The scan of the objects produces these.
    boolean isIntact = hasWholeEntries && findings.getProblemCount() == 0;
    return new Summary(
        tipSequence,
        objectVerifier.getDraftCount(),
        objectCount.sum(),
        findings.getProblemCount(),
        isIntact ? actual.getMain().readAppliedIndex() : null,
        isIntact ? StateDigests.computeDigest(actual) : null,
        null);
  }

  /** A routine verification starts its replay from the last sealed root, which must be complete. */
  private List<Runnable> listPackTasks() {
    PackCatalog catalog = actual.getSealed().getCatalog();
    if (scope == Scope.ROUTINE) {
      RootWalk walk = new RootWalk(actual, () -> {});
      return List.of(() ->
          findings.runCheck(
              () -> "the last sealed root",
              () ->
                  walk.listObjects(
                      Tree.EMPTY_ID,
                      walk.readRoot(catalog.getSealedSequence()),
                      0,
                      item ->
                          findings.runCheck(
                              () -> "path=" + item.path(),
                              () -> content.requireObject(item.id())))));
    }
    return catalog.getLocalSets().getFiles().stream()
        .<Runnable>map(set ->
            () ->
                findings.runCheck(
                    () -> "index=" + set.index().name(),
                    () ->
                        content.scanSet(
                            set, () -> findings.runCheck(() -> "", objectCount::increment))))
        .toList();
  }

  /** These fill {@link #expected}. Those that cannot be split come first. */
  private List<Runnable> listReplayTasks() {
    CheckpointReplay replay =
        new CheckpointReplay(actual, expected, content, findings, scope, tipSequence);
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(replay::replayDraftEvents);
    tasks.add(replay::rebuildMainIndexes);
    tasks.add(() ->
        findings.runCheck(
            () -> "the refs",
            () -> actual.getRefs().verifyRefs(objects, actual.getGit().openRecords())));
    tasks.add(() ->
        recordChecks.verifyRecords(
            Column.MAIN, Keys.POLICY, record -> Policy.CODEC.decode(record.value())));
    tasks.add(() ->
        recordChecks.verifyRecords(
            Column.LOOKUPS, Keys.UPLOAD_PREFIX, objectVerifier::verifyUpload));
    tasks.add(() ->
        recordChecks.verifyRecords(
            Column.LOOKUPS, Keys.IDEMPOTENCY_PREFIX, this::verifyIdempotencyKey));
    tasks.add(() ->
        recordChecks.verifyRecords(
            Column.MAIN,
            GitTable.ARCHIVE_PREFIX,
            record -> GitTable.verifyArchived(content, record)));
    // Reading verifies RocksDB's checksums.
    tasks.add(() -> recordChecks.verifyRecords(Column.BLAME, NO_BYTES, _ -> {}));
    tasks.add(() -> recordChecks.verifyRecords(Column.GIT, NO_BYTES, _ -> {}));
    IntStream.range(0, RANGE_COUNT)
        .forEach(rangeIndex -> {
          tasks.add(() -> replay.replayMainRange(rangeIndex));
          tasks.add(() -> replay.replayDraftRange(rangeIndex));
        });
    return tasks;
  }

  private List<Runnable> listComparisonTasks() {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> compareIndex(Column.DRAFTS, NO_BYTES));
    tasks.add(() -> compareIndex(Column.HISTORY, NO_BYTES));
    tasks.add(() -> compareIndex(Column.MAIN, Keys.SEQUENCE_PREFIX));
    tasks.add(() -> compareIndex(Column.LOOKUPS, Keys.FILE_TOUCH_PREFIX));
    tasks.add(() -> compareIndex(Column.LOOKUPS, Keys.GIT_COMMIT_PREFIX));
    // An object's key is its kind and its digest, whose first byte is uniform.
    List<byte[]> bounds = new ArrayList<>(List.of(NO_BYTES));
    for (int kindCode = 1; kindCode <= ObjectKind.values().length; kindCode++) {
      for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
        bounds.add(new byte[] {(byte) kindCode, (byte) (256 * rangeIndex / RANGE_COUNT)});
      }
    }
    for (int index = 0; index < bounds.size(); index++) {
      KeyRange range =
          new KeyRange(
              NO_BYTES,
              bounds.get(index),
              index + 1 < bounds.size() ? bounds.get(index + 1) : null);
      tasks.add(() -> objectVerifier.verifyObjects(range));
    }
    return tasks;
  }

  /** Returns once every task has ended. A failure or an interrupt cancels the remaining ones. */
  private static void runStage(List<Runnable> tasks) {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("piton-verifier-", 0).daemon().factory())) {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
      tasks.forEach(task -> {
        var _ = completions.submit(task, true);
      });
      try {
        for (int count = 0; count < tasks.size(); count++) {
          completions.take().get();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the verification was interrupted");
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException("a verification task failed", e);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void verifyTip() {
    Tip tip = actual.getMain().readTip();
    tipSequence = tip.sequence();
    ChangesetId id = actual.getMain().readChangesetId(tipSequence);
    requireEqual("tip", tip, Tip.of(id, objects.readChangeset(id)));
  }

  private void verifyIdempotencyKey(KeyValue record) {
    Digest key = Digest.fromBytes(record.key(), 1);
    MainTable.KeyRecord land = requireNonNull(actual.getMain().findKeyRecord(key));
    if (land.branchTip() != null) {
      Decoder.check(
          objects.readChangeset(land.branchTip()).isOnBranch(), "its changeset is on no branch");
      return;
    }
    long sequence = land.sequence();
    Decoder.check(
        sequence > 0 && sequence <= tipSequence, "sequence=" + sequence + " is not on main");
  }

  private void compareIndex(Column column, byte[] prefix) {
    recordChecks.joinRecords(
        column,
        () -> RecordStreams.streamRecords(actual.getDatabase(), column, prefix),
        column,
        KeyRange.ofPrefix(prefix),
        (key, actualValue, expectedValue) -> {
          if (!hasWholeEntries
              && actualValue != null
              && isAheadOfTip(column, prefix, key, actualValue)) {
            return;
          }
          Decoder.check(actualValue != null, "the record is missing");
          Decoder.check(expectedValue != null, "no changeset or manifest produces this record");
          Decoder.check(Arrays.equals(actualValue, expectedValue), "the record has a wrong value");
        });
  }

  private boolean isAheadOfTip(Column column, byte[] prefix, byte[] key, byte[] value) {
    return column == Column.HISTORY
        ? key.length > Long.BYTES && Keys.decodeSequence(key, key) > tipSequence
        : Arrays.equals(prefix, Keys.FILE_TOUCH_PREFIX)
            && value.length == Long.BYTES
            && ByteBuffer.wrap(value).getLong() > tipSequence;
  }
}
