package dev.piton.cache.objects;

import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;

/** Reads what a cache holds in memory or on disk, for work that a miss ends. Thread-safe. */
public final class LocalObjects implements TreeSource {
  /** The cache lacks an object, which may well exist. */
  public static final class MissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissException() {
      super(null, null, false, false);
    }
  }

  private final ObjectCache objects;

  public LocalObjects(ObjectCache objects) {
    this.objects = objects;
  }

  public StoredObject readObject(ObjectId id) {
    return requireObject(id).object();
  }

  public Changeset readChangeset(ChangesetId id) {
    return Changeset.decode(readObject(id));
  }

  public byte[] readBlob(BlobId id) {
    try {
      return objects.decodeContent(readObject(id));
    } catch (CorruptDataException e) {
      objects.discardObject(id, e);
      throw new MissException();
    }
  }

  @Override
  public Tree readTree(TreeId id) {
    return requireObject(id).getTree();
  }

  private CachedObject requireObject(ObjectId id) {
    CachedObject cached = objects.findQuietly(id);
    if (cached == null) {
      throw new MissException();
    }
    return cached;
  }
}
