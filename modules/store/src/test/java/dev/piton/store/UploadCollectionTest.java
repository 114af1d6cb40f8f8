package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.advanceClock;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.collectUploads;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.uploadBlob;
import static dev.piton.store.Lands.writeUpload;
import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import dev.piton.api.Deadline;
import dev.piton.api.LandResult;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.store.entry.CollectCommand;
import dev.piton.store.replication.LogClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The races of a collection, one at a time. {@link UploadCollectionModelTest} combines them. */
class UploadCollectionTest extends ClusterTestBase {
  private static final byte[] CONTENT = "an upload".getBytes(UTF_8);

  private <T> CompletableFuture<T> startHeld(Supplier<T> write) {
    cluster.holdProposals();
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<T> result = CompletableFuture.supplyAsync(write, Thread::startVirtualThread);
    waitUntil(() -> cluster.getPendingCount() > pendingCount);
    return result;
  }

  private CompletableFuture<Integer> startHeldCollection(Instant cutoff) {
    return startHeld(() -> collectUploads(store, cutoff));
  }

  @Test
  void rejectsLandThatWasPreparedBeforeItsUploadWasCollected() {
    BlobId blob = uploadBlob(store, CONTENT);
    CompletableFuture<Integer> collection = startHeldCollection(advanceClock());
    CompletableFuture<LandResult> land =
        startHeldLand(createRequest(GENESIS, writeUpload("f", blob)));
    cluster.releaseProposals();

    assertThat(collection.join()).isEqualTo(1);
    assertThatThrownBy(land::join).hasMessageContaining(blob + " does not exist");
    assertThat(store.readMain().sequence()).isZero();
  }

  @Test
  void rejectsDraftThatWasPreparedBeforeItsUploadWasCollected() {
    BlobId blob = uploadBlob(store, CONTENT);
    var _ = startHeldCollection(advanceClock());
    CompletableFuture<ChangesetId> draft =
        startHeld(() -> store.createDraft(ADMIN, createChange(GENESIS, writeUpload("f", blob))));
    cluster.releaseProposals();

    assertThatThrownBy(draft::join).hasMessageContaining(blob + " does not exist");
  }

  @Test
  void repeatsUnrelatedLandThatCollectionOvertook() {
    uploadBlob(store, CONTENT);
    var _ = startHeldCollection(advanceClock());
    CompletableFuture<LandResult> land = startHeldLand(createRequest(GENESIS, writeText("f", "1")));
    cluster.releaseProposals();

    assertThat(land.join()).isInstanceOf(LandResult.Landed.class);
    assertThat(store.readMain().sequence()).isEqualTo(1);
  }

  @Test
  void keepsUploadThatIsRepeatedAheadOfCollection() {
    BlobId blob = uploadBlob(store, CONTENT);
    // The entry of a collector that missed the upload in flight.
    var collect = new CollectCommand(cluster.getMachine(0).getAppliedIndex(), List.of(blob));
    var _ = startHeld(() -> uploadBlob(store, CONTENT));
    CompletableFuture<Long> commit = cluster.proposeEntry(collect.encode());

    cluster.releaseProposals();

    assertThat(commit).isCompletedWithValue(cluster.getMachine(0).getAppliedIndex());
    assertThat(store.findBlob(blob).sizeBytes()).isEqualTo(CONTENT.length);
  }

  @Test
  void collectorChecksTheTimeOfAnUploadThatWasRepeatedInFlight() {
    BlobId blob = uploadBlob(store, CONTENT);
    Instant cutoff = advanceClock();
    var _ = startHeld(() -> uploadBlob(store, CONTENT));
    FutureTask<Integer> collection = new FutureTask<>(() -> collectUploads(store, cutoff));
    Thread collector = Thread.ofPlatform().daemon().start(collection);
    // It has chosen its candidates once it waits for the upload.
    waitUntil(() ->
        Stream.of(collector.getStackTrace())
            .anyMatch(frame -> frame.getMethodName().equals("awaitIdleLog")));

    cluster.releaseProposals();

    assertThat(collection).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(0);
    assertThat(store.findBlob(blob).sizeBytes()).isEqualTo(CONTENT.length);
  }

