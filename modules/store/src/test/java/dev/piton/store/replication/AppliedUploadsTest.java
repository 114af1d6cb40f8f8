package dev.piton.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppliedUploadsTest {
  private long nanos;
  private long blobCount;
  private final AppliedUploads uploads = new AppliedUploads(() -> nanos);

  /** The blobs share one array, and do not match their ids. */
  private List<StoredObject> createBlobs(int count, int sizeBytes) {
    byte[] encoded = new byte[sizeBytes];
    return Stream.generate(() -> Digest.compute(Long.toString(blobCount++).getBytes(UTF_8)))
        .map(digest -> new StoredObject(new BlobId(digest), encoded))
        .limit(count)
        .toList();
  }

  /** Returns how many MiB are accepted before the first refusal. */
  private long exhaustBudget() {
    long count = 0;
    while (uploads.addUpload(createBlobs(16, (64 << 10) - 120))) {
      count++;
    }
    return count;
  }

  @Test
  void sendsTreesAndManyBlobsButNotAFewBlobs() {
    List<StoredObject> few = createBlobs(AppliedUploads.MIN_OBJECT_COUNT - 1, 100);
    List<StoredObject> many = createBlobs(AppliedUploads.MIN_OBJECT_COUNT, 100);

    Stream.of(few, many, List.of(Tree.EMPTY.toObject())).forEach(uploads::addUpload);

    assertThat(few).noneMatch(blob -> uploads.isSent(blob.id()));
    assertThat(many).allMatch(blob -> uploads.isSent(blob.id()));
    assertThat(uploads.isSent(Tree.EMPTY_ID)).isTrue();
  }

  @Test
  void limitsTheBurstAndTheRate() {
    assertThat(exhaustBudget()).isEqualTo(AppliedUploads.MAX_BURST_BYTES >> 20);
    List<StoredObject> refused = createBlobs(16, 100);
    assertThat(uploads.addUpload(refused)).isFalse();
    assertThat(refused).noneMatch(blob -> uploads.isSent(blob.id()));

    nanos += Duration.ofSeconds(3).toNanos();
    assertThat(exhaustBudget()).isEqualTo((3 * AppliedUploads.REFILL_BYTES_PER_SECOND) >> 20);
    nanos += Duration.ofDays(1).toNanos();
    assertThat(exhaustBudget()).isEqualTo(AppliedUploads.MAX_BURST_BYTES >> 20);
  }

  @Test
  void remembersOnlyTheNewestIds() {
    List<StoredObject> blobs = createBlobs(AppliedUploads.MAX_SENT_ID_COUNT + 1, 10);

    uploads.addUpload(blobs);

    assertThat(blobs.stream().filter(blob -> !uploads.isSent(blob.id())))
        .containsExactly(blobs.getFirst());
  }
}
