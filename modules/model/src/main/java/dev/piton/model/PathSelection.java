package dev.piton.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of paths, relative to one directory. Immutable.
 *
 * <p>A directory's paths are contiguous in path order, so a child is a range of its parent's sorted
 * array, and memory does not depend on the paths' depth.
 */
public final class PathSelection {
  /** Selects the directory itself. */
  public static final PathSelection ALL = of(List.of(RepositoryPath.ROOT));

  private final RepositoryPath[] paths;
  private final int startIndex;
  private final int endIndex;

  /** The length of the directory's path with its separator, which every path in range shares. */
  private final int prefixLength;

  private final boolean isSelected;

  private PathSelection(RepositoryPath[] paths, int startIndex, int endIndex, int prefixLength) {
    this.paths = paths;
    this.isSelected =
        startIndex < endIndex && paths[startIndex].toString().length() <= prefixLength;
    this.startIndex = isSelected ? startIndex + 1 : startIndex;
    this.endIndex = endIndex;
    this.prefixLength = prefixLength;
  }

  /** A range of the paths below the directory of {@code whole}. */
  private PathSelection(PathSelection whole, int startIndex, int endIndex) {
    this.paths = whole.paths;
    this.isSelected = whole.isSelected;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.prefixLength = whole.prefixLength;
  }

  /** Selects exactly {@code paths}; an empty collection selects nothing. */
  public static PathSelection of(Collection<RepositoryPath> paths) {
    RepositoryPath[] sorted = paths.toArray(new RepositoryPath[0]);
    Arrays.sort(sorted);
    int distinctCount = 0;
    for (RepositoryPath path : sorted) {
      if (distinctCount == 0 || !path.equals(sorted[distinctCount - 1])) {
        sorted[distinctCount++] = path;
      }
    }
    return new PathSelection(sorted, 0, distinctCount, 0);
  }

  /** Returns whether this directory or file itself is one of the paths. */
  public boolean isSelected() {
    return isSelected;
  }

  public boolean hasChildren() {
    return startIndex < endIndex;
  }

  /** Returns the paths at or below the child {@code name}, or null if there is none. */
  public @Nullable PathSelection getChild(String name) {
    int firstIndex = findBound(name, startIndex, true);
    if (firstIndex == endIndex || compareChildName(firstIndex, name) != 0) {
      return null;
    }
    return new PathSelection(
        paths,
        firstIndex,
        findBound(name, firstIndex + 1, false),
        prefixLength + name.length() + 1);
  }

  /** As {@link #getChild}, except that a selected directory selects everything beneath it. */
  public @Nullable PathSelection getRecursiveChild(String name) {
    return isSelected ? ALL : getChild(name);
  }

  /** Returns this selection without the paths that pass through names outside {@code shard}. */
  public PathSelection restrictTo(Tree.Shard shard) {
    if (!hasChildren()) {
      return this;
    }
    int firstIndex = findBound(shard.firstName(), startIndex, true);
    return new PathSelection(this, firstIndex, findBound(shard.lastName(), firstIndex, false));
  }

  /** Returns this selection with only its first {@code count} paths below the directory. */
  public PathSelection limitPaths(int count) {
    return count >= countPaths() ? this : new PathSelection(this, startIndex, startIndex + count);
  }

  /** Returns the number of paths below the directory. */
  public int countPaths() {
    return endIndex - startIndex;
  }

  /** Returns the length of the path {@code index} of those, relative to the directory. */
  public int getPathLength(int index) {
    return paths[startIndex + index].toString().length() - prefixLength;
  }

  /** Returns whether a path passes through one of the names that {@code member} spans. */
  public boolean hasChildIn(Tree.Member member) {
    int index = findBound(member.firstName(), startIndex, true);
    return index < endIndex && compareChildName(index, member.lastName()) <= 0;
  }

  /**
   * Returns the first index from {@code fromIndex} whose member satisfies {@link #hasChildIn}, or
   * the size of {@code members}, which are sorted. It reads few of the members that it skips.
   */
  public int findMemberIndex(List<Tree.Member> members, int fromIndex) {
    int low = fromIndex;
    while (low < members.size() && !hasChildIn(members.get(low))) {
      int pathIndex = findBound(members.get(low).lastName(), startIndex, false);
      int high = members.size();
      low = pathIndex == endIndex ? high : low + 1;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compareChildName(pathIndex, members.get(middle).lastName()) > 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
    }
    return low;
  }

  /** Returns whether {@code path} is a selected path or lies under one. */
  public boolean contains(RepositoryPath path) {
    PathSelection node = this;
    for (String name : path.getComponents()) {
      node = node.getRecursiveChild(name);
      if (node == null) {
        return false;
      }
    }
    return node.isSelected;
  }

  /** Returns the paths in order. */
  public List<RepositoryPath> toPaths() {
    List<RepositoryPath> relativePaths = new ArrayList<>(endIndex - startIndex + 1);
    if (isSelected) {
      relativePaths.add(RepositoryPath.ROOT);
    }
    for (int index = startIndex; index < endIndex; index++) {
      relativePaths.add(paths[index].removePrefix(prefixLength));
    }
    return relativePaths;
  }

  /**
   * Returns the first index from {@code fromIndex} whose child name is greater than {@code name},
   * or also equal if {@code isInclusive}.
   */
  private int findBound(String name, int fromIndex, boolean isInclusive) {
    int low = fromIndex;
    int high = endIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareChildName(middle, name);
      if (order > 0 || (isInclusive && order == 0)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int compareChildName(int index, String name) {
    String path = paths[index].toString();
    int separatorIndex = path.indexOf('/', prefixLength);
    return Utf8.compareRange(
        path, prefixLength, separatorIndex < 0 ? path.length() : separatorIndex, name);
  }

  @Override
  public String toString() {
    return toPaths().toString();
  }
}
