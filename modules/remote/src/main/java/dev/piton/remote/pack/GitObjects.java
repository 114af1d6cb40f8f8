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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Loads the Git objects of one request in batches, through the node's caches. Not thread-safe. */
public final class GitObjects {
  /** An import archives its commits a moment after it has landed them. */
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration ARCHIVE_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MIN_GIT_ENTRY_BYTES = 28;

  private final Repository repository;
  private final GitIndex index;
  private final long maxKeptBytes;
  private final TreeCache treeCache;
  private final Map<GitId, GitTree> syntheticTrees = new HashMap<>();
  private Map<TreeId, Tree> prefetchedTrees = Map.of();
  private Map<TreeId, GitIdList> prefetchedLists = Map.of();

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

  public GitIndex getIndex() {
    return index;
  }

  /** Loads what a hint, or without siblings a view, will need, with one request for id lists. */
  public void prefetchPaths(TreeId root, PathSelection paths, boolean includesSiblings) {
    prefetchedTrees = PathTrees.collectTrees(root, paths, includesSiblings, this::readTrees);
    RequestContext.getCurrent().holdMemory(getPrefetchedBytes());
    prefetchedLists =
        readIdLists(
            prefetchedTrees.entrySet().stream()
                .filter(tree -> !tree.getValue().hasShards())
                .map(Map.Entry::getKey)
                .toList());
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
   * rejects their heap size, which is known before most of that is allocated.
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
    Map<TreeId, Tree> objects = readTrees(sources.values());
    long entryCount =
        objects.values().stream().mapToLong(GitObjects::countEntries).sum()
            + archivedTrees.stream()
                .mapToLong(tree -> tree.content().sizeBytes() / MIN_GIT_ENTRY_BYTES)
                .sum();
    if (!isAccepted.test(entryCount * GitTree.ENTRY_HEAP_BYTES)) {
      return null;
    }
    loadArchivedTrees(archivedTrees, trees);
    Map<TreeId, List<GitTreeEntry>> entries = buildEntries(objects);
    sources.forEach((id, source) ->
        trees.put(
            id, new GitTree(new TreeRef(id, source), requireNonNull(entries.get(source)), null)));
    return trees;
  }

  /** Returns the Git entries of {@code directory}, in Piton's order. */
  public List<GitTreeEntry> loadEntries(TreeId directory) {
    Map<TreeId, Tree> objects = readTrees(List.of(directory));
    RequestContext.getCurrent()
        .holdMemory(
            countEntries(requireNonNull(objects.get(directory))) * GitTree.ENTRY_HEAP_BYTES);
    return requireNonNull(buildEntries(objects).get(directory));
  }

  private Map<TreeId, Tree> readTrees(Collection<TreeId> ids) {
    Map<TreeId, Tree> trees = new LinkedHashMap<>();
    repository
        .readObjects(addPrefetched(ids, prefetchedTrees, trees))
        .forEach(object -> trees.put((TreeId) object.id(), repository.parseTree(object)));
    return trees;
  }

  private Map<TreeId, GitIdList> readIdLists(List<TreeId> ids) {
    Map<TreeId, GitIdList> lists = new HashMap<>();
    List<TreeId> misses = addPrefetched(ids, prefetchedLists, lists);
    for (int start = 0; start < misses.size(); start += GitIndex.MAX_BATCH_COUNT) {
      List<TreeId> batch =
          misses.subList(start, Math.min(misses.size(), start + GitIndex.MAX_BATCH_COUNT));
      List<GitIdList> batchLists = index.readIdLists(batch);
      for (int position = 0; position < batch.size(); position++) {
        lists.put(batch.get(position), batchLists.get(position));
      }
    }
    return lists;
  }

  /** Copies the values of {@code ids} that {@code source} has, and returns the other ids. */
  private static <V> List<TreeId> addPrefetched(
      Collection<TreeId> ids, Map<TreeId, V> source, Map<TreeId, V> target) {
    List<TreeId> misses = new ArrayList<>();
    for (TreeId id : ids) {
      V value = source.get(id);
      if (value == null) {
        misses.add(id);
      } else {
        target.put(id, value);
      }
    }
    return misses;
  }

  private static long countEntries(Tree tree) {
    return tree.hasShards()
        ? tree.members().stream().mapToLong(Tree.Member::entryCount).sum()
        : tree.members().size();
  }

  /** {@code directories} has the first object of each. */
  private Map<TreeId, List<GitTreeEntry>> buildEntries(Map<TreeId, Tree> directories) {
    Map<TreeId, Tree> objects = new HashMap<>();
    List<TreeId> unsharded = new ArrayList<>();
    for (Map<TreeId, Tree> level = directories; !level.isEmpty(); ) {
      objects.putAll(level);
      Set<TreeId> shards = new LinkedHashSet<>();
      level.forEach((id, tree) -> {
        if (tree.hasShards()) {
          tree.members().forEach(shard -> shards.add(((Tree.Shard) shard).value().id()));
        } else {
          unsharded.add(id);
        }
      });
      shards.removeIf(objects::containsKey);
      level = readTrees(shards);
    }
    Map<TreeId, GitIdList> lists = readIdLists(unsharded);
    Map<TreeId, List<GitTreeEntry>> entriesById = new HashMap<>();
    for (TreeId directory : directories.keySet()) {
      List<GitTreeEntry> entries =
          new ArrayList<>(requireNonNull(objects.get(directory)).members().size());
      addEntries(directory, objects, lists, entries);
      entriesById.put(directory, entries);
    }
    return entriesById;
  }

  private static void addEntries(
      TreeId id,
      Map<TreeId, Tree> objects,
      Map<TreeId, GitIdList> lists,
      List<GitTreeEntry> entries) {
    Tree tree = requireNonNull(objects.get(id));
    if (!tree.hasShards()) {
      GitTreeEntry.addEntries(tree, requireNonNull(lists.get(id)), entries);
      return;
    }
    for (Tree.Member shard : tree.members()) {
      addEntries(((Tree.Shard) shard).value().id(), objects, lists, entries);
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
