package dev.piton.testing;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The objects of an {@link InMemoryRepository}. Thread-safe. */
final class InMemoryObjects {
  private final Map<ObjectId, StoredObject> objects = new ConcurrentHashMap<>();
  private final Map<BlobId, BlobRef> largeBlobs = new ConcurrentHashMap<>();

  BlobRef findBlob(BlobId id) {
    BlobRef large = largeBlobs.get(id);
    return large != null ? large : BlobRef.of(getObject(id));
  }

  TreeId editTree(TreeId root, List<FileChange> files) {
    return TreeEditor.applyChanges(
        this::getTree, root, files.iterator(), (object, _) -> storeObject(object));
  }

  BlobRef storeBlob(byte[] content) {
    BlobRef blob = BlobWriter.writeBlob(content, this::storeObject);
    if (blob.manifest() != null) {
      largeBlobs.put(blob.id(), blob);
    }
    return blob;
  }

  List<FileChange> getFiles(FileList files) {
    List<FileChange> list = new ArrayList<>();
    files.iterateFiles(this::getObject).forEachRemaining(list::add);
    return list;
  }

  Tree getTree(TreeId id) {
    return Tree.decode(getObject(id));
  }

  Changeset getChangeset(ChangesetId id) {
    return Changeset.decode(getObject(id));
  }

  StoredObject getObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      throw PitonException.notFound(id.describe() + " does not exist");
    }
    return object;
  }

  ObjectId storeObject(StoredObject object) {
    objects.put(object.id(), object);
    return object.id();
  }
}
