package dev.piton.query.rename;

import dev.piton.model.RepositoryPath;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Where files of one tree are in another. A file in neither collection was deleted.
 *
 * @param paths paths in the other tree, by path in the first
 * @param unknownPaths files that may have moved, after a tie or a search past its budget
 */
public record FileLocations(
    Map<RepositoryPath, RepositoryPath> paths, Set<RepositoryPath> unknownPaths) {
  public static FileLocations createEmpty() {
    return new FileLocations(new HashMap<>(), new HashSet<>());
  }

  public void addAll(FileLocations other) {
    paths.putAll(other.paths);
    unknownPaths.addAll(other.unknownPaths);
    unknownPaths.removeAll(paths.keySet());
  }
}