  /** Each commit follows the next proposal, unless the store holds that back. */
  @Test
  void collectsOnlyGarbageWhileWritesOverlapAndFailsNone() {
    BlobId garbage = uploadBlob(store, CONTENT);
    BlobId referenced = uploadBlob(store, new byte[1]);
    Instant cutoff = advanceClock();
    List<CompletableFuture<LandResult>> lands = new ArrayList<>();
    lands.add(startHeldLand(createRequest(GENESIS, writeUpload("f", referenced))));
    CompletableFuture<Integer> collection =
        CompletableFuture.supplyAsync(
            () -> collectUploads(store, cutoff), Thread::startVirtualThread);

    while (!collection.isDone()) {
      lands.add(Lands.startLand(store, createRequest(GENESIS, writeText("f" + lands.size(), "1"))));
      Deadline deadline = Deadline.after(Duration.ofMillis(100));
      waitUntil(() -> cluster.getPendingCount() > 1 || deadline.isExpired());
      cluster.commitOldestProposal();
    }
    cluster.releaseProposals();

    assertThat(collection.join()).isEqualTo(1);
    assertThat(lands).allMatch(land -> land.join() instanceof LandResult.Landed);
    assertFailsWith(ErrorCode.NOT_FOUND, () -> store.findBlob(garbage));
    assertThat(store.findBlob(referenced).sizeBytes()).isEqualTo(1);
  }

  @Test
  void repeatsDraftThatCollectionOvertookAfterTheTimeForRetries() {
    uploadBlob(store, CONTENT);
    var _ = startHeldCollection(advanceClock());
    CompletableFuture<ChangesetId> draft =
        startHeld(() -> store.createDraft(ADMIN, createChange(GENESIS, writeText("f", "1"))));

    Deadline.after(LogClient.LEADER_TIMEOUT).sleepUntilExpired();
    cluster.releaseProposals();

    assertThat(store.getDrafts().readStatuses(List.of(draft.join()))).hasSize(1);
  }

  @Test
  void keepsChunksThatCollectedBlobSharesWithLandedOne() {
    byte[] landedContent = new byte[Manifest.CHUNK_BYTES + 1];
    BlobId abandoned = uploadBlob(store, new byte[Manifest.CHUNK_BYTES + 2]);
    BlobId landed = uploadBlob(store, landedContent);
    Lands.landOnTip(store, writeUpload("f", landed));
    Instant cutoff = advanceClock();

    assertThat(collectUploads(store, cutoff)).as("the manifest").isEqualTo(1);
    assertThat(collectUploads(store, cutoff)).as("its last chunk").isEqualTo(1);
    assertThat(collectUploads(store, cutoff)).isZero();
    assertFailsWith(ErrorCode.NOT_FOUND, () -> store.findBlob(abandoned));
    assertThat(Blobs.readBytes(store, store.findBlob(landed))).isEqualTo(landedContent);
  }

  @Test
  void rejectsLargeBlobWhoseChunkWasCollectedDuringItsUpload() {
    byte[] content = new byte[4 * Manifest.CHUNK_BYTES];
    new Random(1).nextBytes(content);
    BlobId blob = new BlobId(Digest.compute(content));
    InputStream input =
        new ByteArrayInputStream(content) {
          @Override
          public byte[] readNBytes(int length) throws IOException {
            if (available() == 0 && cluster.getCommittedEntries().size() < 4) {
              assertThat(collectUploads(store, advanceClock())).isPositive();
            }
            return super.readNBytes(length);
          }
        };

    assertFailsWith(ErrorCode.UNAVAILABLE, () -> store.putBlob(ADMIN, blob, input));
    assertFailsWith(ErrorCode.NOT_FOUND, () -> store.findBlob(blob));
  }
}
