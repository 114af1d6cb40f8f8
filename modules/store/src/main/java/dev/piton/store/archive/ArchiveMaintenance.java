package dev.piton.store.archive;

import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slow work on the bucket during one leadership: checkpoints, the scrub and pruning. A new
 * checkpoint also repairs the damage that the leader's log cannot. Not thread-safe.
 */
final class ArchiveMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveMaintenance.class);
  private static final Duration SCRUB_INTERVAL = Duration.ofMinutes(5);
  private static final int CONCURRENT_FILE_COUNT = 4;

  private final LogUploader uploader;
  private final ArchivedHistory history;
  private final Storage storage;
  private final StoreStateMachine machine;
  private final LogClient logClient;
  private final Path workDirectory;
  private final ArchiveScrubber scrubber;
  private final OldLogScrubber oldLogScrubber;
  private final @Nullable ArchivePruner pruner;

  /** The index of each upload since the last checkpoint, which a later attempt does not repeat. */
  private final Map<SealedFile, Long> newUploadIndexes = new ConcurrentHashMap<>();

  private Deadline nextScrub = Deadline.after(Duration.ZERO);

  ArchiveMaintenance(
      LogUploader uploader,
      Storage storage,
      StoreStateMachine machine,
      LogClient logClient,
      Path workDirectory,
      @Nullable Duration retention) {
    this.uploader = uploader;
    this.history = uploader.getHistory();
    this.storage = storage;
    this.machine = machine;
    this.logClient = logClient;
    this.workDirectory = workDirectory;
    this.oldLogScrubber = new OldLogScrubber(uploader, retention != null);
    this.scrubber = new ArchiveScrubber(uploader, oldLogScrubber::scheduleIndex);
    this.pruner = retention == null ? null : new ArchivePruner(history, scrubber, retention);
  }

  LogUploader getUploader() {
    return uploader;
  }

  /** Thread-safe. */
  int getDamagedSegmentCount() {
    return oldLogScrubber.getDamageCount();
  }

  void runDueWork(boolean isScrubRequested) throws IOException {
    if (isScrubRequested) {
      nextScrub = Deadline.after(Duration.ZERO);
    }
    try {
      try {
        if (!uploader.hasBegun()) {
          pruneHistory(uploader::hasBegun);
        } else if (uploader.isCheckpointDue()) {
          uploader.recordCheckpoint(uploadCheckpoint());
          newUploadIndexes.clear();
          scrubber.clearDamage();
        } else if (nextScrub.isExpired()) {
          scrubAndPrune();
        }
      } catch (IOException | UncheckedIOException e) {
        pruneHistory(() -> false); // The bucket may be full, and pruning needs no write.
        throw e;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void scrubAndPrune() throws IOException {
    boolean isIntact;
    try {
      isIntact = scrubber.runPass();
    } catch (CorruptDataException e) {
      LOGGER.error(
          "the scrub found damage in the bucket, so a new checkpoint follows. Earlier sequences may be out of reach: {}",
          e.getMessage());
      uploader.recordDamage();
      nextScrub = Deadline.after(Duration.ofSeconds(10)); // There may be more.
      return;
    }
    repairPolicies();
    if (isIntact) {
      pruneHistory(uploader::isCheckpointDue);
      oldLogScrubber.runPass(Deadline.after(ArchiveScrubber.MAX_READ_DURATION));
    }
    nextScrub = Deadline.after(SCRUB_INTERVAL);
  }

  private void pruneHistory(BooleanSupplier isPreempted) throws IOException {
    Instant now = logClient.findMajorityTime().orElse(null);
    if (pruner != null && now != null) {
      pruner.pruneHistory(now, isPreempted);
    }
  }

  /** A restore also reads the policies of the other histories. */
  private void repairPolicies() throws IOException {
    repairPolicy(history, storage.getPolicies().readPolicy());
    for (ArchivedHistory other : HistoryChoice.listOtherHistories(history)) {
      try {
        repairPolicy(other, other.readLastPolicy());
      } catch (CorruptDataException e) {
        LOGGER.error("the scrub found damage that fails every restore: {}", e.getMessage());
      }
    }
  }

  private static void repairPolicy(ArchivedHistory owner, Policy policy) throws IOException {
    if (policy.version() > 0 && !owner.hasPolicy(policy.version())) {
      owner.writePolicy(policy);
    }
  }

  private ArchivedHistory.Checkpoint uploadCheckpoint() throws IOException {
    // While the bucket is down, this fails before the database is flushed.
    if (!history.hasName()) {
      throw new IOException("the bucket has lost history=" + history.name());
    }
    FileOperations.deleteRecursively(workDirectory);
    try {
      machine.saveCheckpoint(workDirectory);
      // A time that is too early would expire the checkpoints before this one.
      long timeMillis = logClient.readUploadTime().toEpochMilli();
      DatabaseMerge.State state = DatabaseMerge.readState(workDirectory);
      Map<String, SealedFile> sealedFiles =
          CheckpointFiles.readCatalog(workDirectory).listFiles().stream()
              .collect(Collectors.toMap(SealedFile::name, file -> file));
      Map<SealedFile, Long> uploadIndexes =
          uploader.getCheckpoint().files().stream()
              .collect(
                  Collectors.toMap(
                      ArchivedHistory.ArchivedFile::file,
                      ArchivedHistory.ArchivedFile::uploadIndex));
      var checkpoint =
          new ArchivedHistory.Checkpoint(
              state.appliedIndex(),
              state.tip().sequence(),
              storage.getMain().findRestoredIndex().orElse(0),
              timeMillis,
              Transfers.streamResults(
                      FileOperations.listDirectory(workDirectory),
                      CONCURRENT_FILE_COUNT,
                      path -> {
                        SealedFile known = sealedFiles.get(path.getFileName().toString());
                        SealedFile file =
                            known != null ? known : SealedFile.describeFile(path, _ -> {});
                        return uploadFile(
                            new ArchivedHistory.ArchivedFile(
                                file,
                                newUploadIndexes.getOrDefault(
                                    file, uploadIndexes.getOrDefault(file, state.appliedIndex()))),
                            state.appliedIndex());
                      })
                  .toList());
      history.writeCheckpoint(checkpoint, state.tip().changeset());
      LOGGER.info("uploaded a checkpoint of sequence={} to the bucket", checkpoint.sequence());
      return checkpoint;
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
  }

  /**
   * Returns {@code candidate} if the bucket has it, and otherwise a new upload at {@code index}.
   */
  private ArchivedHistory.ArchivedFile uploadFile(
      ArchivedHistory.ArchivedFile candidate, long index) throws IOException {
    if (!scrubber.isDamaged(candidate) && history.locateFile(candidate).hasFile(candidate.file())) {
      return candidate;
    }
    var uploaded = new ArchivedHistory.ArchivedFile(candidate.file(), index);
    history.locateFile(uploaded).uploadFile(uploaded.file(), workDirectory);
    newUploadIndexes.put(uploaded.file(), index);
    return uploaded;
  }
}
