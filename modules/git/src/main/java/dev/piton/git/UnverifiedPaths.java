package dev.piton.git;

import dev.piton.model.RepositoryPath;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The paths at which main may differ from an imported commit: those that a land touched, and their
 * other spellings in a mirror.
 */
final class UnverifiedPaths {
  private final Set<RepositoryPath> landedPaths;
  private final Set<RepositoryPath> landedOriginals;
  private final Map<String, byte[]> longNames;

  UnverifiedPaths(Set<RepositoryPath> landedPaths, Map<String, byte[]> longNames) {
    this.longNames = longNames;
    this.landedPaths = landedPaths;
    this.landedOriginals =
        landedPaths.stream()
            .filter(landed -> !ExportedPath.findOriginal(landed, longNames).equals(landed))
            .map(this::removeSubstitutions)
            .collect(Collectors.toSet());
  }

  boolean containsPath(RepositoryPath path) {
    if (landedPaths.contains(path)) {
      return true;
    }
    // An export also writes again what is under another spelling of a landed path.
    RepositoryPath original = removeSubstitutions(path);
    for (RepositoryPath parent = original; !parent.isRoot(); parent = parent.getParent()) {
      if (landedOriginals.contains(parent)
          || (!original.equals(path) && landedPaths.contains(parent))) {
        return true;
      }
    }
    return false;
  }

  private RepositoryPath removeSubstitutions(RepositoryPath path) {
    RepositoryPath original = ExportedPath.findOriginal(path, longNames);
    return original.equals(path) ? path : removeSubstitutions(original);
  }
}
