package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.readFileAtMain;
import static dev.piton.store.Lands.toPaths;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.consensus.CorruptLogException;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.RepositoryPath;
import dev.piton.store.storage.Storage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryTest extends ClusterTestBase {
  @Test
  void keepsStateAndIdempotencyKeysAcrossRestart() throws IOException {
    LandRequest request = createRequest(GENESIS, writeText("f", "1"));
    LandResult result = store.land(ADMIN, request);
    cluster.stopStore(0);
    cluster.startStore(0);

    assertThat(cluster.getLeader().land(ADMIN, request))
        .isEqualTo(((LandResult.Landed) result).toReplay());
    assertThat(cluster.getLeader().getStatus().batchCount()).as("replayed batches").isZero();
  }

  @Test
  void replacesStateWithSnapshotAndAppliesLaterEntries() throws IOException {
    cluster.delayReplica(1);
    ChangesetId first = landOnTip(store, writeText("f", "1".repeat(1000)));
    Path snapshot = directory.resolve("snapshot");
    cluster.getMachine(0).saveSnapshot(snapshot);
    ChangesetId second = landOnTip(store, writeText("g", "1"));

    cluster.getMachine(1).loadSnapshot(snapshot);

    Store follower = cluster.getStore(1);
    assertThat(follower.readRecentTip().changeset()).isEqualTo(first);
    assertThat(follower.readMain().changeset()).isEqualTo(second);
    assertThat(follower.getStatus().batchCount()).isEqualTo(1);
    assertThat(Blobs.readBytes(follower, readFileAtMain(follower, "f").blob())).hasSize(1000);
  }

  @Test
  void savesCheckpointsWithoutHistoryAheadOfTheirTip() throws IOException {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int version = 0; isRunning.get(); version++) {
                landOnTip(store, writeText("f", "" + version));
              }
            },
            Thread::startVirtualThread);
    try {
      for (int index = 0; index < 10; index++) {
        Path restored = Files.createDirectory(directory.resolve("restored" + index));
        cluster.getStore(1).saveCheckpoint(restored.resolve("current"));
        try (Storage storage = Storage.open(restored, cluster.getFatalError()::complete)) {
          HistoryQuery query =
              new HistoryQuery(
                  toPaths("f"), storage.getMain().readTip().sequence(), Long.MAX_VALUE, true, 1);
          assertThat(storage.getHistory().readHistory(query)).isEmpty();
        }
      }
    } finally {
      isRunning.set(false);
      writer.join();
    }
  }

  @Test
  void finishesSnapshotInstallationThatCrashInterrupted() throws IOException {
    cluster.stopStore(1);
    ChangesetId tip = landOnTip(store, writeText("f", "1"));
    cluster.getMachine(0).saveSnapshot(cluster.getDataDirectory(1).resolve("incoming"));
    Files.delete(cluster.getDataDirectory(1).resolve("current/CURRENT"));

    cluster.startStore(1);

    assertThat(cluster.getStore(1).readRecentTip().changeset()).isEqualTo(tip);
    assertThat(cluster.getStore(1).getStatus().batchCount()).isZero();
  }

  @Test
  void reportsCorruptObjectInsteadOfServingIt() throws IOException {
    byte[] content = new byte[100_000];
    new Random(1).nextBytes(content);
    BlobRef blob =
        store.putBlob(
            ADMIN, new BlobId(Digest.compute(content)), new ByteArrayInputStream(content));
    cluster.stopStore(1);
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(1))) {
      Path blobFile =
          files.filter(file -> file.toString().endsWith(".blob")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(blobFile);
      bytes[bytes.length / 2] ^= 1;
      Files.write(blobFile, bytes);
    }
    cluster.startStore(1);

    assertFailsWith(ErrorCode.UNAVAILABLE, () -> cluster.getStore(1).readObject(blob.id()));
    assertThat(cluster.getFatalError().join()).isInstanceOf(CorruptLogException.class);
  }

  @Test
  void derivesBlameInBackgroundWithoutCountingItsReadsAsServed() {
    ChangesetId first = landOnTip(store, writeText("f", "a\nb\n"));
    ChangesetId second = landOnTip(store, writeText("f", "a\nc\n"));
    Store follower = cluster.getStore(1);
    waitUntil(() -> follower.getStatus().blameSequence() == 2);

    assertThat(follower.readBlame(second, RepositoryPath.of("f")).ranges())
        .map(range -> range.origin().point().changeset())
        .containsExactly(first, second);
    assertThat(follower.getStatus().fetchedObjectCount()).isZero();
  }
}
