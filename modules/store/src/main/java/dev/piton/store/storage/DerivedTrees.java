package dev.piton.store.storage;

import dev.piton.model.FileChange;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The trees that consecutive changesets create, before they are stored. Past a memory limit they
 * are written early, which is harmless if the changesets never commit, because a tree is addressed
 * by its content and clients cannot refer to one.
 *
 * <p>One thread edits; afterwards any thread may read.
 */
public final class DerivedTrees {
  private static final long SPILL_HEAP_BYTES = 32L << 20;

  private record NewTree(StoredObject object, Tree tree) {}

  private final Storage storage;
  private final Map<TreeId, NewTree> newTrees = new HashMap<>();
  private final Set<TreeId> replacedIds = new HashSet<>();
  private long heapBytes;

  public DerivedTrees(Storage storage) {
    this.storage = storage;
  }

  /** Returns the root after {@code files}. {@code source} supplies the trees that are not new. */
  public TreeId applyChanges(TreeSource source, TreeId root, Iterator<FileChange> files) {
    TreeSource overlay =
        id -> {
          // The editor reads a tree in order to replace it. A wrong guess only costs a cache miss.
          replacedIds.add(id);
          Tree tree = findTree(id);
          return tree != null ? tree : source.readTree(id);
        };
    return TreeEditor.applyChanges(overlay, root, files, this::addTree);
  }

  public @Nullable Tree findTree(TreeId id) {
    NewTree newTree = newTrees.get(id);
    return newTree == null ? null : newTree.tree();
  }

  /** Returns the ids of the trees that the changes made obsolete. */
  public Set<TreeId> getReplacedIds() {
    return replacedIds;
  }

  /** Adds every tree to {@code buffer}, and caches those that the last root is made of. */
  public void addTo(WriteBuffer buffer) {
    newTrees.forEach((id, newTree) -> {
      storage.objects().addObject(buffer, newTree.object());
      if (!replacedIds.contains(id)) {
        storage.objects().cacheTree(id, newTree.tree());
      }
    });
  }

  private void addTree(StoredObject object, Tree tree) {
    newTrees.put((TreeId) object.id(), new NewTree(object, tree));
    heapBytes += ObjectTable.estimateHeapBytes(tree);
    if (heapBytes >= SPILL_HEAP_BYTES) {
      WriteBuffer buffer = storage.createBuffer();
      addTo(buffer);
      buffer.writeRecords();
      newTrees.clear();
      replacedIds.clear();
      heapBytes = 0;
    }
  }
}
