package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Deadline;
import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Loads the Git objects of one request in batches, through the node's caches. Not thread-safe. */
public final class GitObjects {
  /** An import archives its commits a moment after it has landed them. */
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration ARCHIVE_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MIN_GIT_ENTRY_BYTES = 28;
  private static final int MIN_PARALLEL_TREE_COUNT = 1000;

  private final Repository repository;
  private final GitIndex index;
  private final long maxKeptBytes;
  private final TreeCache treeCache;
  private final Map<GitId, GitTree> syntheticTrees = new HashMap<>();
  private Map<TreeId, Tree> prefetchedTrees = Map.of();
  private Map<TreeId, GitIdList> prefetchedLists = Map.of();
  private long loadedTreeCount;

  /** A pack keeps {@code maxKeptBytes} of the trees that it selects, and loads the others again. */
  public GitObjects(Repository repository, TreeCache treeCache, long maxKeptBytes) {
    this.treeCache = treeCache;
    this.maxKeptBytes = maxKeptBytes;
    this.repository = repository;
    this.index = repository.getGitIndex();
  }

  public Repository getRepository() {
    return repository;
  }

  TreeCache getTreeCache() {
    return treeCache;
  }

  long getMaxKeptBytes() {
    return maxKeptBytes;
  }

  /** Returns the memory for the batches in progress of a large fetch. */
  long getBatchBytes() {
    return Math.clamp(maxKeptBytes / 2, 4 << 20, 16 << 20);
  }

  public GitIndex getIndex() {
    return index;
  }

  /** Loads what a hint, or without siblings a view, will need, with one request for id lists. */
  public void prefetchPaths(TreeId root, PathSelection paths, boolean includesSiblings) {
    prefetchedTrees =
        PathTrees.collectTrees(root, paths, includesSiblings, ids -> readTrees(ids, false));
    RequestContext.getCurrent().holdMemory(getPrefetchedBytes());
    prefetchedLists =
        readIdLists(
            prefetchedTrees.entrySet().stream()
                .filter(tree -> !tree.getValue().hasShards())
                .map(Map.Entry::getKey)
                .toList(),
            false);
  }

  long getPrefetchedBytes() {
    return prefetchedTrees.values().stream().mapToLong(tree -> tree.members().size()).sum()
        * GitTree.ENTRY_HEAP_BYTES
        / 2;
  }

  /** Adds a tree that exists only in this request, and returns its id. */
  public GitId addSyntheticTree(List<GitTreeEntry> entries) {
    GitId id = GitId.compute(GitType.TREE, GitTreeEntry.formatTree(new ArrayList<>(entries)));
    syntheticTrees.put(id, new GitTree(new TreeRef(id, null), entries, null));
    return id;
  }

  /** Returns objects that others refer to. NOT_FOUND if the archive lacks one. */
  public List<GitObject> readReferencedObjects(List<GitId> ids) {
    Deadline deadline = Deadline.after(ARCHIVE_TIMEOUT);
    while (true) {
      List<GitObject> objects = index.findAllObjects(ids, GitIndex.Absence.NO_OBJECT);
      GitObject missing =
          objects.stream().filter(GitObject.Missing.class::isInstance).findFirst().orElse(null);
      if (missing == null) {
        return objects;
      }
      if (deadline.isExpired()) {
        throw PitonException.notFound(
            ("object %s belongs to imported history whose original Git objects Piton lacks; an"
                    + " operator adds them with `piton import` from a complete clone. A smaller"
                    + " --depth may avoid that history")
                .formatted(missing.id()));
      }
      Deadline.after(ARCHIVE_POLL_INTERVAL).sleepUntilExpired();
    }
  }

