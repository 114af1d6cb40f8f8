package dev.piton.pack;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists the objects of one root that another lacks at the same path. From a changeset's parent to
 * itself, those are the objects that it added; in the other direction, those that it replaced. It
 * reads only the trees that differ. Not thread-safe.
 */
public final class ObjectDiff {
  private record Directories(RepositoryPath path, TreeId base, TreeId target) {}

  private record PendingTree(TreeId id, RepositoryPath path, long entryCount, boolean isTarget) {}

  private final Function<ObjectId, StoredObject> reader;
  private final long sequence;
  private final Consumer<PackItem> sink;
  private final Map<TreeId, Tree> parsedTrees = new HashMap<>();
  private final Deque<Directories> pendingDirectories = new ArrayDeque<>();

  private ObjectDiff(
      Function<ObjectId, StoredObject> reader, long sequence, Consumer<PackItem> sink) {
    this.reader = reader;
    this.sequence = sequence;
    this.sink = sink;
  }

  /** An object that occurs at several paths of {@code target} is listed for each. */
  public static void listObjects(
      Function<ObjectId, StoredObject> reader,
      TreeId base,
      TreeId target,
      long sequence,
      Consumer<PackItem> sink) {
    Set<ObjectId> missingIds = listReadableObjects(reader, base, target, sequence, sink);
    if (!missingIds.isEmpty()) {
      throw new IllegalStateException("reader returned null for ids=" + missingIds);
    }
  }

  /**
   * The same, but skips each directory for which {@code reader} returns null, and returns those
   * ids.
   */
  public static Set<ObjectId> listReadableObjects(
      Function<ObjectId, ? extends @Nullable StoredObject> reader,
      TreeId base,
      TreeId target,
      long sequence,
      Consumer<PackItem> sink) {
    Set<ObjectId> missingIds = new HashSet<>();
    ObjectDiff diff =
        new ObjectDiff(
            id -> {
              StoredObject object = reader.apply(id);
              if (object == null) {
                missingIds.add(id);
                throw new MissingObjectException();
              }
              return object;
            },
            sequence,
            sink);
    diff.pendingDirectories.add(new Directories(RepositoryPath.ROOT, base, target));
    while (!diff.pendingDirectories.isEmpty()) {
      try {
        diff.compareDirectories(diff.pendingDirectories.removeLast());
      } catch (MissingObjectException _) {
        // The other directories may reveal more.
      }
    }
    return missingIds;
  }

  private static final class MissingObjectException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingObjectException() {
      super(null, null, false, false);
    }
  }

  /** Widest first, so a shard that both sides have is pending on both before either reads it. */
  private void compareDirectories(Directories directories) {
    RepositoryPath path = directories.path();
    parsedTrees.clear();
    var trees =
        new PriorityQueue<PendingTree>(
            Comparator.comparingLong(PendingTree::entryCount).reversed());
    Set<TreeId> unmatchedIds = new HashSet<>();
    Consumer<PendingTree> addTree =
        tree -> {
          if (!unmatchedIds.remove(tree.id())) {
            unmatchedIds.add(tree.id());
            trees.add(tree);
          }
        };
    addTree.accept(
        new PendingTree(directories.base(), path, countEntries(directories.base()), false));
    addTree.accept(
        new PendingTree(directories.target(), path, countEntries(directories.target()), true));
    Map<String, TreeValue> baseEntries = new HashMap<>();
    Map<String, TreeValue> targetEntries = new HashMap<>();
    for (PendingTree tree = trees.poll(); tree != null; tree = trees.poll()) {
      if (!unmatchedIds.remove(tree.id()) || tree.entryCount() == 0) {
        continue;
      }
      if (tree.isTarget()) {
        sink.accept(new PackItem(tree.id(), tree.path(), 0, sequence));
      }
      for (Tree.Member member : readTree(tree.id()).members()) {
        switch (member) {
          case Tree.Entry entry ->
              (tree.isTarget() ? targetEntries : baseEntries).put(entry.name(), entry.value());
          case Tree.Shard shard ->
              addTree.accept(
                  new PendingTree(
                      shard.value().id(),
                      path.resolve(shard.firstName()),
                      shard.entryCount(),
                      tree.isTarget()));
        }
      }
    }
    targetEntries.forEach((name, value) -> {
      if (!value.equals(baseEntries.get(name))) {
        compareValues(path.resolve(name), baseEntries.get(name), value);
      }
    });
  }

  private Tree readTree(TreeId id) {
    return id.equals(Tree.EMPTY_ID)
        ? Tree.EMPTY
        : parsedTrees.computeIfAbsent(id, _ -> Tree.decode(reader.apply(id)));
  }

  private long countEntries(TreeId id) {
    return readTree(id).members().stream().mapToLong(Tree.Member::entryCount).sum();
  }

  private void compareValues(RepositoryPath path, @Nullable TreeValue base, TreeValue target) {
    switch (target) {
      case TreeValue.Directory directory ->
          pendingDirectories.add(
              new Directories(
                  path,
                  base instanceof TreeValue.Directory other ? other.id() : Tree.EMPTY_ID,
                  directory.id()));
      case TreeValue.File file -> {
        if (!(base instanceof TreeValue.File other && other.blob().equals(file.blob()))) {
          listBlob(path, file.blob());
        }
      }
      case TreeValue.Submodule _ -> {}
    }
  }

  private void listBlob(RepositoryPath path, BlobRef blob) {
    ManifestId manifest = blob.manifest();
    if (manifest == null) {
      sink.accept(new PackItem(blob.id(), path, 0, sequence));
      return;
    }
    sink.accept(new PackItem(manifest, path, 0, sequence));
    List<BlobId> chunks = Manifest.decode(reader.apply(manifest)).chunks();
    for (int index = 0; index < chunks.size(); index++) {
      sink.accept(new PackItem(chunks.get(index), path, index, sequence));
    }
  }
}
