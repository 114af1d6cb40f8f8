package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files in which trees of main differ from trees of Git. Given an earlier pair that was
 * equal, it reads only what has changed on either side. Not thread-safe.
 */
final class TreeComparison {
  private static final int MAX_FETCHED_TREE_COUNT = 1000;
  private static final int MAX_REPORTED_PATH_COUNT = 10;

  /** A directory in Git, null if it is absent, and in Piton. */
  record Pair(@Nullable ObjectId gitTree, TreeId tree) {
    static final Pair EMPTY = new Pair(null, Tree.EMPTY_ID);
  }

  /** Some of the paths at which the pair at {@code index} differs. */
  record Mismatch(int index, List<RepositoryPath> paths) {}

  /** The entries of a directory of main that have been read, and its trees that have not. */
  private record Side(Pair pair, Set<TreeId> unreadTrees, Map<String, TreeValue> entries) {
    static Side of(Pair pair) {
      Side side = new Side(pair, new HashSet<>(Set.of(pair.tree())), new HashMap<>());
      side.unreadTrees.remove(Tree.EMPTY_ID);
      return side;
    }

    void expandTrees(Map<TreeId, Tree> trees) {
      List<TreeId> ids = List.copyOf(unreadTrees);
      unreadTrees.clear();
      for (TreeId id : ids) {
        for (Tree.Member member : requireNonNull(trees.get(id)).members()) {
          switch (member) {
            case Tree.Shard shard -> unreadTrees.add(shard.value().id());
            case Tree.Entry entry -> entries.put(entry.name(), entry.value());
          }
        }
      }
    }
  }

  private record Task(int index, RepositoryPath directory, Side oldSide, Side newSide) {}

  private final GitSource git;
  private final Repository repository;
  private final BlobImporter blobs;
  private final UnverifiedPaths ignoredPaths;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private @Nullable Mismatch firstMismatch;

  TreeComparison(
      GitSource git, Repository repository, BlobImporter blobs, UnverifiedPaths ignoredPaths) {
    this.git = git;
    this.repository = repository;
    this.blobs = blobs;
    this.ignoredPaths = ignoredPaths;
  }

  /** Returns the first of {@code roots} that differs, given that the one at index 0 does not. */
  @Nullable Mismatch findMismatch(List<Pair> roots) throws IOException {
    for (int index = 1; index < roots.size(); index++) {
      addTask(index, RepositoryPath.ROOT, roots.get(index - 1), roots.get(index));
    }
    while (!tasks.isEmpty()) {
      List<Task> group = new ArrayList<>();
      while (!tasks.isEmpty() && group.size() < MAX_FETCHED_TREE_COUNT) {
        group.add(tasks.pop());
      }
      readChangedEntries(group);
      for (Task task : group) {
        compareDirectory(task);
      }
    }
    return firstMismatch;
  }

  private void addTask(int index, RepositoryPath directory, Pair oldPair, Pair newPair) {
    if (!oldPair.equals(newPair) && !newPair.equals(Pair.EMPTY)) {
      tasks.push(new Task(index, directory, Side.of(oldPair), Side.of(newPair)));
    }
  }

  /** Reads each side of each task, except for the shards that both have. */
  private void readChangedEntries(List<Task> group) throws IOException {
    List<Side> sides =
        group.stream().flatMap(task -> Stream.of(task.oldSide(), task.newSide())).toList();
    while (true) {
      for (Task task : group) {
        task.oldSide().unreadTrees().removeIf(task.newSide().unreadTrees()::remove);
      }
      List<TreeId> ids =
          sides.stream().flatMap(side -> side.unreadTrees().stream()).distinct().toList();
      if (ids.isEmpty()) {
        return;
      }
      Map<TreeId, Tree> trees = new HashMap<>();
      for (int start = 0; start < ids.size(); start += MAX_FETCHED_TREE_COUNT) {
        List<TreeId> page =
            ids.subList(start, Math.min(ids.size(), start + MAX_FETCHED_TREE_COUNT));
        for (StoredObject object : Retries.sendRequest(() -> repository.readObjects(page))) {
          trees.put((TreeId) object.id(), Tree.decode(object));
        }
      }
      sides.forEach(side -> side.expandTrees(trees));
    }
  }

  private void compareDirectory(Task task) throws IOException {
    GitTree oldGit = GitTree.read(git, task.directory(), task.oldSide().pair().gitTree());
    GitTree newGit = GitTree.read(git, task.directory(), task.newSide().pair().gitTree());
    Map<String, TreeValue> oldValues = task.oldSide().entries();
    Map<String, TreeValue> newValues = task.newSide().entries();
    Set<String> names = newGit.listDifferingNames(oldGit);
    Stream.concat(oldValues.keySet().stream(), newValues.keySet().stream())
        .filter(name -> !Objects.equals(oldValues.get(name), newValues.get(name)))
        .forEach(names::add);
    for (String name : names) {
      TreeValue oldValue = oldValues.get(name);
      TreeValue newValue = newValues.get(name);
      TreeId tree = task.newSide().pair().tree();
      if (oldValue == null && newValue == null && !tree.equals(Tree.EMPTY_ID)) {
        // Only Git's entry has changed, so main's may be in a shard that was skipped.
        oldValue =
            Changesets.createTreeSource(repository)
                .findValue(tree, RepositoryPath.ROOT.resolve(name));
        newValue = oldValue;
      }
      RepositoryPath path = task.directory().resolve(name);
      GitTree.Entry newEntry = newGit.getEntry(name);
      if (!ignoredPaths.containsPath(path)
          && !blobs.isSameFile(
              newValue instanceof TreeValue.Directory ? null : newValue, newEntry.file())) {
        addMismatch(task.index(), path);
      }
      addTask(
          task.index(),
          path,
          createPair(oldGit.getEntry(name), oldValue),
          createPair(newEntry, newValue));
    }
  }

  private static Pair createPair(GitTree.Entry entry, @Nullable TreeValue value) {
    return new Pair(
        entry.tree(),
        value instanceof TreeValue.Directory directory ? directory.id() : Tree.EMPTY_ID);
  }

  private void addMismatch(int index, RepositoryPath path) {
    if (firstMismatch == null || index < firstMismatch.index()) {
      firstMismatch = new Mismatch(index, new ArrayList<>());
    }
    if (index == firstMismatch.index() && firstMismatch.paths().size() < MAX_REPORTED_PATH_COUNT) {
      firstMismatch.paths().add(path);
    }
  }
}
