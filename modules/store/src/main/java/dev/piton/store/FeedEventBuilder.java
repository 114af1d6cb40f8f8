package dev.piton.store;

import dev.piton.api.FeedEvent;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Builds one event, adding headers, file list pages, trees and blobs in that order while they fit.
 * Not thread-safe.
 */
final class FeedEventBuilder {
  /** Bounds the files that an event follows, and so the memory of its walk. */
  private static final int MAX_PATH_CHARACTER_COUNT = 512 << 10;

  private static final int MIN_CHARACTERS_PER_PATH = 64;

  private final Storage storage;
  private final ObjectTable table;
  private final Predicate<ObjectId> isUploaded;
  private final Map<ObjectId, StoredObject> objects = new LinkedHashMap<>();
  private final Map<RepositoryPath, FileChange> lastChanges = new LinkedHashMap<>();
  private int pathCharacterCount;
  private long sizeBytes;
  private boolean isWide;

  /** A wide event leaves out the blobs and whole subtrees for which {@code isUploaded} holds. */
  FeedEventBuilder(Storage storage, Predicate<ObjectId> isUploaded) {
    this.isUploaded = isUploaded;
    this.storage = storage;
    this.table = storage.getObjects();
  }

  FeedEvent buildEvent(long afterSequence, long throughSequence) {
    List<StoredObject> headers = new ArrayList<>();
    for (long sequence = afterSequence + 1; sequence <= throughSequence; sequence++) {
      headers.add(table.readObject(storage.getMain().readChangesetId(sequence)));
      sizeBytes += headers.getLast().encoded().length;
    }
    isWide = FeedEvent.isWide(headers);
    List<Changeset> changesets = headers.stream().map(Changeset::decode).toList();
    changesets.forEach(this::addFiles);
    addTrees(changesets.getLast().root());
    for (FileChange file : lastChanges.values()) {
      if (file.value() instanceof TreeValue.File value) {
        addBlob(value.blob());
      }
    }
    return new FeedEvent(headers, List.copyOf(objects.values()));
  }

  private void addFiles(Changeset changeset) {
    Iterator<FileChange> files = changeset.files().iterateFiles(this::addObject);
    while (pathCharacterCount < MAX_PATH_CHARACTER_COUNT && hasCapacity() && files.hasNext()) {
      FileChange file = files.next();
      lastChanges.put(file.path(), file);
      pathCharacterCount += Math.max(MIN_CHARACTERS_PER_PATH, file.path().toString().length());
    }
  }

  private void addTrees(TreeId root) {
    if (!isSent(root)) {
      addObject(root);
    }
    Want walk = new Want.Walk(root, PathSelection.of(lastChanges.keySet()), Want.Depth.PATH);
    Walker walker = new Walker(List.of(walk), null, table::parseTree);
    for (ObjectId id = walker.getNextId(); id != null && hasCapacity(); id = walker.getNextId()) {
      if (isSent(id)) {
        walker.skipStep();
      } else {
        walker.accept(addObject(id));
      }
    }
  }

  private void addBlob(BlobRef blob) {
    if (sizeBytes + blob.sizeBytes() > FeedEvent.TARGET_BYTES || isSent(blob.id())) {
      return;
    }
    StoredObject first = addObject(blob.getFirstObject());
    if (blob.manifest() != null) {
      Manifest.decode(first).chunks().forEach(this::addObject);
    }
  }

  private boolean isSent(ObjectId id) {
    return isWide && isUploaded.test(id);
  }

  private boolean hasCapacity() {
    return sizeBytes < FeedEvent.TARGET_BYTES;
  }

  private StoredObject addObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      object = table.readObject(id);
      objects.put(id, object);
      sizeBytes += ObjectId.KEY_BYTES + object.encoded().length;
    }
    return object;
  }
}
