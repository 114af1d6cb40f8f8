package dev.piton.mount;

import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.BlobRef;
import dev.piton.model.Manifest;
import dev.piton.model.PathHash;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Files and whole directories that one fetch loads ahead. Not thread-safe. */
final class FetchBatch {
  /** A miss waits for its whole batch. */
  private static final long MAX_COST_BYTES = 8 << 20;

  /** One request brings all trees of a directory up to this cost, which are a few MB. */
  private static final long MAX_TREE_WALK_COST_BYTES = 256 << 20;

  /** Fetching more for one cause could evict the first objects before the job reads them. */
  private static final long MAX_TOTAL_BYTES = 1 << 30;

  /**
   * @param isShard whether {@code value} is only a part of the directory at {@code path}
   * @param hasTrees whether its trees were loaded with those of a directory above
   */
  record Item(
      RepositoryPath path, PathHash pathHash, TreeValue value, boolean isShard, boolean hasTrees) {
    Item(RepositoryPath path, PathHash pathHash, TreeValue value) {
      this(path, pathHash, value, false, false);
    }
  }

  final List<Want> wants = new ArrayList<>();

  /** The chunks to fetch of each large file, whose manifest is among the wants. */
  private final Map<BlobRef, Long> chunkCounts = new LinkedHashMap<>();

  final List<RepositoryPath> paths = new ArrayList<>();
  final List<PathHash> pathHashes = new ArrayList<>();
  private long costBytes;
  private int pathBytes;

  /** Divides {@code items} in their order, without the directories that {@code claim} rejects. */
  static void splitItems(
      ObjectSource objects,
      List<Item> items,
      BiPredicate<PathHash, TreeId> claim,
      Consumer<FetchBatch> output) {
    Deque<Item> pending = new ArrayDeque<>(items);
    FetchBatch batch = new FetchBatch();
    for (long totalBytes = 0; !pending.isEmpty() && totalBytes < MAX_TOTAL_BYTES; ) {
      Item item = pending.removeFirst();
      long costBytes = Prefetcher.estimateCost(item.value());
      if (item.value() instanceof TreeValue.Directory directory) {
        if (!item.isShard() && !claim.test(item.pathHash(), directory.id())) {
          continue;
        }
        if (item.isShard() || costBytes > MAX_COST_BYTES) {
          divideDirectory(objects, item, directory).reversed().forEach(pending::addFirst);
          continue;
        }
      }
      if (item.value() instanceof TreeValue.File file && file.blob().manifest() != null) {
        batch.chunkCounts.put(
            file.blob(), Math.ceilDiv(MAX_TOTAL_BYTES - totalBytes, Manifest.CHUNK_BYTES));
      }
      totalBytes += costBytes;
      if (batch.addItem(item, costBytes)) {
        output.accept(batch);
        batch = new FetchBatch();
      }
    }
    if (!batch.wants.isEmpty()) {
      output.accept(batch);
    }
  }

  void loadObjects(ObjectSource objects) {
    if (!wants.isEmpty()) {
      objects.loadAhead(wants);
    }
    List<Want> chunks = new ArrayList<>();
    chunkCounts.forEach((blob, count) ->
        Manifest.decode(objects.readObject(blob.getFirstObject())).chunks().stream()
            .limit(count)
            .forEach(chunk -> chunks.add(new Want.Single(chunk))));
    int groupSize = (int) (MAX_COST_BYTES / Manifest.CHUNK_BYTES);
    for (int start = 0; start < chunks.size(); start += groupSize) {
      objects.loadAhead(chunks.subList(start, Math.min(chunks.size(), start + groupSize)));
    }
  }

  private static List<Item> divideDirectory(
      ObjectSource objects, Item item, TreeValue.Directory directory) {
    boolean hasTrees = Prefetcher.estimateCost(directory) <= MAX_TREE_WALK_COST_BYTES;
    if (hasTrees && !item.hasTrees()) {
      objects.loadAhead(
          List.of(new Want.Walk(directory.id(), PathSelection.ALL, Want.Depth.TREES)));
    }
    List<Item> children = new ArrayList<>();
    for (Tree.Member member : objects.readTree(directory.id()).members()) {
      children.add(
          member instanceof Tree.Entry entry
              ? new Item(
                  item.path().resolve(entry.name()),
                  item.pathHash().resolveChild(entry.name()),
                  entry.value(),
                  false,
                  hasTrees)
              : new Item(item.path(), item.pathHash(), member.value(), true, hasTrees));
    }
    return children;
  }

  /** Returns whether the batch is full. */
  private boolean addItem(Item item, long itemBytes) {
    switch (item.value()) {
      case TreeValue.Directory directory ->
          wants.add(new Want.Walk(directory.id(), PathSelection.ALL, Want.Depth.CONTENT));
      case TreeValue.File file -> wants.add(new Want.Single(file.blob().getFirstObject()));
      case TreeValue.Submodule _ -> {}
    }
    paths.add(item.path());
    pathHashes.add(item.pathHash());
    costBytes += itemBytes;
    pathBytes += item.path().toBytes().length + 1;
    return costBytes >= MAX_COST_BYTES || pathBytes >= HelperConnection.MAX_DATA_BYTES / 2;
  }
}
