package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.PathSelection;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The trees that consecutive changesets create. They are written in the background as they appear,
 * on the leader even before the changesets commit. That is harmless, because a tree is addressed by
 * its content and a client cannot refer to one.
 *
 * <p>One thread edits and calls {@link #finishEditing}; afterwards any thread may use the rest.
 */
public final class DerivedTrees {
  private static final long MAX_HEAP_BYTES = 32L << 20;
  private static final int WRITE_TREE_COUNT = 64;

  /** For the trees of all drafts together, of which thousands may be in progress. */
  private static final long MAX_DRAFTS_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** What a draft may hold beyond that before it waits for its writes. */
  private static final long MAX_EXCESS_BYTES = 32 << 10;

  private static final AtomicLong DRAFTS_BYTES = new AtomicLong();

  /** A changeset's files, applied ahead of time to {@code base}. Every replica has both roots. */
  public record StagedEdit(TreeId base, TreeId root) {}

  private final Storage storage;
  private final Map<TreeId, Tree> newTrees = new HashMap<>();
  private final Set<TreeId> replacedIds = new HashSet<>();
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();
  private List<StoredObject> unwrittenTrees = new ArrayList<>();
  private long heapBytes;
  private boolean isDraft;

  public DerivedTrees(Storage storage) {
    this.storage = storage;
  }

  /**
   * Returns the root of a draft, and finishes the editing. The trees are charged to the budget of
   * all drafts, and dropped once they are written, long before the draft's entry is applied.
   */
  public TreeId applyDraft(TreeId root, Iterator<FileChange> files) {
    isDraft = true;
    TreeId newRoot;
    try {
      newRoot = applyChanges(storage.getObjects(), root, files);
      finishEditing();
    } catch (RuntimeException | Error e) {
      DRAFTS_BYTES.addAndGet(-heapBytes);
      throw e;
    }
    CompletableFuture<Void> written = combineWrites().whenComplete((_, _) -> dropTrees());
    writes.clear();
    writes.add(written);
    if (DRAFTS_BYTES.get() > MAX_DRAFTS_BYTES) {
      awaitWrites();
    }
    return newRoot;
  }

  private void dropTrees() {
    newTrees.clear();
    replacedIds.clear();
    if (isDraft) {
      DRAFTS_BYTES.addAndGet(-heapBytes);
    }
    heapBytes = 0;
  }

  /** Returns whether any tree is in memory. For a thread that has awaited the writes. */
  boolean holdsTrees() {
    return !newTrees.isEmpty();
  }

  /** Returns the root after {@code files}. {@code source} supplies the trees that are not new. */
  public TreeId applyChanges(TreeSource source, TreeId root, Iterator<FileChange> files) {
    TreeSource overlay =
        id -> {
          // The editor reads a tree in order to replace it. A misprediction only costs a cache
          // miss.
          replacedIds.add(id);
          Tree tree = newTrees.get(id);
          return tree != null ? tree : source.readTree(id);
        };
    return TreeEditor.applyChanges(overlay, root, files, this::addTree);
  }

  /**
   * Returns the root after {@code edit}. It applies the difference from the edit's base to {@code
   * root}, which must not conflict with the edit, so the cost does not depend on the edit's size.
   */
  public TreeId applyStagedEdit(TreeSource source, TreeId root, StagedEdit edit) {
    List<FileChange> gap = listChanges(overlayTrees(List.of(this), source), edit.base(), root);
    return applyChanges(source, edit.root(), gap.iterator());
  }

  /** Returns the changes that turn {@code oldRoot} into {@code newRoot}. */
  public static List<FileChange> listChanges(TreeSource source, TreeId oldRoot, TreeId newRoot) {
    List<FileChange> changes = new ArrayList<>();
    TreeDiff.visitDifferences(
        source,
        oldRoot,
        newRoot,
        PathSelection.ALL,
        null,
        difference -> changes.add(new FileChange(difference.path(), difference.newValue(), null)));
    return changes;
  }

  /** Returns {@code source} with the trees of {@code layers}, which may not be stored yet. */
  public static TreeSource overlayTrees(List<DerivedTrees> layers, TreeSource source) {
    return id -> {
      for (DerivedTrees layer : layers) {
        Tree tree = layer.newTrees.get(id);
        if (tree != null) {
          return tree;
        }
      }
      return source.readTree(id);
    };
  }

  /** Returns the ids of the trees that the changes made obsolete. */
  public Set<TreeId> getReplacedIds() {
    return replacedIds;
  }

  /** Starts writing the remaining trees, and caches those that the last root is made of. */
  public void finishEditing() {
    startWrite();
    writes.add(
        storage.writeAhead(_ ->
            newTrees.forEach((id, tree) -> {
              if (!replacedIds.contains(id)) {
                storage.getObjects().cacheTree(id, tree);
              }
            })));
  }

  /** Returns once every tree is in the database. */
  public void awaitWrites() {
    combineWrites().join();
  }

  /** Returns a future that completes once every tree is in the database. */
  public CompletableFuture<Void> combineWrites() {
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }

  private void addTree(StoredObject object, Tree tree) {
    newTrees.put((TreeId) object.id(), tree);
    unwrittenTrees.add(object);
    long treeBytes = tree.estimateHeapBytes();
    heapBytes += treeBytes;
    boolean isOverBudget = isDraft && DRAFTS_BYTES.addAndGet(treeBytes) > MAX_DRAFTS_BYTES;
    if (heapBytes >= (isOverBudget ? MAX_EXCESS_BYTES : MAX_HEAP_BYTES)) {
      startWrite();
      awaitWrites();
      writes.clear();
      dropTrees();
    } else if (unwrittenTrees.size() >= WRITE_TREE_COUNT) {
      startWrite();
    }
  }

  private void startWrite() {
    List<StoredObject> trees = unwrittenTrees;
    unwrittenTrees = new ArrayList<>();
    writes.add(
        storage.writeAhead(
            buffer -> trees.forEach(tree -> storage.getObjects().addObject(buffer, tree))));
  }

  /** Stops a replica whose trees differ from the leader's. */
  public static void checkRoot(Changeset changeset, TreeId derivedRoot) {
    if (!derivedRoot.equals(changeset.root())) {
      throw new IllegalStateException(
          "derived root=%s differs from the leader's root=%s at sequence=%s"
              .formatted(derivedRoot, changeset.root(), changeset.sequence()));
    }
  }
}
