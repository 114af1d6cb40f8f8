package dev.piton.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one changeset does to the identity of some files. Each file is kept at its path, renamed,
 * removed or added, and no two share a path, so the mapping has an inverse.
 *
 * @param renames new paths by old path
 * @param removals the last value of each file that is deleted or replaced
 * @param additions the first value of each new file
 * @param records the changeset's own records, which describe an addition or a removal further
 */
record PathMapping(
    Map<RepositoryPath, RepositoryPath> renames,
    Map<RepositoryPath, TreeValue> removals,
    Map<RepositoryPath, TreeValue> additions,
    RecordedRenames records) {

  /** {@code records} cover the paths of {@code changes}. */
  static PathMapping of(List<Difference> changes, RecordedRenames records) {
    Map<RepositoryPath, TreeValue> removals = new HashMap<>();
    Map<RepositoryPath, TreeValue> additions = new HashMap<>();
    for (Difference change : changes) {
      RepositoryPath path = change.path();
      TreeValue oldValue = change.oldValue();
      TreeValue newValue = change.newValue();
      boolean isSource = records.renames().containsKey(path);
      boolean isTarget = records.findRenameSource(path) != null;
      boolean isKept =
          oldValue != null
              && newValue != null
              && !isSource
              && !isTarget
              && !records.ambiguousPaths().contains(path);
      if (oldValue != null && !isKept && !isSource) {
        removals.put(path, oldValue);
      }
      if (newValue != null && !isKept && !isTarget) {
        additions.put(path, newValue);
      }
    }
    return new PathMapping(records.renames(), removals, additions, records);
  }

  PathMapping invertMapping() {
    return new PathMapping(RecordedRenames.invertPaths(renames), additions, removals, records);
  }
}