  /**
   * Returns each of {@code refs} by its id, in a few round trips; or null if {@code isAccepted}
   * rejects their heap size, which it gets as it grows, before most of that is allocated.
   */
  public @Nullable Map<GitId, GitTree> tryLoadTrees(
      Collection<TreeRef> refs, LongPredicate isAccepted) {
    Map<GitId, GitTree> trees = new HashMap<>();
    Map<GitId, TreeId> sources = new HashMap<>();
    Set<GitId> unresolvedIds = new LinkedHashSet<>();
    for (TreeRef ref : refs) {
      GitTree synthetic = syntheticTrees.get(ref.id());
      if (synthetic != null) {
        trees.put(ref.id(), synthetic);
      } else if (ref.source() != null) {
        sources.put(ref.id(), ref.source());
      } else {
        unresolvedIds.add(ref.id());
      }
    }
    unresolvedIds.removeAll(sources.keySet());
    List<GitObject.Stored> archivedTrees = new ArrayList<>();
    for (GitObject object : readReferencedObjects(List.copyOf(unresolvedIds))) {
      switch (object) {
        case GitObject.Directory directory -> sources.put(object.id(), directory.tree());
        case GitObject.Stored stored when stored.type() == GitType.TREE ->
            archivedTrees.add(stored);
        default -> throw new CorruptDataException("Git object " + object.id() + " is not a tree");
      }
    }
    long archivedBytes =
        archivedTrees.stream().mapToLong(tree -> tree.content().sizeBytes()).sum()
            / MIN_GIT_ENTRY_BYTES
            * GitTree.ENTRY_HEAP_BYTES;
    Map<TreeId, List<GitTreeEntry>> entries =
        tryBuildEntries(sources.values(), heapBytes -> isAccepted.test(archivedBytes + heapBytes));
    if (entries == null) {
      return null;
    }
    loadArchivedTrees(archivedTrees, trees);
    sources.forEach((id, source) ->
        trees.put(
            id, new GitTree(new TreeRef(id, source), requireNonNull(entries.get(source)), null)));
    return trees;
  }

  /** Returns the Git entries of {@code directory}, in Piton's order. */
  public List<GitTreeEntry> loadEntries(TreeId directory) {
    Map<TreeId, List<GitTreeEntry>> entries =
        tryBuildEntries(
            List.of(directory),
            heapBytes -> {
              RequestContext.getCurrent().holdMemory(heapBytes);
              return true;
            });
    return requireNonNull(requireNonNull(entries).get(directory));
  }

  private Map<TreeId, Tree> readTrees(Collection<TreeId> ids, boolean isParallel) {
    return readValues(
        ids,
        prefetchedTrees,
        isParallel,
        slice -> repository.readObjects(slice).stream().map(repository::parseTree).toList());
  }

  private Map<TreeId, GitIdList> readIdLists(List<TreeId> ids, boolean isParallel) {
    return readValues(
        ids,
        prefetchedLists,
        isParallel,
        slice ->
            slice.stream()
                .gather(Gatherers.windowFixed(GitIndex.MAX_BATCH_COUNT))
                .flatMap(batch -> index.readIdLists(batch).stream())
                .toList());
  }

  private static <V> Map<TreeId, V> readValues(
      Collection<TreeId> ids,
      Map<TreeId, V> prefetched,
      boolean isParallel,
      Function<List<TreeId>, List<V>> reader) {
    Map<TreeId, V> values = new LinkedHashMap<>();
    List<TreeId> misses = new ArrayList<>();
    for (TreeId id : ids) {
      V value = prefetched.get(id);
      if (value == null) {
        misses.add(id);
      } else {
        values.put(id, value);
      }
    }
    List<V> loaded = isParallel ? ParallelReads.readSlices(misses, reader) : reader.apply(misses);
    for (int position = 0; position < misses.size(); position++) {
      values.put(misses.get(position), loaded.get(position));
    }
    return values;
  }

