package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.BucketRestore;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores with a bucket that fails, or that returns less than it has. */
class ArchiveFaultTest extends ArchiveTestBase {
  private void landSegments(int count) {
    for (int index = 0; index < count; index++) {
      landFiles(1);
      waitUntilArchived();
    }
  }

  /** The bucket then has a checkpoint, later segments, two policies and a current head. */
  private void writeHistory() {
    landSegments(1);
    forceCheckpoint();
    landSegments(2);
    revokeToken("first");
    waitUntilArchived();
    revokeToken("second");
    landSegments(1);
    waitUntilArchived();
    waitUntilArchived();
  }

  @ParameterizedTest
  @EnumSource(FaultyBucket.Fault.class)
  void faultOfAnyRequestGivesTheRightRestoreOrAnError(FaultyBucket.Fault fault) throws IOException {
    writeHistory();
    Restored expected = readLeaderState();
    ChangesetId third = cluster.getLeader().resolveSequence(3);
    cluster.close();
    for (Long sequence : Arrays.asList(null, 3L)) {
      bucket.injectFault(fault, Integer.MAX_VALUE);
      restore(sequence);
      int requestCount = bucket.getRequestCount();
      for (int index = 0; index < requestCount; index++) {
        bucket.injectFault(fault, index);
        Restored restored;
        try {
          restored = restore(sequence);
        } catch (IOException e) {
          assertThat(fault).as("request=%d: %s", index, e).isEqualTo(FaultyBucket.Fault.EMPTY);
          continue;
        }
        assertThat(restored.tip().changeset())
            .as("request=%d", index)
            .isEqualTo(sequence == null ? expected.tip().changeset() : third);
        assertThat(restored.policy()).as("request=%d", index).isEqualTo(expected.policy());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(FaultyBucket.Fault.class)
  void faultsDuringTheBackupLeaveItRestorable(FaultyBucket.Fault fault) throws IOException {
    writeHistory();
    for (int index = 0; index < 16; index++) {
      bucket.injectFault(fault, index);
      cluster.changeLeader(0, 0);
      landSegments(1);
      bucket.injectFault(fault, Integer.MAX_VALUE);

      assertThat(restore(null)).as("request=%d", index).isEqualTo(readLeaderState());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/policies/"})
  void restoreNoticesThatTheNewestObjectsAreGone(String keyPart) throws IOException {
    writeHistory();
    cluster.close();
    for (String key : listKeys(keyPart).subList(0, 2)) {
      bucket.deleteObject(key);
    }

    assertThatThrownBy(() -> restore(keyPart.equals("/log/") ? null : 3L))
        .hasMessageContaining("the bucket lacks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/log/", "/checkpoints/", "/files/", "/policies/"})
  void leaderRepairsAnUnreadableObject(String keyPart) throws IOException {
    writeHistory();
    bucket.unreadableKeys.add(listKeys(keyPart).getFirst());
    int checkpointCount = listKeys("/checkpoints/").size();
    cluster.changeLeader(0, 0);
    landFiles(1);

    waitUntil(() ->
        bucket.unreadableKeys.isEmpty() || listKeys("/checkpoints/").size() > checkpointCount);
    waitUntilArchived();
    assertThat(restore(null)).isEqualTo(readLeaderState());
  }

  @Test
  void restoreReplacesAnUnreadableCheckpointWithTheLog() throws IOException {
    landSegments(2);
    bucket.deleteObject(listKeys("histories/").getFirst());
    waitUntil(() -> !listKeys("/checkpoints/").isEmpty());
    landSegments(1);
    Restored expected = readLeaderState();
    cluster.close();
    bucket.unreadableKeys.addAll(listKeys("/files/"));

    assertThat(restore(null)).isEqualTo(expected);
  }

  @Test
  void scrubReportsDamageInTheOlderLog() throws IOException {
    landSegments(4);
    forceCheckpoint();
    landSegments(1);
    List<String> keys = listKeys("/log/").reversed();
    byte[] intact = bucket.readBytes(keys.getFirst());
    bucket.writeBytes(keys.getFirst(), new byte[100]);
    bucket.deleteObject(keys.get(2));
    cluster.changeLeader(0, 0);
    waitUntil(() -> getArchiver().getDamagedSegmentCount() == 2);

    bucket.writeBytes(keys.getFirst(), intact);
    getArchiver().requestScrub();
    waitUntil(() -> getArchiver().getDamagedSegmentCount() == 1);
  }

  @Test
  void newLeaderReportsNoBoundUntilItHasCaughtUp() {
    landSegments(1);
    bucket.isDown = true;
    landFiles(1);
    cluster.changeLeader(0, 0);
    assertThat(getArchiver().getLagSeconds()).isInfinite();

    waitUntilArchived();
    assertThat(getArchiver().getLagSeconds()).isFinite();
  }

  @Test
  void failedCheckpointKeepsItsUploads() {
    landSegments(1);
    bucket.refusedKeyPart = "/checkpoints/";
    bucket.isDown = true;
    landFiles(1);
    cluster.droppedEntryCount = cluster.getCommittedEntries().size();
    bucket.isDown = false;
    waitUntil(() -> bucket.refusalCount.get() > 0);
    landFiles(1);
    bucket.refusedKeyPart = null;
    waitUntilArchived();

    assertThat(listKeys("/files/").stream().map(key -> key.substring(key.lastIndexOf('-'))))
        .doesNotHaveDuplicates();
  }

  @Test
  void fullBucketIsPruned() throws IOException {
    landSegments(2);
    List<String> expiredKeys = listKeys("/log/");
    forceCheckpoint();
    landSegments(1);
    bucket.refusedKeyPart = "";
    restartWithEntries(cluster.getCommittedEntries(), Duration.ZERO);
    bucket.isDown = false;

    waitUntil(() -> Collections.disjoint(listKeys("/log/"), expiredKeys));
  }

  /** Starts a cluster from a restore of {@code historyName}, and lands on it. */
  private void continueFromRestore(@Nullable String historyName, @Nullable Long sequence)
      throws IOException {
    cluster.close();
    Path data = allocateDirectory();
    Path store = Files.createDirectory(data.resolve("store-0"));
    new BucketRestore(bucket, historyName, sequence).writeCheckpoint(store.resolve("current"));
    long restoredIndex;
    try (Storage storage = Storage.open(store, _ -> {})) {
      WriteBuffer buffer = storage.createBuffer();
      storage.getMain().recordRestore(buffer);
      buffer.writeRecords();
      storage.flushWrites();
      restoredIndex = storage.getMain().readAppliedIndex();
    }
    cluster =
        new FakeCluster(
            data, 1, 0, new BucketOptions(() -> bucket, "restored", false, null), restoredIndex);
    landSegments(1);
  }

  private String findHistoryName() {
    return listKeys("histories/").getFirst().substring("histories/".length());
  }

  @Test
  void deletedHistoryIsNotOffered() throws IOException {
    landSegments(1);
    String name = findHistoryName();
    continueFromRestore(null, null);
    FileOperations.deleteRecursively(directory.resolve("bucket").resolve(name));

    assertThat(restore(null)).isEqualTo(readLeaderState());
    assertThatThrownBy(() -> new BucketRestore(bucket, name, null))
        .hasMessageStartingWith("give --history");
  }

  @Test
  void restoredHistoryContinuesOnlyItsSource() throws IOException {
    landSegments(1);
    String name = findHistoryName();
    restartWithEntries(List.of(), null);
    landSegments(1);
    continueFromRestore(name, null);

    assertThatThrownBy(() -> restore(null)).hasMessageStartingWith("give --history");
  }

  @Test
  void damagedPolicyOfAnAbandonedHistoryHasACopy() throws IOException {
    landSegments(2);
    revokeToken("leaked");
    waitUntilArchived();
    String key = listKeys("/policies/").getFirst();
    continueFromRestore(null, 1L);
    bucket.writeBytes(key, new byte[100]);
    String name = listKeys("histories/restored").getFirst().substring("histories/".length());
    cluster.close();

    Path target = allocateDirectory().resolve("current");
    assertThat(new BucketRestore(bucket, name, null).writeCheckpoint(target).sequence())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderFillsTheGapOfAnAbsentMount(boolean beginsAgain) throws IOException {
    landSegments(2);
    Path root = directory.resolve("bucket");
    bucket.isDown = true;
    Files.move(root, directory.resolve("mounted"));
    Files.createDirectory(root);
    if (!beginsAgain) {
      bucket.directory.writeBytes(
          "histories/epoch-" + cluster.getLeader().getHistoryId(), new byte[1]);
    }
    landSegments(2);
    waitUntil(() -> !beginsAgain || !listKeys("/checkpoints/").isEmpty());
    bucket.isDown = true;
    Files.move(root, directory.resolve("bare"));
    Files.move(directory.resolve("mounted"), root);
    landSegments(1);

    waitUntil(() -> {
      try {
        return restore(null).equals(readLeaderState()) && restore(3L).tip().sequence() == 3;
      } catch (IOException _) {
        return false;
      }
    });
  }

  @Test
  void restoreToASequenceHasTheWritesBeforeTheNextLand() throws IOException {
    landSegments(1);
    Store leader = cluster.getLeader();
    Change change = Lands.createChange(leader.readMain().changeset(), FileEdit.writeText("d", "1"));
    ChangesetId earlier = leader.createDraft(Lands.ADMIN, change);
    landSegments(1);
    change = Lands.createChange(change.base(), FileEdit.writeText("d", "2"));
    ChangesetId later = leader.createDraft(Lands.ADMIN, change);
    waitUntilArchived();

    Path target = allocateDirectory().resolve("current");
    assertThat(new BucketRestore(bucket, null, 1L).writeCheckpoint(target).sequence()).isOne();
    try (Storage storage = Storage.open(target.getParent(), _ -> {})) {
      assertThat(storage.getDrafts().findRow(earlier)).isNotNull();
      assertThat(storage.getDrafts().findRow(later)).isNull();
    }
  }
}
