package dev.piton.merge;

import dev.piton.api.BlobUploads;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.MergeSources;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uploads merged content to the repository in batches. Not thread-safe. */
final class DraftContent implements MergeContent {
  private static final int BATCH_BYTES = 4 << 20;

  private final Repository repository;
  private final Caller caller;
  private final List<StoredObject> batch = new ArrayList<>();
  private final List<MergeSources> unrecordedMerges = new ArrayList<>();
  private final Set<BlobId> mergedBlobs = new HashSet<>();
  private long batchBytes;
  private boolean hasLaterDraft;
  private boolean canRecord = true;

  DraftContent(Repository repository, Caller caller) {
    this.repository = repository;
    this.caller = caller;
  }

  @Override
  public Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order) {
    return new BlobPrefetcher(repository, order)::readBytes;
  }

  /** The repository has the blob only after {@link #flushBatch}. */
  @Override
  public BlobRef storeContent(byte[] content) {
    if (content.length > Limits.MAX_OBJECT_BYTES) {
      recordMerges();
      return BlobUploads.putBlob(
          repository,
          caller,
          new BlobId(Digest.compute(content)),
          () -> new ByteArrayInputStream(content));
    }
    BlobRef blob = BlobWriter.writeBlob(content, batch::add);
    batchBytes += ObjectId.KEY_BYTES + content.length;
    if (batchBytes >= BATCH_BYTES) {
      flushBatch();
    }
    return blob;
  }

  @Override
  public BlobRef storeMerge(byte[] content, FileMerge inputs, boolean isConflict) {
    List<BlobId> sources = new ArrayList<>();
    // Only a conflict's markers can quote a line that the base alone has.
    for (TreeValue value :
        Arrays.asList(isConflict ? inputs.base() : null, inputs.ours(), inputs.theirs())) {
      if (value instanceof TreeValue.File file) {
        sources.add(file.blob().id());
      }
    }
    BlobId merged = new BlobId(Digest.compute(content));
    mergedBlobs.add(merged);
    unrecordedMerges.add(new MergeSources(merged, sources));
    if (unrecordedMerges.size() == MergeSources.MAX_BATCH_COUNT) {
      recordMerges();
    }
    return storeContent(content);
  }

  /** States whether a conflict of a later draft may name the results of the next merge. */
  void setHasLaterDraft(boolean value) {
    hasLaterDraft = value;
  }

  /** Follows a merge without conflicts. Its results need no record if only its draft names them. */
  void finishCleanMerge() {
    if (!hasLaterDraft) {
      unrecordedMerges.clear();
    }
  }

  /**
   * Precedes the report of {@code conflicts}, so that a redaction covers the merges that it names.
   */
  void recordDisclosures(List<MergedFile> conflicts) {
    for (MergedFile conflict : conflicts) {
      FileMerge inputs = conflict.inputs();
      for (TreeValue value :
          Arrays.asList(inputs.base(), inputs.ours(), inputs.theirs(), conflict.value())) {
        if (value instanceof TreeValue.File file && mergedBlobs.remove(file.blob().id())) {
          unrecordedMerges.add(MergeSources.ofDisclosure(file.blob().id()));
        }
        if (unrecordedMerges.size() == MergeSources.MAX_BATCH_COUNT) {
          recordMerges();
        }
      }
    }
    recordMerges();
  }

  private void recordMerges() {
    if (!unrecordedMerges.isEmpty() && canRecord) {
      canRecord = MergeSources.recordMerges(repository, caller, List.copyOf(unrecordedMerges));
    }
    unrecordedMerges.clear();
  }

  /** Returns a draft that is not listed, and has the content that was stored so far. */
  ChangesetId stageDraft(Change change) {
    flushBatch();
    return repository.getDrafts().stageDraft(caller, change);
  }

  void flushBatch() {
    recordMerges();
    if (!batch.isEmpty()) {
      repository.putObjects(caller, List.copyOf(batch));
      batch.clear();
      batchBytes = 0;
    }
  }
}
