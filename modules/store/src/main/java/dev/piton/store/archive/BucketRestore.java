package dev.piton.store.archive;

import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.bucket.Bucket;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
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
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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

  private final ArchivedHistory history;
  private final long targetSequence;

  /**
   * @param historyName null if the bucket has one current history
   * @param targetSequence null for everything
   */
  public BucketRestore(Bucket bucket, @Nullable String historyName, @Nullable Long targetSequence)
      throws IOException {
    this.history = HistoryChoice.chooseHistory(bucket, historyName);
    this.targetSequence = targetSequence == null ? Long.MAX_VALUE : targetSequence;
  }

  /** Returns the configured epoch of the archived cluster. */
  public String getEpoch() {
    return history.getEpoch();
  }

  /** Writes the verified state into the new directory {@code target}, and uses a sibling of it. */
  public Tip writeCheckpoint(Path target) throws IOException {
    Path workDirectory = target.resolveSibling("replay");
    List<String> problems = new ArrayList<>();
    List<String> keys = history.listCheckpointKeys();
    // An earlier checkpoint replaces a damaged one, as far as the log between them is whole.
    for (int position = 0; position <= keys.size(); position++) {
      try {
        ArchivedHistory.Checkpoint checkpoint =
            position < keys.size()
                ? history.readCheckpoint(keys.get(position))
                : ArchivedHistory.Checkpoint.EMPTY;
        if (checkpoint.sequence() <= targetSequence) {
          FileOperations.deleteRecursively(workDirectory);
          return restoreFrom(checkpoint, workDirectory, target);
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

  private Tip restoreFrom(ArchivedHistory.Checkpoint checkpoint, Path workDirectory, Path target)
      throws IOException {
    downloadFiles(
        checkpoint.files(),
        Files.createDirectories(StorageVerifier.getCheckpointDirectory(workDirectory)));
    try (Storage storage = Storage.open(workDirectory, _ -> {})) {
      replayLog(storage);
      Policy replayed = storage.getPolicies().readPolicy();
      Policy policy = RestoredPolicy.readPolicy(history, replayed);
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

  private void downloadFiles(List<ArchivedHistory.ArchivedFile> files, Path directory) {
    Transfers.streamResults(
            files,
            CONCURRENT_FILE_COUNT,
            item -> {
              SealedFile file = item.file();
              RepositoryPath.checkName(file.name());
              Path path = directory.resolve(file.name());
              try (OutputStream output = Files.newOutputStream(path)) {
                history.locateFile(item).downloadFile(file, output);
              }
              FileOperations.syncPath(path);
              return path;
            })
        .forEach(_ -> {});
  }

  private void replayLog(Storage storage) throws IOException {
    StoreStateMachine machine = new StoreStateMachine(storage, new StoreCounters(), _ -> {});
    ArchivedHistory.Chain chain = history.listChain(machine.getAppliedIndex());
    String gap = chain.gap();
    Iterator<List<CommittedEntry>> segments =
        Transfers.streamResults(chain.segments(), CONCURRENT_SEGMENT_COUNT, history::readSegment)
            .iterator();
    while (readSequence(machine) < targetSequence) {
      List<CommittedEntry> entries;
      try {
        if (!segments.hasNext()) {
          break;
        }
        entries = segments.next();
      } catch (CorruptDataException e) {
        throw new IncompleteLogException(String.valueOf(e.getMessage()), readSequence(machine));
      }
      long appliedIndex = machine.getAppliedIndex();
      applyEntries(
          storage,
          machine,
          entries.stream().filter(entry -> entry.index() > appliedIndex).toList());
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

  private void applyEntries(
      Storage storage, StoreStateMachine machine, List<CommittedEntry> entries) {
    if (targetSequence == Long.MAX_VALUE) {
      machine.applyEntries(entries);
      return;
    }
    for (CommittedEntry entry : entries) {
      long remainingCount = targetSequence - readSequence(machine);
      if (remainingCount > 0) {
        byte[] data =
            StoreCommand.decode(entry.data()) instanceof AdvanceCommand advance
                    && advance.isValid(storage, StateSummary.read(storage))
                ? advance.limitChangesets(remainingCount).encode()
                : entry.data();
        machine.applyEntries(List.of(new CommittedEntry(entry.index(), data, null)));
      }
    }
  }
}
