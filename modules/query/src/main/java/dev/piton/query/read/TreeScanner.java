package dev.piton.query.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.api.query.PageRequest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.Utf8;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Yields what {@link TreeDiff} does, but reads trees a level at a time, and a subtree that only one
 * side has in a single walk. Round trips therefore follow the depth and not the number of trees.
 * Subtree totals keep the read-ahead close to what the caller asked for. Between two revisions,
 * slow fetches make it skip levels with {@link ChangedPathHints}. Not thread-safe.
 */
public final class TreeScanner {
  /** A batch size for callers that consume every difference. */
  public static final int BATCH_COUNT = 2048;

  private static final int MAX_WANT_COUNT = 1024;

  /** Bounds the read-ahead twice: the trees of one fetch, and the frontier that they add. */
  private static final int MAX_READ_AHEAD_BYTES = 3 << 20;

  /** An item, or a difference and its entry in a result, without the path. */
  private static final int ITEM_BYTES = 192;

  private static final int MAX_PAGE_BYTES = 3 << 20;

  /** Hints cost a few round trips, so they wait until fetches have taken this long in total. */
  private static final Duration MIN_FETCH_TIME_PER_HINT = Duration.ofMillis(30);

  /** After this many fetches, a read walks a one-sided subtree of any size, as far as it fits. */
  private static final int MAX_LEVEL_FETCH_COUNT = 6;

  /** What a subtree is expected to yield under a sparse filter, whatever its size. */
  private static final int SPARSE_RESULT_COUNT = 8;

  /** An element of the frontier. */
  sealed interface Item permits TreeSpan, Found {}

  /** At least one difference, unless there is none. */
  public record Page(List<Difference> differences, boolean hasMore) {}

  /**
   * Skips the trees for which {@code test} is false, given their directory. If it {@code isSparse},
   * it probably skips most, so no subtree is read ahead whole.
   */
  public record TreeFilter(BiPredicate<RepositoryPath, TreeId> test, boolean isSparse) {}

  private record Found(Difference difference) implements Item {}

  private final RequestContext context = RequestContext.getCurrent();
  private final Repository repository;
  private final RepositoryPath after;
  private final boolean isRecursive;
  private final Set<RepositoryPath> excludedPaths;
  private final @Nullable TreeFilter filter;

  /** The rest of the result, in path order. */
  private final Deque<Item> frontier = new ArrayDeque<>();

  private final List<TreeId> roots;
  private @Nullable ChangedPathHints hints;
  private long frontierBytes;

  /** The size of the list that the current read returns. */
  private long resultBytes;

  private int fetchCountOfRead;

  private long fetchNanosSinceHint;
  private int fetchCountSinceHint;

  /** Doubles with each hint, which bounds the cost of hints that predict nothing. */
  private int minFetchCountPerHint = 2;

  private TreeScanner(
      Repository repository,
      TreeId oldRoot,
      TreeId newRoot,
      List<RepositoryPath> paths,
      Set<RepositoryPath> excludedPaths,
      @Nullable TreeFilter filter,
      RepositoryPath after,
      boolean isRecursive) {
    this.filter = filter;
    this.excludedPaths = excludedPaths;
    this.repository = repository;
    this.after = after;
    this.isRecursive = isRecursive;
    roots = List.of(oldRoot, newRoot);
    if (!oldRoot.equals(newRoot) && !excludedPaths.contains(RepositoryPath.ROOT)) {
      TreeSpan span =
          TreeSpan.ofDirectories(
              RepositoryPath.ROOT,
              PathSelection.of(paths),
              new TreeValue.Directory(oldRoot, 0, 0),
              new TreeValue.Directory(newRoot, 0, 0));
      PathSelection knownPaths =
          PathSelection.of(Stream.concat(paths.stream(), Stream.of(after)).toList());
      frontierBytes = estimateBytes(span);
      expandItems(
          new ArrayDeque<>(List.of(span)),
          span.getTreeIds()
              .<Want>map(root -> new Want.Walk(root, knownPaths, Want.Depth.PATH))
              .toList());
    }
  }

  /** Scans the differing files at or under {@code paths} that are greater than {@code after}. */
  public static TreeScanner compareRoots(
      Repository repository,
      TreeId oldRoot,
      TreeId newRoot,
      List<RepositoryPath> paths,
      RepositoryPath after) {
    return new TreeScanner(repository, oldRoot, newRoot, paths, Set.of(), null, after, true);
  }

  /** As {@link #compareRoots}; on a cold cache, its round trips do not grow with the depth. */
  public static TreeScanner compareRevisions(
      Repository repository,
      Snapshot from,
      Snapshot to,
      List<RepositoryPath> paths,
      RepositoryPath after) {
    TreeScanner scanner = compareRoots(repository, from.root(), to.root(), paths, after);
    scanner.hints = new ChangedPathHints(repository, from.changeset(), to.changeset());
    return scanner;
  }

