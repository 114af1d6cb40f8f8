package dev.piton.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.bucket.Bucket;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import dev.piton.pack.ObjectDiff;
import dev.piton.pack.PackSet;
import dev.piton.store.archive.BucketFiles;
import dev.piton.store.archive.BucketPacks;
import dev.piton.store.replication.SnapshotRebuild;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.LooseObjects;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.RangeEvictor;
import dev.piton.store.storage.RangePlanner;
import dev.piton.store.storage.RangeSealer;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.RoutineVerifier;
import dev.piton.store.storage.SealedFile;
import dev.piton.store.storage.SealedObjects;
import dev.piton.store.storage.SealedRange;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals further replicas of a cluster's log, which the test drives itself. */
class SealingTest extends ClusterTestBase {
  private static final long MAX_WEIGHT = 200;

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private RandomHistory history;

  private void landHistory(long seed, int count) {
    history = new RandomHistory(store, seed);
    history.landChanges(count);
  }

  private Storage openStorage(Path path) throws IOException {
    return Storage.open(path, fatalErrors::add);
  }

  private void applyLog(Storage storage, long entryCount) {
    new StoreStateMachine(storage, new StoreCounters(), fatalErrors::add)
        .applyEntries(
            cluster
                .streamEntriesAfter(storage.getMain().readAppliedIndex())
                .limit(entryCount)
                .toList());
  }

  private Storage openReplica(String name) throws IOException {
    Storage storage = openStorage(directory.resolve(name));
    applyLog(storage, Long.MAX_VALUE);
    return storage;
  }

  private static void sealThrough(Storage storage, long sequence, Runnable stepListener)
      throws IOException {
    RangeSealer sealer = new RangeSealer(storage, Runnable::run, stepListener);
    RangePlanner planner = new RangePlanner(storage, MAX_WEIGHT);
    sealer.finishRanges();
    for (var next = planner.findRangeThrough(sequence);
        next.isPresent();
        next = planner.findRangeThrough(sequence)) {
      sealer.sealRange(next.get(), false);
    }
  }

  static void sealAll(Storage storage) throws IOException {
    sealThrough(storage, storage.getMain().readTip().sequence(), () -> {});
  }

  private static Set<ObjectId> listTipIds(Storage storage) {
    Set<ObjectId> ids = new HashSet<>();
    ObjectDiff.listObjects(
        storage.getObjects()::readObject,
        Tree.EMPTY_ID,
        storage.getMain().readTip().root(),
        0,
        item -> ids.add(item.id()));
    return ids;
  }

  /** The copy shares no file with {@code storage}. */
  private Path copyCheckpoint(Storage storage) throws IOException {
    Path work = Files.createTempDirectory(directory, "copy");
    storage.saveSnapshot(work.resolve("links"));
    Path copy = Files.createDirectory(StorageVerifier.getCheckpointDirectory(work));
    for (Path file : FileOperations.listDirectory(work.resolve("links"))) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }

  private static long countProblems(Path files, StorageVerifier.Scope scope) throws IOException {
    return StorageVerifier.verifyCheckpoint(files.getParent(), true, scope, new RecordingListener())
        .problemCount();
  }

  private void assertIntact(Storage storage) throws IOException {
    history.assertReadable(storage);
    Path files = copyCheckpoint(storage);
    assertThat(RecordingListener.listProblems(files.getParent())).isEmpty();
    assertThat(countProblems(files, StorageVerifier.Scope.ROUTINE)).isZero();
    assertThat(fatalErrors).isEmpty();
  }

