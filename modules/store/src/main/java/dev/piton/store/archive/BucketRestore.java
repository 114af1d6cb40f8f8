package dev.piton.store.archive;

import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.bucket.Bucket;
import dev.piton.bucket.RetryingBucket;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.Changeset;
import dev.piton.model.CorruptDataException;
import dev.piton.model.RepositoryPath;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.FirstProblem;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a checkpoint from a bucket alone: it loads an archived one, and applies the log after it.
 * It writes nothing to the bucket. Not thread-safe.
 */
public final class BucketRestore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketRestore.class);

  private static final int CONCURRENT_FILE_COUNT = 8;

  /** A segment has up to 16 MiB, and is copied twice. */
  private static final int CONCURRENT_SEGMENT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 32);

  /** Wrong credentials or a wrong address fail after this time. */
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** S3 throttles single prefixes, so a key can fail for seconds while others are readable. */
  private static final Duration OBJECT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  private final ArchivedHistory history;
  private final long targetSequence;

  /**
   * @param historyName null if the bucket has one current history
   * @param targetSequence null for everything
   */
  public BucketRestore(Bucket bucket, @Nullable String historyName, @Nullable Long targetSequence)
      throws IOException {
    this(checkAccess(bucket), OBJECT_TIMEOUT, OUTAGE_TIMEOUT, historyName, targetSequence);
  }

  private static Bucket checkAccess(Bucket bucket) throws IOException {
    ArchivedHistory.listHistories(
        new RetryingBucket(bucket, FIRST_REQUEST_TIMEOUT, FIRST_REQUEST_TIMEOUT));
    return bucket;
  }

  /** The timeouts are those of {@link RetryingBucket}. */
  public BucketRestore(
      Bucket bucket,
      Duration objectTimeout,
      Duration outageTimeout,
      @Nullable String historyName,
      @Nullable Long targetSequence)
      throws IOException {
    this.history =
        HistoryChoice.chooseHistory(
            new RetryingBucket(bucket, objectTimeout, outageTimeout), historyName);
    this.targetSequence = targetSequence == null ? Long.MAX_VALUE : targetSequence;
  }

  /** Returns the configured epoch of the archived cluster. */
  public String getEpoch() {
    return history.getEpoch();
  }

  /** Writes the verified state into the new directory {@code target}, and uses a sibling of it. */
  public Tip writeCheckpoint(Path target) throws IOException {
    List<String> problems = new ArrayList<>();
    ArchivedHistory source = history;
    long maxIndex = Long.MAX_VALUE;
    while (true) {
      Optional<Tip> tip = tryRestore(source, maxIndex, target, problems);
      if (tip.isPresent()) {
        return tip.get();
      }
      // A fork's first checkpoint may follow the target, which the fork before it then has.
      ArchivedHistory.ForkPoint point = source.readForkPoint();
      if (source.getForkNumber() == 0 || targetSequence > point.sequence()) {
        break;
      }
      source = source.withForkNumber(source.getForkNumber() - 1);
      maxIndex = Math.min(maxIndex, point.index());
    }
    List<String> otherNames =
        ArchivedHistory.listHistories(history.bucket()).stream()
            .map(ArchivedHistory::name)
            .filter(name -> !name.equals(history.name()))
            .toList();
    throw new IOException(
        "cannot restore history="
            + history.name()
            + ": "
            + String.join("; ", problems)
            + (otherNames.isEmpty()
                ? ""
                : ". A restored history lacks the earlier sequences; --history also takes "
                    + String.join(", ", otherNames)));
  }

  /**
   * Uses no checkpoint after {@code maxIndex}, and adds the reasons of a failure to {@code
   * problems}.
   */
  private Optional<Tip> tryRestore(
      ArchivedHistory source, long maxIndex, Path target, List<String> problems)
      throws IOException {
    Path workDirectory = target.resolveSibling("replay");
    // Read before the listings that it checks, since the bucket may still grow.
    long endIndex = Math.max(1, Math.max(source.readLastIndex(), source.readForkPoint().index()));
    List<String> keys = source.listCheckpointKeys();
    // An earlier checkpoint replaces a damaged one, as far as the log between them is whole.
    for (int position = 0; position <= keys.size(); position++) {
      try {
        ArchivedHistory.Checkpoint checkpoint =
            position < keys.size()
                ? source.readCheckpoint(keys.get(position))
                : ArchivedHistory.Checkpoint.EMPTY;
        if (checkpoint.sequence() <= targetSequence && checkpoint.index() <= maxIndex) {
          FileOperations.deleteRecursively(workDirectory);
          return Optional.of(
              restoreFrom(source, checkpoint, endIndex, maxIndex, workDirectory, target));
        }
      } catch (CorruptDataException | CorruptLogException e) {
        LOGGER.debug("cannot restore from a checkpoint", e);
        problems.add(String.valueOf(e.getMessage()));
      } catch (IncompleteLogException e) {
        problems.add(String.valueOf(e.getMessage()));
        break;
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } finally {
        FileOperations.deleteRecursively(workDirectory);
      }
    }
    return Optional.empty();
  }

  /**
   * The log does not lead from a checkpoint to the target, so it leads from no earlier one either.
   */
  private static final class IncompleteLogException extends IOException {
    private static final long serialVersionUID = 1;

    IncompleteLogException(String reason, long reachedSequence) {
      super(
          reason
              + (reachedSequence == 0 ? "" : ". It can restore --to-sequence " + reachedSequence));
    }
  }

  private Tip restoreFrom(
      ArchivedHistory source,
      ArchivedHistory.Checkpoint checkpoint,
      long endIndex,
      long maxIndex,
      Path workDirectory,
      Path target)
      throws IOException {
    downloadFiles(
        source,
        checkpoint.files(),
        Files.createDirectories(StorageVerifier.getCheckpointDirectory(workDirectory)));
    try (Storage storage = Storage.open(workDirectory, _ -> {})) {
      replayLog(source, storage, endIndex, maxIndex);
      Policy replayed = storage.getPolicies().readPolicy();
      Policy policy = readPolicy(replayed, !source.name().equals(history.name()));
      if (!policy.equals(replayed)) {
        WriteBuffer buffer = storage.createBuffer();
        storage.getPolicies().writePolicy(buffer, Policy.CODEC.encode(policy));
        buffer.writeRecords();
      }
      storage.flushWrites();
    }
    FirstProblem problem = new FirstProblem();
    StorageVerifier.verifyCheckpoint(workDirectory, problem);
    if (problem.getDescription() != null) {
      throw new CorruptDataException(
          "the restored database is damaged: " + problem.getDescription());
    }
    try (Storage storage = Storage.open(workDirectory, _ -> {})) {
      storage.saveSnapshot(target);
      return storage.getMain().readTip();
    }
  }

  /** No other checkpoint can replace a damaged policy. */
  private Policy readPolicy(Policy replayed, boolean isFromEarlierFork) throws IOException {
    try {
      return RestoredPolicy.readPolicy(history, replayed, isFromEarlierFork);
    } catch (CorruptDataException e) {
      throw new IOException("cannot restore without the newest policy: " + e.getMessage(), e);
    }
  }

  private static void downloadFiles(
      ArchivedHistory source, List<ArchivedHistory.ArchivedFile> files, Path directory) {
    Transfers.streamResults(
            files,
            CONCURRENT_FILE_COUNT,
            item -> {
              SealedFile file = item.file();
              RepositoryPath.checkName(file.name());
              Path path = directory.resolve(file.name());
              source.locateFile(item).downloadFile(file, path);
              FileOperations.syncPath(path);
              return path;
            })
        .forEach(_ -> {});
  }

  /**
   * A restore of everything must reach {@code endIndex}. One to a sequence continues until the next
   * land or {@code maxIndex}, since an import's Git objects, its anchor and its tags follow its
   * land.
   */
  private void replayLog(ArchivedHistory source, Storage storage, long endIndex, long maxIndex)
      throws IOException {
    StoreStateMachine machine = new StoreStateMachine(storage, new StoreCounters(), _ -> {});
    ArchivedHistory.Chain chain = source.listChain(machine.getAppliedIndex());
    String gap =
        chain.gap() == null && chain.lastIndex() < endIndex
            ? "the bucket lacks the log entries from index=%d to %d"
                .formatted(chain.lastIndex() + 1, endIndex)
            : chain.gap();
    Iterator<List<CommittedEntry>> segments =
        Transfers.streamResults(chain.segments(), CONCURRENT_SEGMENT_COUNT, source::readSegment)
            .iterator();
    for (boolean isOpen = true; isOpen; ) {
      List<CommittedEntry> entries;
      try {
        if (!segments.hasNext()) {
          break;
        }
        entries = segments.next();
      } catch (CorruptDataException e) {
        if (readSequence(machine) == targetSequence) {
          LOGGER.warn(
              "the writes between the target and the next land are lost: {}", e.getMessage());
          break;
        }
        throw new IncompleteLogException(String.valueOf(e.getMessage()), readSequence(machine));
      }
      long appliedIndex = machine.getAppliedIndex();
      List<CommittedEntry> newEntries =
          entries.stream().filter(entry -> entry.index() > appliedIndex).toList();
      isOpen = applyEntries(storage, machine, newEntries, maxIndex);
    }
    long sequence = readSequence(machine);
    if (sequence < targetSequence && (gap != null || targetSequence != Long.MAX_VALUE)) {
      throw new IncompleteLogException(
          gap != null ? gap : "main has no sequence=" + targetSequence + " in the bucket",
          sequence);
    }
  }

  private static long readSequence(StoreStateMachine machine) {
    return machine.getTips().getTip().sequence();
  }

  /** Returns false once it has met the entry at which the restore ends. */
  private boolean applyEntries(
      Storage storage, StoreStateMachine machine, List<CommittedEntry> entries, long maxIndex)
      throws IOException {
    if (targetSequence == Long.MAX_VALUE) {
      machine.applyEntries(entries);
      return true;
    }
    for (CommittedEntry entry : entries) {
      long remainingCount = targetSequence - readSequence(machine);
      if (entry.index() > maxIndex) {
        return false;
      }
      if (StoreCommand.decode(entry.data()) instanceof AdvanceCommand advance
          && advance.expectedTip().equals(machine.getTips().getTip().changeset())
          && advance.isValid(storage, StateSummary.read(storage))
          && advance.lands().stream().mapToLong(land -> land.changesets().size()).sum()
              > remainingCount) {
        if (remainingCount > 0) {
          checkStackBoundary(advance, readSequence(machine));
          byte[] data = advance.limitChangesets(remainingCount).encode();
          machine.applyEntries(List.of(new CommittedEntry(entry.index(), data, null)));
        }
        return false;
      }
      machine.applyEntries(List.of(entry));
    }
    return true;
  }

  /** Main never ends inside a stack of drafts. It may end inside a batch of an import. */
  private void checkStackBoundary(AdvanceCommand advance, long firstParentSequence)
      throws IOException {
    long parentSequence = firstParentSequence;
    for (AdvanceCommand.Land land : advance.lands()) {
      long topSequence = parentSequence + land.changesets().size();
      if (parentSequence < targetSequence
          && targetSequence < topSequence
          && Changeset.decode(land.changesets().getFirst()).description().draft() != null) {
        throw new IOException(
            "sequence=%d is inside a stack, which landed as a whole; give --to-sequence %s"
                .formatted(
                    targetSequence,
                    (parentSequence == 0 ? "" : parentSequence + " or ") + topSequence));
      }
      parentSequence = topSequence;
    }
  }
}
