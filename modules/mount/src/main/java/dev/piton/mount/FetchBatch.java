package dev.piton.mount;

import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.PathHash;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Files and whole directories that one fetch loads ahead. Not thread-safe. */
final class FetchBatch {
  /** The objects of a batch stay in the cache's memory until the kernel has read them. */
  private static final long MAX_COST_BYTES = 8 << 20;

  /** Fetching more for one cause could evict the first objects before the job reads them. */
  private static final long MAX_TOTAL_BYTES = 1 << 30;

  /** One request brings all trees of a directory up to this cost, about 3 MB of them. */
  private static final long MAX_TREE_WALK_COST_BYTES = Long.getLong("x.walk", 256 << 20);

  /**
   * @param hasTrees whether the trees below it were loaded with those of a directory above
   */
  record Item(RepositoryPath path, PathHash pathHash, TreeValue value, boolean hasTrees) {
    Item(RepositoryPath path, PathHash pathHash, TreeValue value) {
      this(path, pathHash, value, false);
    }
  }

  final List<Want> wants = new ArrayList<>();
  final List<RepositoryPath> paths = new ArrayList<>();
  final List<PathHash> pathHashes = new ArrayList<>();
  private long costBytes;
  private int pathBytes;

  /** Divides {@code items} in their order, and leaves out the parts that {@code claim} rejects. */
  static void splitItems(
      ObjectSource objects, List<Item> items, Predicate<Item> claim, Consumer<FetchBatch> output) {
    Deque<Item> pending = new ArrayDeque<>(items);
    FetchBatch batch = new FetchBatch();
    for (long totalBytes = 0; !pending.isEmpty() && totalBytes < MAX_TOTAL_BYTES; ) {
      Item item = pending.removeFirst();
      long costBytes = Prefetcher.estimateCost(item.value());
      if (item.value() instanceof TreeValue.Directory directory && costBytes > MAX_COST_BYTES) {
        boolean loadsTrees = !item.hasTrees() && costBytes <= MAX_TREE_WALK_COST_BYTES;
        if (loadsTrees) {
          objects.loadAhead(
              List.of(new Want.Walk(directory.id(), PathSelection.ALL, Want.Depth.TREES)));
        }
        for (Tree.Member member : objects.readTree(directory.id()).members().reversed()) {
          pending.addFirst(createItem(item, member, loadsTrees || item.hasTrees()));
        }
      } else {
        totalBytes += Math.min(costBytes, MAX_COST_BYTES);
        if (claim.test(item) && batch.addItem(item, costBytes)) {
          output.accept(batch);
          batch = new FetchBatch();
        }
      }
    }
    if (!batch.wants.isEmpty()) {
      output.accept(batch);
    }
  }

  /** A shard has no path, so it counts as too large and is divided into its entries. */
  private static Item createItem(Item parent, Tree.Member member, boolean hasTrees) {
    return switch (member) {
      case Tree.Entry entry ->
          new Item(
              parent.path().resolve(entry.name()),
              parent.pathHash().resolveChild(entry.name()),
              entry.value(),
              hasTrees);
      case Tree.Shard shard ->
          new Item(
              parent.path(),
              parent.pathHash(),
              new TreeValue.Directory(
                  shard.value().id(),
                  0,
                  Math.max(Prefetcher.estimateCost(shard.value()), MAX_COST_BYTES + 1)),
              hasTrees);
    };
  }

  /** Returns whether the batch is full. Of a large file, only the manifest is fetched. */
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