  /** Without a write-ahead log, a database's files are all that a kill leaves of it. */
  private Path linkCrashImage(Path database) {
    try {
      while (true) {
        Path image = Files.createTempDirectory(directory, "crash");
        Path current = Files.createDirectory(image.resolve("current"));
        List<Path> files = FileOperations.listDirectory(database.resolve("current"));
        try {
          for (Path file : files) {
            if (file.getFileName().toString().startsWith("MANIFEST")) {
              Files.copy(file, current.resolve(file.getFileName()));
            }
          }
          for (Path file : files) {
            if (Files.notExists(current.resolve(file.getFileName()))) {
              Files.copy(file, current.resolve(file.getFileName()));
            }
          }
          if (Set.copyOf(files)
              .equals(Set.copyOf(FileOperations.listDirectory(database.resolve("current"))))) {
            return image;
          }
        } catch (NoSuchFileException _) {
          // A compaction has ended meanwhile.
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void crashAtAnyStepLosesNothingAndSealingResumes(long seed) throws IOException {
    landHistory(seed, 40);
    Random random = new Random(seed);
    Path path = directory.resolve("replica");
    List<Path> images = new ArrayList<>();
    try (Storage storage = openStorage(path)) {
      AtomicReference<Object> lastState = new AtomicReference<>();
      Runnable stepListener =
          () -> {
            // Each change of the records or the files, and some steps between them.
            Object state =
                List.of(
                    storage.getSealed().getCatalog().getRanges(),
                    path.resolve("current")
                        .toFile()
                        .list((_, name) -> name.startsWith("p"))
                        .length);
            if (!state.equals(lastState.getAndSet(state)) || random.nextInt(400) == 0) {
              if (random.nextBoolean()) {
                storage.flushWrites();
              }
              images.add(linkCrashImage(path));
            }
          };
      while (storage.getMain().readAppliedIndex() < cluster.getCommittedEntries().size()) {
        applyLog(storage, 10 + random.nextInt(30));
        sealThrough(
            storage, storage.getMain().readTip().sequence() - random.nextInt(3), stepListener);
      }
    }

    assertThat(images).hasSizeGreaterThan(10);
    Set<List<SealedFile>> finalFiles = new HashSet<>();
    for (Path image : images) {
      try (Storage storage = openStorage(image)) {
        history.assertReadable(storage);
        applyLog(storage, Long.MAX_VALUE);
        sealAll(storage);
        history.assertReadable(storage);
        List<SealedFile> files = storage.getSealed().getCatalog().listFiles();
        assertThat(image.resolve("current").toFile().list((_, name) -> name.startsWith("p")))
            .containsExactlyInAnyOrder(files.stream().map(SealedFile::name).toArray(String[]::new));
        finalFiles.add(files);
      }
    }
    assertThat(finalFiles).as("the packs depend on main alone").hasSize(1);
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5})
  void keepsExactlyTheTipLooseWhileReadersSeeEveryObject(long seed) throws Exception {
    landHistory(seed, 60);
    try (Storage storage = openStorage(directory.resolve("replica"))) {
      AtomicBoolean isDone = new AtomicBoolean();
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                while (!isDone.get()) {
                  history.assertReadable(storage);
                }
              },
              task -> new Thread(task).start());
      try {
        while (storage.getMain().readAppliedIndex() < cluster.getCommittedEntries().size()) {
          applyLog(storage, 7);
          sealAll(storage);
          assertThat(listTipIds(storage)).allMatch(id -> LooseObjects.isLoose(storage, id));
        }
      } finally {
        isDone.set(true);
        reader.get();
      }

      new RangeSealer(storage, Runnable::run, () -> {}).sealRemainingDrafts();
      Set<ObjectId> tipIds = listTipIds(storage);
      assertThat(history.listIds(Long.MAX_VALUE))
          .filteredOn(id -> LooseObjects.isLoose(storage, id) && !(id instanceof ManifestId))
          .allMatch(tipIds::contains);
      long looseBytes = storage.measureLooseBytes();
      storage.reclaimSpace(0.02, Long.MAX_VALUE);
      assertThat(storage.measureLooseBytes()).isLessThan(looseBytes);
      assertIntact(storage);
    }
  }

  @Test
  void routinePlanRewritesTheLastRangeOnlyWhenItHasDoubled() throws IOException {
    landHistory(6, 50);
    try (Storage storage = openReplica("replica");
        Storage compacted = openReplica("compacted")) {
      RangePlanner planner = new RangePlanner(storage, MAX_WEIGHT);
      assertThat(planner.findDueRange(50, _ -> false)).isEmpty();
      long sealedWeight = 0;
      for (long sequence = 1; sequence <= 50; sequence++) {
        Optional<SealedRange.Bounds> due = planner.findDueRange(sequence, _ -> true);
        if (due.isPresent()) {
          assertThat(planner.findDueRange(sequence, _ -> true)).isEqualTo(due);
          new RangeSealer(storage, Runnable::run, () -> {}).sealRange(due.get(), false);
          sealedWeight += due.get().weight();
        }
      }
      sealAll(compacted);

      List<SealedRange> ranges = compacted.getSealed().getCatalog().getRanges();
      assertThat(storage.getSealed().getCatalog().getRanges())
          .containsAll(ranges.subList(0, ranges.size() - 1));
      assertThat(ranges).hasSizeGreaterThan(2);
      assertThat(sealedWeight)
          .isLessThan(3 * ranges.stream().mapToLong(range -> range.bounds().weight()).sum());
      assertIntact(storage);
    }
  }

  @Test
  void snapshotThatArrivesDuringSealingEndsItAndLosesNothing() throws IOException {
    landHistory(7, 20);
    Path snapshot = directory.resolve("snapshot");
    AtomicInteger stepCount = new AtomicInteger();
    try (Storage peer = openReplica("peer")) {
      sealThrough(peer, 5, () -> {});
      peer.saveSnapshot(snapshot);
      sealThrough(peer, 20, stepCount::incrementAndGet);
    }
    try (Storage storage = openReplica("replica")) {
      for (int step = stepCount.get() - 1; step > 0; step -= 1 + stepCount.get() / 25) {
        storage.loadSnapshot(snapshot);
        AtomicInteger remainingCount = new AtomicInteger(step);
        try {
          sealThrough(
              storage,
              20,
              () -> {
                if (remainingCount.decrementAndGet() == 0) {
                  assertThatCode(() -> storage.loadSnapshot(snapshot)).doesNotThrowAnyException();
                }
              });
        } catch (PitonException | IOException _) {
          // The sealer tries again later.
        }
        history.assertReadable(storage);
      }
      sealAll(storage);
      assertIntact(storage);
    }
  }

  /** Evicts every range into {@code bucket}, from which {@code storage} then reads. */
  private static void evictAll(Storage storage, Bucket bucket, Runnable stepListener)
      throws IOException {
    PackCatalog catalog = storage.getSealed().getCatalog();
    for (SealedFile file : catalog.listFiles()) {
      new BucketFiles(bucket).uploadFile(file, storage.getSealed().getDirectory());
    }
    storage.getSealed().setEvictedPacks(new BucketPacks(() -> bucket));
    new RangeEvictor(
            storage, stepListener, () -> new RangeEvictor.Budget(Long.MAX_VALUE, Long.MAX_VALUE))
        .evictRanges(catalog, RangeEvictor.listEvictableRanges(catalog));
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 11})
  void crashDuringEvictionLosesNothingAndTheLogAppliesWithoutTheBucket(long seed)
      throws IOException {
    landHistory(seed, 40);
    Random random = new Random(seed);
    FaultyBucket bucket = new FaultyBucket(directory.resolve("bucket"));
    Path path = directory.resolve("replica");
    List<Path> images = new ArrayList<>();
    try (Storage storage = openStorage(path)) {
      storage.getSealed().setEvictedPacks(new BucketPacks(() -> bucket));
      AtomicReference<Object> lastCatalog = new AtomicReference<>();
      while (storage.getMain().readAppliedIndex() < cluster.getCommittedEntries().size()) {
        applyLog(storage, 20 + random.nextInt(20));
        sealAll(storage);
        evictAll(
            storage,
            bucket,
            () -> {
              PackCatalog catalog = storage.getSealed().getCatalog();
              if (!catalog.equals(lastCatalog.getAndSet(catalog)) || random.nextInt(20) == 0) {
                if (random.nextBoolean()) {
                  storage.flushWrites();
                }
                images.add(linkCrashImage(path));
              }
            });
        assertThat(listTipIds(storage)).allMatch(id -> LooseObjects.isLoose(storage, id));
      }
      assertThat(storage.getSealed().getCatalog().listEvictedFiles())
          .hasSizeGreaterThan(2)
          .noneMatch(file -> Files.exists(path.resolve("current").resolve(file.name())));
      assertIntact(storage);
    }

    for (Path image : images) {
      try (Storage storage = openStorage(image)) {
        applyLog(storage, Long.MAX_VALUE); // It has no bucket yet.
        storage.getSealed().setEvictedPacks(new BucketPacks(() -> bucket));
        history.assertReadable(storage);
      }
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void growthOfTheLastRangeIsNegligibleBelowASixtyFourth() throws IOException {
    landHistory(13, 100);
    try (Storage storage = openReplica("replica")) {
      long sequence = storage.getMain().readTip().sequence();
      RangeSealer sealer = new RangeSealer(storage, Runnable::run, () -> {});
      long weight =
          new RangePlanner(storage, Long.MAX_VALUE)
              .findRangeThrough(sequence)
              .orElseThrow()
              .weight();
      RangePlanner planner = new RangePlanner(storage, 2 * weight);
      sealer.sealRange(planner.findRangeThrough(sequence).orElseThrow(), true);
      long nextSequence = sequence;
      for (; planner.isGrowthNegligible(nextSequence); nextSequence++) {
        Lands.landOnTip(store, FileEdit.writeText("new", "" + nextSequence));
        applyLog(storage, Long.MAX_VALUE);
      }

      assertThat(nextSequence - sequence)
          .as("lands of weight 10")
          .isPositive()
          .isEqualTo(Math.ceilDiv(weight / 64, 10));
    }
  }

  private StorageVerifier.Summary verifyRoutinely(RoutineVerifier verifier, Storage storage)
      throws IOException {
    Path work = Files.createTempDirectory(directory, "verify");
    storage.saveSnapshot(StorageVerifier.getCheckpointDirectory(work));
    return verifier.verifyCheckpoint(
        work, true, StorageVerifier.Scope.ROUTINE, new RecordingListener());
  }

  @Test
  void routineVerificationChecksWhatIsNewAndFilesThatChanged() throws IOException {
    landHistory(14, 60);
    try (Storage storage = openReplica("replica")) {
      RoutineVerifier verifier = new RoutineVerifier();
      StorageVerifier.Summary first = verifyRoutinely(verifier, storage);
      assertThat(first.afterSequence()).isNull();
      Lands.landOnTip(store, FileEdit.writeText("new", "content"));
      applyLog(storage, Long.MAX_VALUE);

      StorageVerifier.Summary second = verifyRoutinely(verifier, storage);
      assertThat(second.afterSequence()).isEqualTo(first.sequence());
      assertThat(second.objectCount()).isBetween(1L, 3L);
      assertThat(second.stateDigest())
          .isEqualTo(verifyRoutinely(new RoutineVerifier(), storage).stateDigest());

      Path blobFile =
          FileOperations.listDirectory(storage.getSealed().getDirectory()).stream()
              .filter(file -> file.toString().endsWith(".blob"))
              .sorted()
              .findFirst()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(blobFile);
      bytes[bytes.length / 2] ^= 1;
      Files.write(blobFile, bytes);
      Files.setLastModifiedTime(blobFile, FileTime.fromMillis(0));
      assertThat(verifyRoutinely(verifier, storage).problemCount()).isPositive();
    }
  }

  @Test
  void wrongOrAbsentBucketIsUnavailableAndNoDamageOfTheStore() throws IOException {
    landHistory(12, 10);
    FaultyBucket bucket = new FaultyBucket(directory.resolve("bucket"));
    try (Storage storage = openReplica("replica")) {
      sealAll(storage);
      evictAll(storage, bucket, () -> {});
      Path pack =
          directory
              .resolve("bucket")
              .resolve(
                  new BucketFiles(bucket)
                      .getKey(storage.getSealed().getCatalog().listEvictedFiles().getFirst()));
      byte[] intact = Files.readAllBytes(pack);
      byte[] flipped = intact.clone();
      flipped[10] ^= 1;
      for (byte[] content :
          List.of(
              new byte[0],
              Arrays.copyOf(intact, intact.length - 1),
              new byte[intact.length],
              flipped)) {
        Files.write(pack, content);
        storage.getSealed().setEvictedPacks(new BucketPacks(() -> bucket));
        Lands.assertFailsWith(ErrorCode.UNAVAILABLE, () -> history.assertReadable(storage));
      }
      Files.delete(pack);
      storage.getSealed().setEvictedPacks(new BucketPacks(() -> bucket));
      Lands.assertFailsWith(ErrorCode.UNAVAILABLE, () -> history.assertReadable(storage));
      Lands.assertFailsWith(
          ErrorCode.NOT_FOUND,
          () -> storage.getObjects().readObject(new BlobId(Digest.compute(intact))));

      Files.write(pack, intact);
      assertIntact(storage);
    }
  }

  private static List<Path> listSetFiles(Path files) throws IOException {
    return FileOperations.listDirectory(files).stream()
        .filter(file -> PackSet.isSetFile(file.toString()))
        .sorted()
        .toList();
  }

  private static void flipBit(Path file, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[random.nextInt(bytes.length)] ^= 1;
    Files.write(file, bytes);
  }

  @Test
  void damagedOrMissingFileIsReportedAndNeverTakenForAnAbsentObject() throws IOException {
    landHistory(8, 12);
    Random random = new Random(8);
    try (Storage source = openReplica("replica")) {
      sealAll(source);
      for (SealedFile file : source.getSealed().getCatalog().listFiles()) {
        Path files = copyCheckpoint(source);
        flipBit(files.resolve(file.name()), random);
        assertThatThrownBy(
                () -> CheckpointFiles.verifyFile(file.name(), files.resolve(file.name())))
            .isInstanceOf(CorruptLogException.class);
        assertThat(countProblems(files, StorageVerifier.Scope.FULL)).isPositive();
        try (Storage storage = openStorage(files.getParent())) {
          SealedObjects sealed = storage.getSealed();
          assertThat(sealed.findDamage(sealed.getCatalog(), file, _ -> {})).isPresent();
          Files.delete(files.resolve(file.name()));
          fatalErrors.clear();
          Lands.assertFailsWith(ErrorCode.UNAVAILABLE, () -> history.assertReadable(storage));
          assertThat(fatalErrors).first().isInstanceOf(CorruptLogException.class);
        }
        assertThatThrownBy(() -> openStorage(files.getParent()))
            .isInstanceOf(CorruptLogException.class);
      }
    }
  }

  @Test
  void routineVerificationFindsAMissingObjectOfTheTip() throws IOException {
    landHistory(9, 10);
    try (Storage storage = openReplica("replica")) {
      sealAll(storage);
      TreeValue.File file = Lands.readFileAtMain(store, "count");
      LooseObjects.deleteObject(storage, file.blob().id());
      assertThat(countProblems(copyCheckpoint(storage), StorageVerifier.Scope.ROUTINE))
          .isPositive();
    }
  }

  /** The stores may have sealed different ranges. */
  @ParameterizedTest
  @CsvSource({
    "1, 30, 30, ''",
    "2, 30, 0, ''",
    "3, 20, 30, ''",
    "4, 5, 30, objects",
    "5, 30, 5, objects"
  })
  void repairRestoresDamagedPacksFromAnyPeer(
      long seed, long localSequence, long peerSequence, String lostColumn) throws IOException {
    landHistory(seed, 30);
    Random random = new Random(seed);
    Path local;
    Path peer;
    try (Storage first = openReplica("local");
        Storage second = openReplica("peer")) {
      sealThrough(first, localSequence, () -> {});
      sealThrough(second, peerSequence, () -> {});
      local = copyCheckpoint(first);
      peer = copyCheckpoint(second);
    }
    for (Path file : listSetFiles(local)) {
      Path peerFile = peer.resolve(file.getFileName());
      if (localSequence == peerSequence && file.toString().contains("/p0-")) {
        flipBit(peerFile, random);
      } else if (random.nextInt(3) == 0) {
        Files.delete(file);
      } else {
        flipBit(file, random);
      }
    }
    if (!lostColumn.isEmpty()) {
      SnapshotRebuildTest.damageTables(local, lostColumn);
    }

    Path files =
        new SnapshotRebuild(
                _ -> Stream.empty(),
                0,
                request ->
                    List.of(
                        ObjectExchange.isRequest(request)
                            ? ObjectExchange.handleRequest(
                                request, List.of(ObjectExchange.createSource(peer)))
                            : DatabaseMerge.handleRequest(peer, request)),
                directory.resolve("work"))
            .rebuildSnapshot(List.of(local), 1);

    try (Storage storage = openStorage(directory.resolve("repaired"))) {
      storage.loadSnapshot(files);
      assertIntact(storage);
      sealAll(storage);
      assertThat(storage.getSealed().getCatalog().getSealedSequence()).isEqualTo(30);
      assertIntact(storage);
    }
  }
}
