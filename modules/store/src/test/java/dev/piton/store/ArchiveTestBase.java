package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;

import dev.piton.api.FileEdit;
import dev.piton.api.Policy;
import dev.piton.api.Tip;
import dev.piton.store.archive.Archiver;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.archive.BucketRestore;
import dev.piton.store.entry.UpdatePolicyCommand;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an only store with a bucket. */
@Timeout(300)
abstract class ArchiveTestBase {
  @TempDir Path directory;
  FaultyBucket bucket;
  FakeCluster cluster;
  private int directoryCount;

  @BeforeEach
  void startFirstCluster() throws IOException {
    bucket = new FaultyBucket(directory.resolve("bucket"));
    startCluster(List.of(), null);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  Path allocateDirectory() throws IOException {
    return Files.createDirectory(directory.resolve("directory-" + directoryCount++));
  }

  private void startCluster(List<byte[]> entries, @Nullable Duration retention) throws IOException {
    cluster =
        new FakeCluster(
            allocateDirectory(), 1, 0, new BucketOptions(() -> bucket, "epoch", false, retention));
    entries.forEach(entry -> cluster.proposeEntry(entry).join());
  }

  /** Replaces the store with one that has only {@code entries}. The bucket is then down. */
  void restartWithEntries(List<byte[]> entries, @Nullable Duration retention) throws IOException {
    cluster.close();
    bucket.isDown = true;
    startCluster(entries, retention);
  }

  Archiver getArchiver() {
    return cluster.getLeader().findArchiver().orElseThrow();
  }

  void landFiles(int count) {
    for (int index = 0; index < count; index++) {
      Lands.landOnTip(cluster.getLeader(), FileEdit.writeText("f", UUID.randomUUID().toString()));
    }
  }

  void revokeToken(String tokenId) {
    Policy policy = cluster.getLeader().getPolicy();
    byte[] next =
        Policy.CODEC.encode(policy.withRevocations(policy.revocations().addTokenId(tokenId)));
    cluster.proposeEntry(new UpdatePolicyCommand(policy.version(), next).encode()).join();
  }

  void waitUntilArchived() {
    bucket.isDown = false;
    long startNanos = System.nanoTime();
    waitUntil(() -> {
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      return getArchiver().getLagSeconds() < elapsedSeconds;
    });
  }

  /** The log drops a land that the bucket lacks, so a checkpoint follows. */
  void forceCheckpoint() {
    bucket.isDown = true;
    landFiles(1);
    cluster.droppedEntryCount = cluster.getCommittedEntries().size();
    waitUntilArchived();
  }

  List<String> listKeys(String part) {
    try {
      return bucket.directory.listKeys("").stream().filter(key -> key.contains(part)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record Restored(Tip tip, Policy policy) {}

  Restored readLeaderState() {
    return new Restored(cluster.getLeader().readMain(), cluster.getLeader().getPolicy());
  }

  Restored restore(@Nullable Long sequence) throws IOException {
    Path target = allocateDirectory().resolve("current");
    Tip tip =
        new BucketRestore(bucket, Duration.ofMillis(200), Duration.ofMillis(200), null, sequence)
            .writeCheckpoint(target);
    try (Storage storage = Storage.open(target.getParent(), _ -> {})) {
      return new Restored(tip, storage.getPolicies().readPolicy());
    }
  }
}
