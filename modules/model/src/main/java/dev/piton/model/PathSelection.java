package dev.piton.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of paths as a trie. Each instance is relative to one directory. Immutable. */
public final class PathSelection {
  /** Selects the directory itself. */
  public static final PathSelection ALL = of(List.of(RepositoryPath.ROOT));

  private final NavigableMap<String, PathSelection> children = new TreeMap<>(Utf8.ORDER);
  private boolean isSelected;

  private PathSelection() {}

  /** Selects exactly {@code paths}; an empty collection selects nothing. */
  public static PathSelection of(Collection<RepositoryPath> paths) {
    PathSelection root = new PathSelection();
    for (RepositoryPath path : paths) {
      PathSelection node = root;
      for (String name : path.getComponents()) {
        node = node.children.computeIfAbsent(name, _ -> new PathSelection());
      }
      node.isSelected = true;
    }
    return root;
  }

  /** Returns whether this directory or file itself is one of the paths. */
  public boolean isSelected() {
    return isSelected;
  }

  public boolean hasChildren() {
    return !children.isEmpty();
  }

  /** Returns the paths at or below the child {@code name}, or null if there is none. */
  public @Nullable PathSelection getChild(String name) {
    return children.get(name);
  }

  /** As {@link #getChild}, except that a selected directory selects everything beneath it. */
  public @Nullable PathSelection getRecursiveChild(String name) {
    return isSelected ? ALL : children.get(name);
  }

  /** Returns whether a path passes through one of the names that {@code member} spans. */
  public boolean hasChildIn(Tree.Member member) {
    String name = children.ceilingKey(member.firstName());
    return name != null && Utf8.compare(name, member.lastName()) <= 0;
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
    List<RepositoryPath> paths = new ArrayList<>();
    collectPaths(RepositoryPath.ROOT, paths);
    return paths;
  }

  private void collectPaths(RepositoryPath path, List<RepositoryPath> paths) {
    if (isSelected) {
      paths.add(path);
    }
    children.forEach((name, child) -> child.collectPaths(path.resolve(name), paths));
  }

  @Override
  public String toString() {
    return toPaths().toString();
  }
}
