package dev.piton.git;

import dev.piton.model.RepositoryPath;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The paths at which main may differ from an imported commit: those that a land touched, and their
 * other spellings in a mirror.
 */
final class UnverifiedPaths {
  private final Set<RepositoryPath> landedPaths;
  private final Set<RepositoryPath> landedOriginals;

  UnverifiedPaths(Set<RepositoryPath> landedPaths) {
    this.landedPaths = landedPaths;
    this.landedOriginals =
        landedPaths.stream()
            .filter(landed -> !ExportedPath.findOriginal(landed).equals(landed))
            .map(UnverifiedPaths::removeSubstitutions)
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

  private static RepositoryPath removeSubstitutions(RepositoryPath path) {
    RepositoryPath original = ExportedPath.findOriginal(path);
    return original.equals(path) ? path : removeSubstitutions(original);
  }
}
