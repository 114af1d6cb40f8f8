package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryId;
import dev.piton.api.LandResult;
import dev.piton.api.Policy;
import dev.piton.api.Redactions;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.store.archive.ArchivedPolicies;
import dev.piton.store.archive.Archiver;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.BucketRestore;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.entry.UpdatePolicyCommand;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ArchiveTest {
  private static final BlobId OLD_BLOB = new BlobId(Digest.compute("old".getBytes(UTF_8)));

  @TempDir private Path directory;
  private FaultyBucket bucket;
  private FakeCluster cluster;
  private int restoreCount;

  @BeforeEach
  void startCluster() throws IOException {
    bucket = new FaultyBucket(directory.resolve("bucket"));
    cluster =
        new FakeCluster(directory, 3, 0, new BucketOptions(() -> bucket, "epoch", false, null));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private void landFiles(int count) {
    for (int index = 0; index < count; index++) {
      Lands.landOnTip(
          cluster.getLeader(), FileEdit.writeText("f" + index % 3, UUID.randomUUID().toString()));
    }
  }

  private void waitUntilArchived() {
    Archiver archiver = cluster.getLeader().findArchiver().orElseThrow();
    long appliedIndex = cluster.getCommittedEntries().size();
    waitUntil(() -> archiver.getRestorableIndex() >= appliedIndex);
  }

  private Path allocateTarget() throws IOException {
    return Files.createDirectory(directory.resolve("restore-" + restoreCount++)).resolve("current");
  }

  private Tip restore(@Nullable Long sequence) throws IOException {
    return new BucketRestore(bucket, null, sequence).writeCheckpoint(allocateTarget());
  }

  private List<Path> listObjects(String pathPart) throws IOException {
    return listKeys(pathPart).stream().map(directory.resolve("bucket")::resolve).toList();
  }

  private List<String> listKeys(String part) {
    try {
      return bucket.listKeys("").stream().filter(key -> key.contains(part)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void restoresEverySequenceDespiteFailedWritesAndChangesOfLeader() throws IOException {
    bucket.failurePercent = 15;
    Random random = new Random(2);
    for (int round = 0; round < 4; round++) {
      landFiles(2);
      Store leader = cluster.getLeader();
      ChangesetId lower =
          leader.createDraft(
              Lands.ADMIN,
              Lands.createChange(
                  leader.readMain().changeset(), FileEdit.writeText("a", "" + round)));
      Lands.landDraft(
          leader,
          leader.createDraft(
              Lands.ADMIN, Lands.createChange(lower, FileEdit.writeText("b", "" + round))));
      if (random.nextBoolean()) {
        waitUntilArchived();
      }
      cluster.changeLeader((round + 1) % 3, 0);
    }
    waitUntilArchived();

    assertThat(restore(null)).isEqualTo(cluster.getLeader().readMain());
    for (long sequence = 1; sequence <= 16; sequence++) {
      long target = sequence;
      if (sequence % 4 == 3) {
        assertThatThrownBy(() -> restore(target))
            .hasMessageContaining("inside a stack")
            .hasMessageEndingWith("--to-sequence %d or %d", sequence - 1, sequence + 1);
      } else {
        assertThat(restore(sequence).changeset())
            .isEqualTo(cluster.getLeader().resolveSequence(sequence));
      }
    }
    assertThatThrownBy(() -> restore(17L)).hasMessageEndingWith("--to-sequence 16");
  }

  @Test
  void outageLongerThanTheLogEndsWithACheckpointAndAnExplicitGap() throws IOException {
    landFiles(3);
    waitUntilArchived();
    bucket.isDown = true;
    landFiles(3);
    cluster.droppedEntryCount = cluster.getCommittedEntries().size();
    bucket.isDown = false;
    waitUntilArchived();
    landFiles(2);
    waitUntilArchived();

    assertThat(restore(null)).isEqualTo(cluster.getLeader().readMain());
    assertThat(restore(2L).sequence()).isEqualTo(2);
    assertThatThrownBy(() -> restore(5L)).hasMessageContaining("lacks the log entries");

    Path file = listObjects("files/").getFirst();
    Files.write(file, new byte[(int) Files.size(file)]);
    assertThatThrownBy(() -> restore(null))
        .hasMessageContaining("other bytes")
        .hasMessageEndingWith("--to-sequence 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedBucketGetsANewCheckpoint(boolean changesLeader) throws IOException {
    landFiles(3);
    waitUntilArchived();
    Path root = directory.resolve("bucket");
    Path emptyRoot = Files.createDirectory(directory.resolve("empty"));
    Files.move(root, directory.resolve("lost"));
    Files.move(emptyRoot, root);
    landFiles(2);
    waitUntilArchived();
    if (changesLeader) {
      cluster.changeLeader(1, 0);
    }

    waitUntil(() -> findRestoredTip().equals(Optional.of(cluster.getLeader().readMain())));
  }

  private Optional<Tip> findRestoredTip() {
    try {
      return Optional.of(restore(null));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  @Test
  void refusesToSkipADamagedOrMissingSegment() throws IOException {
    for (int round = 0; round < 3; round++) {
      landFiles(1);
      waitUntilArchived();
    }
    Path segment = listObjects("/log/").get(1);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 2] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> restore(null)).hasMessageContaining("fails its checksum");

    Files.delete(segment);
    assertThatThrownBy(() -> restore(null)).hasMessageEndingWith("--to-sequence 1");
    assertThat(restore(1L).sequence()).isEqualTo(1);
  }

  /** The bucket then has a gap, a checkpoint, and two segments after it. */
  private void landAroundCheckpoint() {
    bucket.isDown = true;
    landFiles(2);
    cluster.droppedEntryCount = cluster.getCommittedEntries().size();
    bucket.isDown = false;
    for (int round = 0; round < 2; round++) {
      waitUntilArchived();
      landFiles(1);
    }
    waitUntilArchived();
  }

  @ParameterizedTest
  @CsvSource({
    "/log/, true",
    "/log/, false",
    "/checkpoints/, true",
    "/checkpoints/, false",
    "/files/, true",
    "/files/, false"
  })
  void scrubRepairsAPartialLoss(String keyPart, boolean isDeleted) throws IOException {
    landAroundCheckpoint();
    landFiles(1);
    waitUntilArchived();
    Path object = listObjects(keyPart).get(keyPart.equals("/log/") ? 1 : 0);
    if (isDeleted) {
      Files.delete(object);
    } else {
      byte[] bytes = Files.readAllBytes(object);
      bytes[bytes.length / 2] ^= 1;
      Files.write(object, bytes);
    }
    assertThat(findRestoredTip()).isEmpty();
    cluster.changeLeader(1, 0); // A leader begins with a pass that reads everything.

    waitUntil(() -> findRestoredTip().equals(Optional.of(cluster.getLeader().readMain())));
  }

  private void startPruningCluster(Duration retention) throws IOException {
    cluster.close();
    bucket = new FaultyBucket(directory.resolve("pruned"));
    cluster =
        new FakeCluster(
            directory.resolve("other"),
            1,
            0,
            new BucketOptions(() -> bucket, "epoch", false, retention));
    landFiles(1);
    waitUntilArchived();
  }

  @Test
  void pruningMeasuresTheRetentionByTheClockOfTheMajority() throws IOException {
    startPruningCluster(Duration.ofDays(3));
    landAroundCheckpoint();
    List<String> expiredKeys = listKeys("/checkpoints/");
    landAroundCheckpoint();
    cluster.clockSkew = Duration.ofDays(-2);
    landAroundCheckpoint(); // It would be expired too if it had the leader's time.
    cluster.clockSkew = Duration.ofDays(-4);

    waitUntil(() -> {
      cluster.getLeader().findArchiver().orElseThrow().requestScrub();
      return Collections.disjoint(listKeys("/checkpoints/"), expiredKeys);
    });
    assertThat(restore(8L).sequence()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pruningKeepsWhatPrecedesADamagedCheckpoint(boolean isDeleted) throws IOException {
    startPruningCluster(Duration.ofDays(3));
    List<String> expiredKeys = listKeys("/log/");
    landAroundCheckpoint();
    List<String> intactKeys = listKeys("/files/");
    landAroundCheckpoint();
    List<String> damagedKeys = new ArrayList<>(listKeys("/files/"));
    damagedKeys.removeAll(intactKeys);
    cluster.clockSkew = Duration.ofDays(-2);
    landAroundCheckpoint(); // The scrub checks only this one.
    for (String key : damagedKeys) {
      if (isDeleted) {
        bucket.deleteObject(key);
      } else {
        bucket.writeBytes(key, new byte[bucket.readBytes(key).length]);
      }
    }
    cluster.clockSkew = Duration.ofDays(-4);

    waitUntil(() -> {
      cluster.getLeader().findArchiver().orElseThrow().requestScrub();
      return Collections.disjoint(listKeys("/log/"), expiredKeys); // A pass deletes them last.
    });
    assertThat(restore(4L).sequence()).isEqualTo(4);
  }

  @Test
  void pruningKeepsWhatTheLastExpiredCheckpointNeeds() throws IOException {
    startPruningCluster(Duration.ZERO);
    List<String> expiredKeys = new ArrayList<>(listKeys("/log/"));
    landAroundCheckpoint();
    expiredKeys.addAll(listKeys("/checkpoints/"));
    List<String> oldFileKeys = listKeys("/files/");
    landAroundCheckpoint();
    bucket.failurePercent = 5;

    waitUntil(() -> {
      cluster.getLeader().findArchiver().orElseThrow().requestScrub();
      List<String> keys = listKeys(""); // A pass deletes the files after the checkpoints.
      return Collections.disjoint(keys, expiredKeys) && !keys.containsAll(oldFileKeys);
    });
    assertThat(listKeys("/files/")).containsAnyElementsOf(oldFileKeys);
    assertThat(restore(null)).isEqualTo(cluster.getLeader().readMain());
    assertThat(restore(8L).sequence()).isEqualTo(8);
    assertThatThrownBy(() -> restore(1L)).hasMessageContaining("lacks the log entries");
  }

  @Test
  void restoreOfAnEarlierHistoryDeniesWhatALaterOneDenies() throws IOException {
    landFiles(2);
    waitUntilArchived();
    String earlierName = listObjects("histories/").getFirst().getFileName().toString();
    BlobId blob = new BlobId(Digest.compute(new byte[1]));
    ArchivedPolicies.writePolicy(
        bucket,
        new HistoryId(7, 1000),
        Policy.EMPTY
            .withRevocations(Policy.EMPTY.revocations().addTokenId("leaked"))
            .withRedactions(new Redactions(Map.of(blob, List.of()), 1)));
    Path target = allocateTarget();
    new BucketRestore(bucket, earlierName, 1L).writeCheckpoint(target);

    try (Storage storage = Storage.open(target.getParent(), _ -> {})) {
      Policy policy = storage.getPolicies().readPolicy();
      assertThat(policy.redactions().getBlobIds()).containsExactly(blob);
      assertThat(policy.redactions().mayAffect(1L)).isTrue();
      assertThat(policy.revocations().tokenIds()).containsExactly("leaked");
    }
  }

  @Test
  void sequenceOutOfReachNamesTheOtherHistories() throws IOException {
    landFiles(1);
    waitUntilArchived();
    String ownName = listObjects("histories/").getFirst().getFileName().toString();
    String otherName = "earlier-" + "1".repeat(32);
    bucket.writeBytes("histories/" + otherName, new byte[] {1});

    assertThatThrownBy(
            () -> new BucketRestore(bucket, ownName, 2L).writeCheckpoint(allocateTarget()))
        .hasMessageEndingWith("--history also takes " + otherName);
  }

  @Test
  void restoreToAnEarlierSequenceKeepsTheNewestPolicy() throws IOException {
    landFiles(2);
    BlobId blob = new BlobId(Digest.compute(new byte[1]));
    Policy policy =
        new Policy(
            1, Policy.EMPTY.revocations(), List.of(), new Redactions(Map.of(blob, List.of()), 2));
    cluster.proposeEntry(new UpdatePolicyCommand(0, Policy.CODEC.encode(policy)).encode()).join();
    waitUntilArchived();

    Path target = allocateTarget();
    new BucketRestore(bucket, null, 1L).writeCheckpoint(target);

    try (Storage storage = Storage.open(target.getParent(), _ -> {})) {
      assertThat(storage.getMain().readTip().sequence()).isEqualTo(1);
      Redactions redactions = storage.getPolicies().readPolicy().redactions();
      assertThat(redactions.getBlobIds()).containsExactly(blob);
      assertThat(redactions.mayAffect(2L)).as("the restored main reuses that sequence").isTrue();
    }
  }

  /** Starts an only store that may evict, on which {@link #OLD_BLOB} has been replaced. */
  private Store startEvictingStore() throws IOException {
    cluster.close();
    bucket = new FaultyBucket(directory.resolve("evicted"));
    cluster =
        new FakeCluster(
            directory.resolve("other"), 1, 0, new BucketOptions(() -> bucket, "epoch", true, null));
    cluster.reportVoters();
    Store store = cluster.getLeader();
    Lands.landOnTip(store, FileEdit.writeText("a", "old"));
    Lands.landOnTip(store, FileEdit.writeText("a", "new"));
    return store;
  }

  private static void evictHistory(Store store) {
    var _ = store.getPacks().startCompaction(Lands.ADMIN, 2);
    waitUntil(() -> store.getPacks().getStatus().evictedBytes() > 0);
  }

  private void assertIsLocal(Store store, BlobId blob) {
    bucket.isDown = true;
    assertThat(store.readObjects(List.of(blob))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeReadsAnEvictedBlobBeforeItsAdmission(boolean isDraft) throws IOException {
    Store store = startEvictingStore();
    evictHistory(store);
    List<Long> queueDepths = new CopyOnWriteArrayList<>();
    bucket.rangeReadListener = () -> queueDepths.add((long) store.getStatus().queueDepth());
    FileEdit revert = Lands.writeUpload("a", OLD_BLOB);

    if (isDraft) {
      store.createDraft(Lands.ADMIN, Lands.createChange(store.readMain().changeset(), revert));
    } else {
      Lands.landOnTip(store, revert);
    }

    assertThat(queueDepths).containsOnly(0L);
    assertIsLocal(store, OLD_BLOB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void landThatSendsEvictedContentNeedsNoBucket(boolean isInline) throws IOException {
    Store store = startEvictingStore();
    evictHistory(store);
    bucket.isDown = true;
    Lands.assertFailsWith(
        ErrorCode.UNAVAILABLE, () -> Lands.landOnTip(store, Lands.writeUpload("a", OLD_BLOB)));

    Lands.landOnTip(
        store,
        isInline
            ? FileEdit.writeText("a", "old")
            : Lands.writeUpload("a", Lands.uploadBlob(store, "old".getBytes(UTF_8))));

    assertIsLocal(store, OLD_BLOB);
  }

  @Test
  void landSendsSealedContentAgainSinceAFollowerMayHaveEvictedIt() throws IOException {
    Store store = startEvictingStore();
    bucket.isDown = true;
    var _ = store.getPacks().startCompaction(Lands.ADMIN, 2);
    waitUntil(() -> store.getPacks().getStatus().sealedSequence() == 2);

    waitUntil(() -> { // The loose copy is deleted after the range is recorded.
      int entryCount = cluster.getCommittedEntries().size();
      store.createDraft(
          Lands.ADMIN,
          Lands.createChange(store.readMain().changeset(), Lands.writeUpload("a", OLD_BLOB)));
      return cluster
          .streamEntriesAfter(entryCount)
          .anyMatch(entry ->
              StoreCommand.decode(entry.data()) instanceof UploadCommand upload
                  && upload.objects().stream().anyMatch(object -> object.id().equals(OLD_BLOB)));
    });
  }

  @Test
  void landOfASupersededDraftStoresItsEvictedContent() throws IOException {
    Store store = startEvictingStore();
    ChangesetId base = store.readMain().changeset();
    ChangesetId first =
        store.createDraft(Lands.ADMIN, Lands.createChange(base, FileEdit.writeText("b", "first")));
    ChangesetId second =
        store
            .getDrafts()
            .stageDraft(Lands.ADMIN, Lands.createChange(base, FileEdit.writeText("b", "second")));
    store
        .getDrafts()
        .updateDrafts(
            Lands.ADMIN,
            new DraftUpdate.Publish(List.of(new DraftUpdate.Replacement(first, second))));
    evictHistory(store);
    bucket.isDown = true;
    Lands.assertFailsWith(ErrorCode.UNAVAILABLE, () -> Lands.landDraft(store, first));
    bucket.isDown = false;

    assertThat(Lands.landDraft(store, first)).isInstanceOf(LandResult.Landed.class);

    assertIsLocal(store, new BlobId(Digest.compute("first".getBytes(UTF_8))));
  }

  /** An only store cannot detect that its whole disk is an old one. */
  @Test
  void clusterThatReusesLogIndexesDoesNotExtendTheEarlierEntries() throws IOException {
    landFiles(1);
    List<byte[]> commonEntries = cluster.getCommittedEntries();
    landFiles(2);
    waitUntilArchived();
    cluster.close();
    bucket.isDown = true;
    cluster =
        new FakeCluster(
            directory.resolve("old"), 1, 0, new BucketOptions(() -> bucket, "epoch", false, null));
    commonEntries.forEach(entry -> cluster.proposeEntry(entry).join());
    landFiles(4);
    bucket.isDown = false;
    waitUntilArchived();

    assertThat(restore(null)).isEqualTo(cluster.getLeader().readMain());
  }
}
