package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.RebaseCheck;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.BucketPacks;
import dev.piton.store.archive.FileConfirmation;
import dev.piton.store.land.WriteThrottle;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.PackCatalog;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sealer of a further replica, whose free space the test sets. */
class LowDiskTest extends ClusterTestBase {
  private static final long MIB = 1 << 20;
  private static final long RESERVE_BYTES = 12 * MIB;

  private final AtomicLong usableBytes = new AtomicLong(600 * MIB);
  private final AtomicLong derivedSequence = new AtomicLong(Long.MAX_VALUE);
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Random random = new Random(1);
  private volatile CompletableFuture<Void> bucketResponse = CompletableFuture.completedFuture(null);
  private FaultyBucket bucket;
  private Storage storage;
  private StoreStateMachine machine;
  private Sealer sealer;

  @BeforeEach
  void startSealer() throws IOException {
    bucket = new FaultyBucket(directory.resolve("bucket"));
    var bucketOptions =
        new BucketOptions(
            () -> {
              bucketResponse.join();
              return bucket;
            },
            "epoch",
            true,
            null);
    var options =
        new StoreOptions(
            directory.resolve("replica"),
            "0",
            RESERVE_BYTES,
            fatalErrors::add,
            bucketOptions,
            RebaseCheck.NONE);
    storage = Storage.open(options.dataDirectory(), fatalErrors::add);
    storage.getSealed().setEvictedPacks(new BucketPacks(bucketOptions.opener()));
    machine = new StoreStateMachine(storage, new StoreCounters(), fatalErrors::add);
    ReplicatedLog log = createLog();
    sealer =
        new Sealer(
            storage,
            options,
            new SealingSpace(storage, RESERVE_BYTES, 640 * MIB, usableBytes::get),
            log,
            new LogClient("0", log, machine),
            new FileConfirmation(bucketOptions, "0", log, _ -> store),
            derivedSequence::get,
            () -> Long.MAX_VALUE,
            () -> {});
  }

  /** That of an only store whose snapshot is always fresh. */
  private ReplicatedLog createLog() {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                method.getName().equals("getStatus")
                    ? FakeCluster.createStatus(
                        LogStatus.Role.FOLLOWER, "0", 1, List.of(new Voter("0", "host", 1)))
                    : method.invoke(store.getLog(), arguments));
  }

  @AfterEach
  void stopSealer() {
    bucketResponse.complete(null);
    sealer.stop();
    storage.close();
    sealer.close();
    assertThat(fatalErrors).isEmpty();
  }

  /** Returns a land that replaces one file of 8 MiB. Four fill a range. */
  private ChangesetId landVersion() {
    byte[] content = new byte[(int) (8 * MIB)];
    for (int offset = 0; offset < content.length; offset += 4096) {
      content[offset] = (byte) random.nextInt();
    }
    return Lands.landOnTip(store, Lands.writeUpload("asset", Lands.uploadBlob(store, content)));
  }

  private List<ChangesetId> landVersions(int count) {
    List<ChangesetId> lands = Stream.generate(this::landVersion).limit(count).toList();
    applyLog();
    return lands;
  }

  private void applyLog() {
    machine.applyEntries(cluster.streamEntriesAfter(machine.getAppliedIndex()).toList());
    storage.flushWrites();
  }

  private PackCatalog getCatalog() {
    return storage.getSealed().getCatalog();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealsWhileTheBucketIsDownOrHangs(boolean hangs) {
    bucket.isDown = !hangs;
    if (hangs) {
      bucketResponse = new CompletableFuture<>();
    }
    usableBytes.set(300 * MIB);
    for (int round = 1; round <= 3; round++) {
      landVersions(4);
      long sequence = 4L * round;
      waitUntil(() -> getCatalog().getSealedSequence() == sequence);
    }

    bucket.isDown = false;
    bucketResponse.complete(null);
    waitUntil(() -> getCatalog().hasEvictedSets());
  }

  @Test
  void sealsPastAStalledDerivation() {
    derivedSequence.set(0);
    usableBytes.set(300 * MIB);
    landVersions(4);

    waitUntil(() -> getCatalog().getSealedSequence() == 4);
  }

  @Test
  void sealsJustAboveTheReserve() {
    usableBytes.set(RESERVE_BYTES + 16 * MIB);
    landVersions(4);

    waitUntil(() -> getCatalog().getSealedSequence() == 4);
  }

  @Test
  void limitsWritesOnlyWhileItCanFreeSpace() {
    bucketResponse = new CompletableFuture<>();
    usableBytes.set(RESERVE_BYTES + 16 * MIB);
    landVersions(4);
    waitUntil(() -> getCatalog().getSealedSequence() == 4);
    waitUntil(() -> sealer.readMaxWriteRate() == WriteThrottle.MIN_BYTES_PER_SECOND);

    usableBytes.set(RESERVE_BYTES - 1);
    assertThat(sealer.readMaxWriteRate()).as("the store is full").isEqualTo(Long.MAX_VALUE);

    usableBytes.set(RESERVE_BYTES);
    landVersions(4);
    bucket.isDown = true;
    bucketResponse.complete(null);
    waitUntil(() -> sealer.readMaxWriteRate() == Long.MAX_VALUE);
    assertThat(getCatalog().getSealedSequence()).isEqualTo(4);
  }

  private void compactHistory() {
    applyLog();
    sealer.requestCompaction(storage.getMain().readTip().sequence(), () -> {}).join();
  }

  private boolean isLoose(ChangesetId changeset) {
    ObjectTable objects = storage.getObjects();
    var file =
        (TreeValue.File)
            requireNonNull(
                objects.findValue(
                    objects.readChangeset(changeset).root(), RepositoryPath.of("asset")));
    return objects.listEvictedChunks(file.blob().id()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesForDraftsStayWithinTheFreeSpace(boolean isDeletion) {
    List<ChangesetId> bases = landVersions(3);
    FileEdit edit =
        isDeletion
            ? new FileEdit.Delete(RepositoryPath.of("asset"))
            : FileEdit.writeText("notes", "text");
    ChangesetId draft = store.createDraft(Lands.ADMIN, Lands.createChange(bases.get(0), edit));
    usableBytes.set(200 * MIB);
    compactHistory();
    assertThat(isLoose(bases.get(0))).isFalse();

    usableBytes.set(600 * MIB);
    landVersion();
    compactHistory();
    assertThat(isLoose(bases.get(0))).isTrue();

    if (isDeletion) {
      usableBytes.set(50 * MIB);
    } else {
      store.getDrafts().updateDrafts(Lands.ADMIN, new DraftUpdate.Abandon(draft));
      landVersion();
      compactHistory();
    }
    waitUntil(() -> !isLoose(bases.get(0)));
    assertThat(isLoose(store.readMain().changeset())).isTrue();
  }

  @Test
  void copyThatMainHasTakenIsKept() {
    List<ChangesetId> bases = landVersions(2);
    BlobId blob =
        ((TreeValue.File)
                requireNonNull(
                    store.findValue(
                        store.readChangeset(bases.get(0)).root(), RepositoryPath.of("asset"))))
            .blob()
            .id();
    ChangesetId draft =
        store.createDraft(
            Lands.ADMIN, Lands.createChange(bases.get(0), FileEdit.writeText("notes", "text")));
    compactHistory();
    store.getDrafts().updateDrafts(Lands.ADMIN, new DraftUpdate.Abandon(draft));
    Lands.landOnTip(store, Lands.writeUpload("asset", blob));
    compactHistory();

    assertThat(isLoose(bases.get(0))).isTrue();
  }
}
