package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.FileList;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The objects of this replica, verified on every read. NOT_FOUND here only means that the replica
 * lacks the object now. Thread-safe.
 */
public final class ObjectTable implements TreeSource {
  private static final long TREE_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final Database database;
  private final ObjectStore store;
  private final Cache<TreeId, Tree> parsedTrees =
      Caffeine.newBuilder()
          .maximumWeight(TREE_CACHE_BYTES)
          .weigher((TreeId _, Tree tree) -> tree.estimateHeapBytes())
          .build();

  ObjectTable(Database database) {
    this.database = database;
    this.store = new ObjectStore(database);
  }

  public StoredObject readObject(ObjectId id) {
    return readVerified(
        id,
        object -> {
          object.decode();
          return object;
        });
  }

  StoredObject readUnverified(ObjectId id) {
    return readVerified(id, object -> object);
  }

  /** Returns up to two changesets whose ids start with {@code hexPrefix}. */
  public List<ChangesetId> findChangesetIds(String hexPrefix) {
    return store.findChangesetIds(hexPrefix);
  }

  public Changeset readChangeset(ChangesetId id) {
    return readVerified(id, Changeset::decode);
  }

  @Override
  public Tree readTree(TreeId id) {
    Tree tree = parsedTrees.getIfPresent(id);
    if (tree == null) {
      tree = readVerified(id, Tree::decode);
      parsedTrees.put(id, tree);
    }
    return tree;
  }

  /**
   * Starts loading the trees on the paths of {@code lists} in parallel, ahead of the one thread
   * that edits them. A list with pages is left out, since its files share most of their trees.
   */
  public void prefetchTrees(TreeId root, List<FileList> lists) {
    // The editor reads every tree again, and reports any failure.
    var _ =
        CompletableFuture.runAsync(
            () ->
                lists.parallelStream()
                    .forEach(list -> list.files().forEach(file -> findValue(root, file.path()))),
            ForkJoinPool.commonPool());
  }

  /** As {@link #readTree}, for a scan whose trees must not evict those that lands use. */
  public Tree readTreeOnce(TreeId id) {
    return readVerified(id, Tree::decode);
  }

  /** As {@link #readTreeOnce}, unless the cache has the tree. */
  public Tree peekOrReadTree(TreeId id) {
    Tree tree = parsedTrees.getIfPresent(id);
    return tree != null ? tree : readTreeOnce(id);
  }

  public byte[] readContent(ObjectId id) {
    return readVerified(id, StoredObject::decode);
  }

  /** Parses a tree without caching it, so that a walk of old history does not evict the tip. */
  public Tree parseTree(StoredObject object) {
    Tree tree = parsedTrees.getIfPresent((TreeId) object.id());
    return tree != null ? tree : Tree.decode(object);
  }

  /** Returns a reader that prefers {@code pendingObjects}, which may not be stored yet. */
  public Function<ObjectId, StoredObject> createReader(List<StoredObject> pendingObjects) {
    return id -> {
      for (StoredObject object : pendingObjects) {
        if (object.id().equals(id)) {
          return object;
        }
      }
      return readObject(id);
    };
  }

  public BlobRef findBlob(BlobId id) {
    BlobRef uploaded = findUploadedBlob(id);
    return uploaded != null ? uploaded : BlobRef.of(readObject(id));
  }

  private @Nullable BlobRef findUploadedBlob(BlobId id) {
    byte[] upload = database.readValue(Column.LOOKUPS, Keys.encodeUpload(id));
    return upload == null ? null : requireNonNull(UploadTable.Upload.decode(id, upload).blob());
  }

  /** Returns the content of {@code text}, whose size the limits of a change bound. */
  public String readText(Text text) {
    return switch (text) {
      case Text.Inline inline -> inline.value();
      case Text.Stored(BlobRef blob) -> {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        listChunks(blob).forEach(chunk -> content.writeBytes(readContent(chunk)));
        yield content.toString(UTF_8);
      }
    };
  }

  /** Adds an object that a changeset of the same write refers to. */
  public void addObject(WriteBuffer buffer, StoredObject object) {
    store.addObject(buffer, object);
    if (object.id() instanceof ManifestId) {
      // A large blob has no object of its own, so only this record maps its id to its manifest.
      UploadTable.addRecords(buffer, object, 0);
    }
  }

  /** Adds an object that nothing may refer to yet, with the time from which it must be kept. */
  public void addUpload(WriteBuffer buffer, StoredObject object, long timeMillis) {
    store.addObject(buffer, object);
    // A staged tree has no upload record, and so stays like a derived one.
    if (!(object.id() instanceof TreeId)) {
      UploadTable.addRecords(buffer, object, timeMillis);
    }
  }

  /** Returns the unverified stored form, unless the object is absent or only in a pack. */
  byte @Nullable [] findLoose(ObjectId id) {
    return store.findLoose(id);
  }

  /** Returns the unverified object, if it exists. */
  @Nullable StoredObject findObject(ObjectId id) {
    byte[] encoded = store.findEncoded(id);
    return encoded == null ? null : new StoredObject(id, encoded);
  }

  /** It reads no bucket, and so takes the prefix of an evicted blob for that blob. */
  public boolean hasObject(ObjectId id) {
    return findLoose(id) != null
        || database.getSealed().mayBeEvicted(id)
        || store.findEncoded(id) != null;
  }

  /** Copies a sealed object back into RocksDB, unless it is there. */
  void loosenObject(WriteBuffer buffer, ObjectId id) {
    if (findLoose(id) == null) {
      store.addObject(buffer, readObject(id));
      buffer.spillIfLarge();
    }
  }

  /** Passes on the content of {@code blob} that only the bucket has. A write stores it again. */
  public void readEvictedObjects(BlobRef blob, Consumer<StoredObject> sink) {
    if (database.getSealed().mayHaveEvictedSets()) {
      listChunks(blob).stream().filter(this::mayNeedBucket).map(this::readObject).forEach(sink);
    }
  }

  /** Returns the content of the blob {@code id} that only the bucket has. It reads no bucket. */
  public List<BlobId> listEvictedChunks(BlobId id) {
    BlobRef uploaded = findUploadedBlob(id);
    return (uploaded == null ? List.of(id) : listChunks(uploaded))
        .stream().filter(this::mayNeedBucket).toList();
  }

  private boolean mayNeedBucket(BlobId id) {
    return findLoose(id) == null && database.getSealed().mayNeedBucket(id);
  }

  private List<BlobId> listChunks(BlobRef blob) {
    return blob.manifest() == null
        ? List.of(blob.id())
        : readVerified(blob.manifest(), Manifest::decode).chunks();
  }

  void deleteObject(WriteBuffer buffer, ObjectId id) {
    store.deleteObject(buffer, id);
  }

  void cacheTree(TreeId id, Tree tree) {
    parsedTrees.put(id, tree);
  }

  /** Evicts trees that main has replaced, whose past hits would otherwise keep new ones out. */
  public void evictTrees(Collection<TreeId> ids) {
    ForkJoinPool.commonPool().execute(() -> parsedTrees.invalidateAll(ids));
  }

  private <T> T readVerified(ObjectId id, Function<StoredObject, T> verifyingParser) {
    byte[] encoded = store.findEncoded(id);
    if (encoded == null) {
      throw PitonException.notFound(id.describe() + " does not exist");
    }
    try {
      return verifyingParser.apply(new StoredObject(id, encoded));
    } catch (CorruptDataException e) {
      throw database.reportCorruption(e);
    }
  }
}
