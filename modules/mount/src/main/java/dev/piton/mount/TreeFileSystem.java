package dev.piton.mount;

import dev.piton.api.ObjectSource;
import dev.piton.api.Policy;
import dev.piton.api.Redactions;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathHash;
import dev.piton.model.PitonException;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads the children and the content of nodes from verified objects. An object that cannot be read
 * is an exception, and never an absent name or a short read. Thread-safe.
 */
final class TreeFileSystem {
  /** The kernel reads an eighth of a chunk at a time, so the last few stay decoded. */
  private static final int DECODED_CHUNK_COUNT = 8;

  private static final Digest NO_CONTENT = new Digest(0, 0, 0, 0);

  interface ChildVisitor {
    /** Returns false to end the listing. {@code nextOffset} resumes it after this child. */
    boolean visitChild(String name, Node child, long nextOffset);
  }

  private interface EntryVisitor {
    boolean visitEntry(Tree.Entry entry, long nextOffset);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Chunk(BlobId blob, int index, byte[] content) {}

  private final ObjectSource objects;
  private final AtomicReferenceArray<@Nullable Chunk> decodedChunks =
      new AtomicReferenceArray<>(DECODED_CHUNK_COUNT);

  TreeFileSystem(ObjectSource objects) {
    this.objects = objects;
  }

  /**
   * Returns null if {@code directory}, whose id is {@code directoryId}, certainly lacks the name.
   */
  @Nullable Node findChild(long directoryId, Node directory, String name) {
    TreeValue value = objects.findEntry(readTree(directory.getTree()), name);
    TreeValue baseValue = objects.findEntry(readTree(directory.findBaseTree()), name);
    return createChild(directoryId, directory, name, value, baseValue);
  }

  /** An offset counts the entries of the directory's tree, and then those of its base tree. */
  void listChildren(long directoryId, Node directory, long offset, ChildVisitor visitor) {
    Tree tree = readTree(directory.getTree());
    Tree base = readTree(directory.findBaseTree());
    EntryVisitor presentVisitor =
        (entry, nextOffset) -> {
          TreeValue baseValue = objects.findEntry(base, entry.name());
          Node child = createChild(directoryId, directory, entry.name(), entry.value(), baseValue);
          return child == null || visitor.visitChild(entry.name(), child, nextOffset);
        };
    EntryVisitor removedVisitor =
        (entry, nextOffset) ->
            objects.findEntry(tree, entry.name()) != null
                || visitor.visitChild(
                    entry.name(), createWhiteout(directoryId, directory, entry.name()), nextOffset);
    if (visitEntries(tree, 0, offset, base, presentVisitor)) {
      long entryCount = 0;
      for (Tree.Member member : tree.members()) {
        entryCount += member.entryCount();
      }
      visitEntries(base, entryCount, offset, tree, removedVisitor);
    }
  }

  /**
   * Visits the entries from {@code fromOffset}, except in the shards that {@code other} has too.
   */
  private boolean visitEntries(
      Tree tree, long firstOffset, long fromOffset, Tree other, EntryVisitor visitor) {
    long offset = firstOffset;
    for (Tree.Member member : tree.members()) {
      long nextOffset = offset + member.entryCount();
      boolean continues =
          nextOffset <= fromOffset
              || switch (member) {
                case Tree.Entry entry -> visitor.visitEntry(entry, nextOffset);
                case Tree.Shard shard ->
                    hasShard(other, shard)
                        || visitEntries(
                            readTree(shard.value().id()), offset, fromOffset, other, visitor);
              };
      if (!continues) {
        return false;
      }
      offset = nextOffset;
    }
    return true;
  }

  private boolean hasShard(Tree tree, Tree.Shard shard) {
    return tree.findMember(shard.firstName()) instanceof Tree.Shard candidate
        && (candidate.value().id().equals(shard.value().id())
            || (candidate.entryCount() > shard.entryCount()
                && hasShard(readTree(candidate.value().id()), shard)));
  }

  long countFiles(TreeId root) {
    return readTree(root).toDirectory(root).fileCount();
  }

  private Tree readTree(@Nullable TreeId id) {
    return id == null || id.equals(Tree.EMPTY_ID) ? Tree.EMPTY : objects.readTree(id);
  }