  /** Scans files as additions; without {@code isRecursive}, a selected directory's own entries. */
  public static TreeScanner listRoot(
      Repository repository,
      TreeId root,
      List<RepositoryPath> paths,
      RepositoryPath after,
      boolean isRecursive) {
    return new TreeScanner(
        repository, Tree.EMPTY_ID, root, paths, Set.of(), null, after, isRecursive);
  }

  /** Scans every file as an addition, and does not descend into {@code excludedPaths}. */
  public static TreeScanner listFilesExcept(
      Repository repository,
      TreeId root,
      List<RepositoryPath> paths,
      List<RepositoryPath> excludedPaths,
      @Nullable TreeFilter filter,
      RepositoryPath after) {
    return new TreeScanner(
        repository, Tree.EMPTY_ID, root, paths, Set.copyOf(excludedPaths), filter, after, true);
  }

  /** Returns the next differences; fewer than {@code maxCount} only at the end. */
  public List<Difference> readDifferences(int maxCount) {
    return readDifferences(maxCount, Long.MAX_VALUE);
  }

  /** Returns up to {@code limit} differences, or fewer if their paths are long. */
  public Page readPage(int limit) {
    // One difference past the page tells that there is another page.
    List<Difference> differences = readDifferences(limit + 1, MAX_PAGE_BYTES);
    return differences.size() > limit || resultBytes >= MAX_PAGE_BYTES
        ? new Page(differences.subList(0, differences.size() - 1), true)
        : new Page(differences, false);
  }

  private List<Difference> readDifferences(int maxCount, long maxBytes) {
    List<Difference> differences = new ArrayList<>();
    resultBytes = 0;
    fetchCountOfRead = 0;
    while (differences.size() < maxCount && resultBytes < maxBytes && !frontier.isEmpty()) {
      if (frontier.getFirst() instanceof Found found) {
        differences.add(found.difference);
        frontier.removeFirst();
        frontierBytes -= estimateBytes(found);
        resultBytes += estimateBytes(found);
      } else {
        fetchCountOfRead++;
        advanceFrontier(Math.min(maxCount - differences.size(), PageRequest.MAX_LIMIT + 1));
      }
    }
    return differences;
  }

  private static long estimateBytes(Item item) {
    RepositoryPath path =
        switch (item) {
          case TreeSpan span -> span.directory();
          case Found found -> found.difference.path();
        };
    return (long) ITEM_BYTES + path.toString().length();
  }

  /** Reads the next level of the items that probably hold {@code count} differences. */
  private void advanceFrontier(int count) {
    Deque<Item> items = new ArrayDeque<>();
    List<Want> wants = new ArrayList<>();
    long remainingCount = frontierBytes < MAX_READ_AHEAD_BYTES ? count : 1;
    while (remainingCount > 0 && wants.size() < MAX_WANT_COUNT && !frontier.isEmpty()) {
      Item item = frontier.removeFirst();
      items.add(item);
      remainingCount -= item instanceof TreeSpan span ? addWants(span, remainingCount, wants) : 1;
    }
    if (fetchCountSinceHint >= minFetchCountPerHint
        && fetchNanosSinceHint >= MIN_FETCH_TIME_PER_HINT.toNanos()) {
      addHintWants(items, wants);
    }
    expandItems(items, wants);
  }

  private void addHintWants(Deque<Item> items, List<Want> wants) {
    List<RepositoryPath> directories =
        items.stream()
            .flatMap(item ->
                item instanceof TreeSpan span && !span.isOneSided()
                    ? Stream.of(span.directory())
                    : Stream.empty())
            .distinct()
            .sorted()
            .toList();
    if (hints == null || directories.isEmpty()) {
      return;
    }
    fetchNanosSinceHint = 0;
    fetchCountSinceHint = 0;
    minFetchCountPerHint *= 2;
    try {
      PathSelection paths = PathSelection.of(hints.findPaths(directories, after));
      roots.forEach(root -> wants.add(new Want.Walk(root, paths, Want.Depth.PATH)));
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
      // A cache may hold the trees although the history index is unreachable.
      hints = null;
    }
  }

  /** Returns the number of differences to expect from {@code span}. */
  private long addWants(TreeSpan span, long remainingCount, List<Want> wants) {
    if (filter != null && filter.isSparse()) {
      span.getTreeIds().forEach(id -> wants.add(new Want.Single(id)));
      return SPARSE_RESULT_COUNT;
    }
    boolean isWhole = span.selection().isSelected() && !containsStart(span);
    long expectedCount = isWhole ? span.estimateDifferences(isRecursive) : 1;
    boolean isWalked =
        isWhole
            && span.isOneSided()
            && (expectedCount <= remainingCount + 4 * Tree.MAX_ENTRY_COUNT
                || fetchCountOfRead > MAX_LEVEL_FETCH_COUNT);
    Want.Depth depth = isRecursive ? Want.Depth.TREES : Want.Depth.CHILDREN;
    span.getTreeIds()
        .forEach(id ->
            wants.add(
                isWalked ? new Want.Walk(id, PathSelection.ALL, depth) : new Want.Single(id)));
    return expectedCount;
  }