  /** Versions of a wide directory share most shards, whose entries are built and charged once. */
  private @Nullable Map<TreeId, List<GitTreeEntry>> tryBuildEntries(
      Collection<TreeId> directories, LongPredicate isAccepted) {
    // A small fetch keeps to one request for each step.
    boolean isParallel = loadedTreeCount >= MIN_PARALLEL_TREE_COUNT;
    Map<TreeId, Tree> objects = new HashMap<>();
    List<TreeId> unsharded = new ArrayList<>();
    Map<TreeId, Tree> level = readTrees(directories, isParallel);
    long heapBytes = level.values().stream().mapToLong(GitObjects::estimateDirectoryBytes).sum();
    do {
      objects.putAll(level);
      Set<TreeId> shards = new LinkedHashSet<>();
      for (Map.Entry<TreeId, Tree> object : level.entrySet()) {
        if (!object.getValue().hasShards()) {
          unsharded.add(object.getKey());
          continue;
        }
        for (Tree.Member member : object.getValue().members()) {
          TreeId id = ((Tree.Shard) member).value().id();
          if (!objects.containsKey(id) && shards.add(id)) {
            heapBytes +=
                Math.min(member.entryCount(), Tree.MAX_ENTRY_COUNT) * GitTree.ENTRY_HEAP_BYTES;
          }
        }
      }
      if (!isAccepted.test(heapBytes)) {
        return null;
      }
      level = readTrees(shards, isParallel);
    } while (!level.isEmpty());
    loadedTreeCount += objects.size();
    Map<TreeId, List<GitTreeEntry>> entriesById = new HashMap<>();
    readIdLists(unsharded, isParallel)
        .forEach((id, list) -> {
          List<GitTreeEntry> entries = new ArrayList<>(list.getIdCount());
          GitTreeEntry.addEntries(requireNonNull(objects.get(id)), list, entries);
          entriesById.put(id, entries);
        });
    for (TreeId directory : directories) {
      if (!entriesById.containsKey(directory)) {
        List<GitTreeEntry> entries = new ArrayList<>();
        addShardEntries(requireNonNull(objects.get(directory)), objects, entriesById, entries);
        entriesById.put(directory, entries);
      }
    }
    return entriesById;
  }

  /** Returns the heap of a directory without that of its shards. */
  private static long estimateDirectoryBytes(Tree tree) {
    long shardedCount =
        tree.hasShards() ? tree.members().stream().mapToLong(Tree.Member::entryCount).sum() : 0;
    return (long) tree.members().size() * GitTree.ENTRY_HEAP_BYTES
        + shardedCount * GitTree.SHARED_ENTRY_HEAP_BYTES;
  }

  private static void addShardEntries(
      Tree tree,
      Map<TreeId, Tree> objects,
      Map<TreeId, List<GitTreeEntry>> entriesById,
      List<GitTreeEntry> entries) {
    for (Tree.Member member : tree.members()) {
      TreeId shard = ((Tree.Shard) member).value().id();
      List<GitTreeEntry> built = entriesById.get(shard);
      if (built != null) {
        entries.addAll(built);
      } else {
        addShardEntries(requireNonNull(objects.get(shard)), objects, entriesById, entries);
      }
    }
  }

  private void loadArchivedTrees(List<GitObject.Stored> archived, Map<GitId, GitTree> trees) {
    List<GitObject.Stored> smallTrees = new ArrayList<>();
    for (GitObject.Stored tree : archived) {
      if (tree.content().manifest() == null) {
        smallTrees.add(tree);
      } else {
        trees.put(tree.id(), parseTree(tree.id(), Blobs.readBytes(repository, tree.content())));
      }
    }
    var contents =
        repository.readObjects(smallTrees.stream().map(tree -> tree.content().id()).toList());
    for (int position = 0; position < smallTrees.size(); position++) {
      GitId id = smallTrees.get(position).id();
      trees.put(id, parseTree(id, repository.decodeContent(contents.get(position))));
    }
  }

  private static GitTree parseTree(GitId id, byte[] content) {
    return new GitTree(new TreeRef(id, null), GitTreeEntry.parseTree(content), content);
  }
}