  /** Returns null if the layer below shows the name rightly. */
  private @Nullable Node createChild(
      long parentId,
      Node parent,
      String name,
      @Nullable TreeValue value,
      @Nullable TreeValue baseValue) {
    if (value == null) {
      return baseValue == null ? null : createWhiteout(parentId, parent, name);
    }
    if (baseValue != null && value.equals(baseValue)) {
      return null;
    }
    PathHash path = parent.path().resolveChild(name);
    if (value instanceof TreeValue.File file) {
      BlobRef blob = file.blob();
      Digest manifest = blob.manifest() == null ? null : blob.manifest().digest();
      return new Node(
          getType(file), path, blob.id().digest(), manifest, blob.sizeBytes(), parentId);
    }
    TreeId tree = value instanceof TreeValue.Directory directory ? directory.id() : Tree.EMPTY_ID;
    Digest baseTree = baseValue instanceof TreeValue.Directory base ? base.id().digest() : null;
    return new Node(
        Node.Type.DIRECTORY,
        path,
        tree.digest(),
        baseTree,
        Prefetcher.estimateCost(value),
        parentId);
  }

  private static Node createWhiteout(long parentId, Node parent, String name) {
    return new Node(
        Node.Type.WHITEOUT, parent.path().resolveChild(name), NO_CONTENT, null, 0, parentId);
  }

  /** As in a checkout, a symlink whose target the kernel would reject is a regular file. */
  private Node.Type getType(TreeValue.File file) {
    if (file.mode() == FileMode.SYMLINK
        && SymlinkTargets.isValidSize(file.sizeBytes())
        && (getRedactions().isRedacted(file.blob().id())
            || SymlinkTargets.isValidTarget(decodeObject(file.blob().id())))) {
      return Node.Type.SYMLINK;
    }
    return file.mode() == FileMode.EXECUTABLE ? Node.Type.EXECUTABLE : Node.Type.FILE;
  }

  /** Appends {@code maxBytes} from {@code offset}, or all that the blob has from there. */
  void readContent(BlobRef blob, long offset, int maxBytes, ByteBuffer output) {
    Optional<String> refusal = objects.findRefusal();
    if (refusal.isPresent()) {
      throw PitonException.unavailable(refusal.get());
    }
    // A decoded chunk bypasses the check of the source.
    getRedactions().checkObject(blob.id());
    long end = Math.min(blob.sizeBytes(), offset + maxBytes);
    for (long position = offset; position < end; ) {
      int index = (int) (position / Manifest.CHUNK_BYTES);
      long chunkStart = (long) index * Manifest.CHUNK_BYTES;
      boolean isWhole = offset == 0 && end == blob.sizeBytes() && blob.manifest() == null;
      byte[] content = isWhole ? decodeObject(blob.id()) : readChunk(blob, index);
      Decoder.check(
          content.length == Math.min(Manifest.CHUNK_BYTES, blob.sizeBytes() - chunkStart),
          "a blob's size differs from that in its tree");
      int length = (int) (Math.min(end, chunkStart + content.length) - position);
      output.put(content, (int) (position - chunkStart), length);
      position += length;
    }
  }

  /** Returns whether the host cannot enforce the policy, so that no content may be read. */
  boolean refusesContent() {
    return objects.findRefusal().isPresent();
  }

  Policy getPolicy() {
    return objects.getPolicy();
  }

  private Redactions getRedactions() {
    return getPolicy().redactions();
  }

  private byte[] readChunk(BlobRef blob, int index) {
    int slot = Math.floorMod(blob.id().hashCode(), DECODED_CHUNK_COUNT);
    Chunk chunk = decodedChunks.get(slot);
    if (chunk == null || chunk.index() != index || !chunk.blob().equals(blob.id())) {
      BlobId id =
          blob.manifest() == null
              ? blob.id()
              : Manifest.decode(objects.readObject(blob.manifest())).chunks().get(index);
      chunk = new Chunk(blob.id(), index, decodeObject(id));
      decodedChunks.set(slot, chunk);
    }
    return chunk.content();
  }

  private byte[] decodeObject(ObjectId id) {
    return objects.decodeContent(objects.readObject(id));
  }
}