  private boolean containsStart(TreeSpan span) {
    String firstName = getFirstName(span.directory());
    return !firstName.isEmpty()
        && Stream.concat(span.oldMembers().stream(), span.newMembers().stream())
            .anyMatch(member -> Utf8.compare(member.firstName(), firstName) <= 0);
  }

  private String getFirstName(RepositoryPath directory) {
    return after.isBelow(directory) ? after.getComponentBelow(directory) : "";
  }

  /** Expands {@code items} as far as one fetch allows, and returns them to the frontier. */
  private void expandItems(Deque<Item> items, List<Want> wants) {
    Interruptions.yieldOrCancel("a tree scan");
    Map<ObjectId, StoredObject> objects = new HashMap<>();
    long startNanos = System.nanoTime();
    // The first item's own trees come first and are never cut, so the scan advances.
    long firstTreeCount = ((TreeSpan) items.getFirst()).getTreeIds().count();
    BoundedFetch fetch =
        BoundedFetch.fetchPrefix(repository, wants, firstTreeCount, MAX_READ_AHEAD_BYTES);
    fetch.getObjects().forEach(object -> objects.put(object.id(), object));
    fetchNanosSinceHint += System.nanoTime() - startNanos;
    fetchCountSinceHint++;
    List<Item> expanded = new ArrayList<>();
    while (!items.isEmpty()) {
      Item item = items.removeFirst();
      boolean isNeeded = expanded.isEmpty() || frontierBytes < MAX_READ_AHEAD_BYTES;
      List<Item> children =
          isNeeded && item instanceof TreeSpan span ? expandSpan(span, objects) : null;
      if (children == null) {
        expanded.add(item);
      } else {
        frontierBytes -= estimateBytes(item);
        for (Item child : children.reversed()) {
          items.addFirst(child);
          frontierBytes += estimateBytes(child);
        }
        context.holdMemory(fetch.getSizeBytes() + frontierBytes + resultBytes);
      }
    }
    expanded.reversed().forEach(frontier::addFirst);
  }

  private @Nullable List<Item> expandSpan(TreeSpan span, Map<ObjectId, StoredObject> objects) {
    String firstName = getFirstName(span.directory());
    List<TreeSpan> parts =
        span.splitSpan(
            id -> {
              StoredObject object = objects.get(id);
              return object == null ? null : repository.parseTree(object);
            },
            member ->
                (span.selection().isSelected() || span.selection().hasChildIn(member))
                    && Utf8.compare(member.lastName(), firstName) >= 0
                    && passesFilter(span.directory(), member));
    if (parts == null) {
      return null;
    }
    List<Item> items = new ArrayList<>(parts.size());
    for (TreeSpan part : parts) {
      if (part.hasShard()) {
        items.add(part);
      } else {
        compareEntries(part, items);
      }
    }
    return items;
  }

  private boolean passesFilter(RepositoryPath directory, Tree.Member member) {
    return filter == null
        || !(member.value() instanceof TreeValue.Directory tree)
        || filter
            .test()
            .test(
                member instanceof Tree.Entry entry ? directory.resolve(entry.name()) : directory,
                tree.id());
  }

  private void compareEntries(TreeSpan part, List<Item> items) {
    TreeValue oldValue = part.oldMembers().isEmpty() ? null : part.oldMembers().getFirst().value();
    TreeValue newValue = part.newMembers().isEmpty() ? null : part.newMembers().getFirst().value();
    String name = (oldValue != null ? part.oldMembers() : part.newMembers()).getFirst().firstName();
    RepositoryPath path = part.directory().resolve(name);
    if (excludedPaths.contains(path)) {
      return;
    }
    PathSelection selection = requireNonNull(part.selection().getRecursiveChild(name));
    boolean isDescended = isRecursive || !part.selection().isSelected();
    TreeValue oldFile = isDescended && oldValue instanceof TreeValue.Directory ? null : oldValue;
    TreeValue newFile = isDescended && newValue instanceof TreeValue.Directory ? null : newValue;
    if (selection.isSelected()
        && (oldFile != null || newFile != null)
        && path.compareTo(after) > 0) {
      items.add(new Found(new Difference(path, oldFile, newFile)));
    }
    if (isDescended
        && (oldValue instanceof TreeValue.Directory || newValue instanceof TreeValue.Directory)) {
      items.add(TreeSpan.ofDirectories(path, selection, oldValue, newValue));
    }
  }
}
