package dev.piton.store;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.model.Codec;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PitonException;
import dev.piton.store.archive.Archiver;
import dev.piton.store.archive.BucketFiles;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.BucketPacks;
import dev.piton.store.archive.FileConfirmation;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedObjects;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The background work on one store's packs. Thread-safe. */
public final class StorePacks {
  private static final ServiceMethod<Boolean, Boolean> COMMIT_ENTRY =
      new ServiceMethod<>("packs.commit-entry", ServiceCall.Kind.WRITE, Codec.NONE, Codec.NONE);

  private final Store store;
  private final SealedObjects sealed;
  private final LogClient logClient;
  private final @Nullable BucketOptions bucket;
  private final Sealer sealer;
  private final PackScrubber scrubber;
  private final ImportThrottle importThrottle;

  StorePacks(
      Store store,
      Storage storage,
      StoreOptions options,
      LogClient logClient,
      Function<String, Repository> peers,
      LongSupplier derivedSequence) {
    this.store = store;
    this.sealed = storage.getSealed();
    this.logClient = logClient;
    bucket = options.bucket();
    FileConfirmation confirmation = null;
    if (bucket != null) {
      sealed.setEvictedPacks(new BucketPacks(bucket.opener()));
      if (bucket.evicts()) {
        sealed.expectEvictions();
      }
      confirmation = new FileConfirmation(bucket, options.nodeId(), store.getLog(), peers);
      confirmation.addHandlers(store.getServices(), sealed);
    }
    sealer =
        new Sealer(
            storage,
            options,
            new SealingSpace(storage, options),
            store.getLog(),
            logClient,
            bucket != null && bucket.evicts() ? confirmation : null,
            derivedSequence,
            () -> store.findArchiver().map(Archiver::getArchivedIndex).orElse(Long.MAX_VALUE),
            store::commitEmptyEntry);
    importThrottle =
        new ImportThrottle(
            options.nodeId(),
            store.getLog(),
            logClient,
            peers,
            sealer::readImportLimit,
            sealer::readMaxWriteRate,
            store::commitEmptyEntry);
    importThrottle.addHandlers(store.getServices());
    scrubber =
        new PackScrubber(
            sealed,
            store.getLog(),
            options,
            confirmation == null ? _ -> {} : confirmation::requestRepair);
    store
        .getServices()
        .addHandler(
            COMMIT_ENTRY,
            (_, _) -> {
              store.commitEmptyEntry();
              return true;
            });
  }

  /** Starts to seal main through {@code sequence}. The future completes once the space is free. */
  public CompletableFuture<Void> startCompaction(Caller caller, long sequence) {
    logClient.requireClusterVersion(ClusterVersion.V7, "a compaction");
    long tipSequence = store.readMain().sequence();
    if (sequence < 0 || sequence > tipSequence) {
      throw PitonException.invalidRequest(
          "sequence=" + sequence + " is not on main, whose tip has sequence=" + tipSequence);
    }
    return sealer.requestCompaction(sequence, () -> COMMIT_ENTRY.call(store, caller, true));
  }

  /** Describes a pack or an index that is missing or has another size, and starts its repair. */
  public Optional<String> findMissingFile() {
    Optional<String> problem = sealed.findMissingFile();
    problem.ifPresent(_ -> scrubber.requestPass());
    return problem;
  }

  /**
   * Reads the evicted packs from the bucket, and describes each damaged one to {@code problemSink}.
   * Throws if the bucket is unreachable.
   *
   * @param stepListener runs before each file, and may throw to end the work
   */
  public void verifyEvictedFiles(Consumer<String> problemSink, Runnable stepListener)
      throws IOException {
    for (SealedFile file : sealed.getCatalog().listEvictedFiles()) {
      stepListener.run();
      if (bucket == null) {
        problemSink.accept("this store has evicted packs, but no [bucket] in its configuration");
        return;
      }
      try {
        new BucketFiles(bucket.openForBackground()).verifyFile(file);
      } catch (CorruptDataException e) {
        problemSink.accept("the evicted file=" + file.name() + " is damaged: " + e.getMessage());
        scrubber.requestBucketPass();
      }
    }
  }

  /** It never blocks. */
  public PackStatus getStatus() {
    PackCatalog catalog = sealed.getLastCatalog();
    return new PackStatus(
        catalog.getSealedSequence(),
        catalog.listFiles().stream().mapToLong(SealedFile::sizeBytes).sum(),
        catalog.listEvictedFiles().stream().mapToLong(SealedFile::sizeBytes).sum(),
        scrubber.getDamagedFileCount());
  }

  ImportThrottle getImportThrottle() {
    return importThrottle;
  }

  PackScrubber getScrubber() {
    return scrubber;
  }

  /** Stops the threads around {@code closeStorage}, which ends their calls of RocksDB. */
  void stopAround(Runnable closeStorage) {
    scrubber.close();
    sealer.stop();
    closeStorage.run();
    sealer.close();
  }
}
