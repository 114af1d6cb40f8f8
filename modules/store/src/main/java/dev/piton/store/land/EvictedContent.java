package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Uploads the content that a write names by id and only the bucket has, since no read of a tip may
 * need the bucket. It runs before the write's admission, so it holds nothing that other writes
 * need. Thread-safe.
 */
record EvictedContent(Storage storage, Uploader uploader) {
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  boolean hasEvictedSets() {
    return storage.getSealed().mayHaveEvictedSets();
  }

  void uploadForLand(Caller caller, LandRequest request) {
    if (request.withoutBranch() instanceof LandRequest.OfChange land) {
      land.change().files().forEach(edit -> caller.checkCanLand(edit.path()));
      uploadForChange(land.change());
    } else if (request.withoutBranch() instanceof LandRequest.OfDraft land) {
      uploadBlobs(listUnlessAbsent(() -> listDraftBlobs(caller, land.draft())));
    }
  }

  /** The caller has checked the scopes. */
  void uploadForChange(Change change) {
    List<BlobId> ids = new ArrayList<>();
    for (FileEdit edit : change.files()) {
      if (edit instanceof FileEdit.Write write
          && write.content() instanceof FileEdit.Uploaded uploaded) {
        ids.add(uploaded.id());
      }
    }
    uploadBlobs(ids);
  }

  /** Eviction keeps the content only of open drafts, and only while the disk has space. */
  private List<BlobId> listDraftBlobs(Caller caller, ChangesetId top) {
    ObjectTable objects = storage.getObjects();
    List<BlobId> ids = new ArrayList<>();
    for (var header : DraftStack.readStack(objects::readChangeset, top).drafts()) {
      DraftIndex.Row row = storage.getDrafts().findRow(header.id());
      if (row != null && (row.state() == DraftState.OPEN || row.state() == DraftState.SUPERSEDED)) {
        header
            .changeset()
            .files()
            .iterateFiles(objects::readObject)
            .forEachRemaining(file -> {
              caller.checkCanLand(file.path());
              if (file.value() instanceof TreeValue.File value) {
                ids.add(value.blob().id());
              }
            });
      }
    }
    return ids;
  }

  private void uploadBlobs(List<BlobId> ids) {
    ObjectTable objects = storage.getObjects();
    List<BlobId> chunks =
        ids.stream()
            .flatMap(id -> listUnlessAbsent(() -> objects.listEvictedChunks(id)).stream())
            .distinct()
            .toList();
    if (!chunks.isEmpty()) {
      Uploader.Staging staging = uploader.startStaging();
      chunks.stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_READ_COUNT,
                  id -> listUnlessAbsent(() -> List.of(objects.readObject(id)))))
          .forEach(found -> found.forEach(staging));
      staging.commitAll();
    }
  }

  /** The write itself reports an absent object, from current state. */
  private static <T> List<T> listUnlessAbsent(Supplier<List<T>> lookup) {
    try {
      return lookup.get();
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }
}
