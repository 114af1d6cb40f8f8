package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The trees that a pack has with all their subtrees and without blobs. That is most of a blobless
 * clone, and needs no entry of a tree that the {@link TreeCache} has. Not thread-safe.
 */
public final class BloblessTrees {
  private static final int MAX_MISS_COUNT = 4096;

  /** Gets one part of a tree, as {@link TreeCache} returns it. */
  @FunctionalInterface
  private interface PartSink {
    void acceptPart(byte[] part) throws IOException;
  }

  private final TreeCache cache;
  private final TreeBatches batches;
  private final GitIdSet sentIds;
  private final GitIdSet expandedIds;

  /** The queue of the walk, and then the plan. */
  private final TreeList trees = new TreeList();

  /** The indexes of the trees that another part of the pack sends. */
  private final BitSet unsentIndexes = new BitSet(0);

  private int visitedCount;

  BloblessTrees(TreeCache cache, TreeBatches batches, GitIdSet sentIds, GitIdSet expandedIds) {
    this.cache = cache;
    this.batches = batches;
    this.sentIds = sentIds;
    this.expandedIds = expandedIds;
  }

  /**
   * Brings every tree under {@code root} into the cache, and returns their count. TOO_LARGE if the
   * cache cannot hold them.
   */
  public static int cacheTrees(GitObjects objects, TreeRef root) {
    TreeCache cache = objects.getTreeCache();
    long startBytes = cache.getAppendedBytes();
    GitIdSet ids = new GitIdSet();
    BloblessTrees walk = new BloblessTrees(cache, new TreeBatches(objects, _ -> {}), ids, ids);
    walk.addRoot(root);
    walk.expandTrees(() -> {
      Limits.checkLimit("walk size_bytes", walk.getHeapBytes(), objects.getMaxKeptBytes());
      Limits.checkLimit(
          "Git tree size_bytes", cache.getAppendedBytes() - startBytes, cache.getCapacityBytes());
    });
    return walk.trees.getSize();
  }

  void addRoot(TreeRef root) {
    addTrees(TreeList.encodeRefs(List.of(root)));
  }

  /** Adds everything under the roots. {@code progressListener} is called between steps. */
  void expandTrees(Runnable progressListener) {
    while (visitedCount < trees.getSize()) {
      int start = visitedCount;
      visitedCount = Math.min(trees.getSize(), start + MAX_MISS_COUNT);
      try {
        readParts(IntStream.range(start, visitedCount), false, this::addTrees);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      progressListener.run();
    }
  }

  void writeTrees(PackWriter writer) throws IOException {
    for (int start = 0; start < trees.getSize(); start += MAX_MISS_COUNT) {
      readParts(
          IntStream.range(start, Math.min(trees.getSize(), start + MAX_MISS_COUNT))
              .filter(index -> !unsentIndexes.get(index)),
          true,
          content -> writer.writeObject(GitType.TREE, content, false));
    }
  }

  int getSentCount() {
    return trees.getSize() - unsentIndexes.cardinality();
  }

  long getHeapBytes() {
    return (long) TreeList.REF_BYTES * trees.getSize();
  }

  private void addTrees(byte[] refs) {
    ByteBuffer buffer = ByteBuffer.wrap(refs);
    for (int offset = 0; offset < refs.length; offset += TreeList.REF_BYTES) {
      GitId id = TreeList.readId(buffer, offset);
      if (expandedIds.add(id)) {
        unsentIndexes.set(trees.getSize(), !sentIds.add(id));
        trees.addEncoded(refs, offset);
      }
    }
  }

  /** Passes on the content or the subtrees of each tree, the cached ones first. */
  private void readParts(IntStream indexes, boolean isContent, PartSink sink) throws IOException {
    Deque<TreeRef> misses = new ArrayDeque<>();
    for (int index : indexes.toArray()) {
      GitId id = trees.getId(index);
      byte[] part = isContent ? cache.findContent(id) : cache.findSubtrees(id);
      if (part == null) {
        misses.add(trees.getRef(index));
      } else {
        sink.acceptPart(part);
      }
    }
    while (!misses.isEmpty()) {
      TreeBatches.Batch<TreeRef> batch = batches.loadBatch(misses, List::of);
      for (TreeRef ref : batch.items()) {
        misses.removeFirst();
        GitTree tree = requireNonNull(batch.trees().get(ref.id()));
        byte[] content = tree.formatContent();
        byte[] subtrees =
            TreeList.encodeRefs(
                tree.entries().stream()
                    .filter(entry -> entry.mode() == FileMode.DIRECTORY)
                    .map(TreeRef::of)
                    .toList());
        cache.addTree(ref.id(), subtrees, content);
        sink.acceptPart(isContent ? content : subtrees);
      }
    }
  }
}
