package dev.piton.query.merge;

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
record FileLocations(Map<RepositoryPath, RepositoryPath> paths, Set<RepositoryPath> unknownPaths) {
  static FileLocations createEmpty() {
    return new FileLocations(new HashMap<>(), new HashSet<>());
  }

  void addAll(FileLocations other) {
    paths.putAll(other.paths);
    unknownPaths.addAll(other.unknownPaths);
    unknownPaths.removeAll(paths.keySet());
  }
}
