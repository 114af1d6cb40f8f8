package dev.piton.workspace.scan;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * The differences between the disk and the base, in path order.
 *
 * @param outsidePaths files and directories that lie outside the checked-out paths
 * @param nestedPaths repositories and workspaces within this one, whose new files are left out
 * @param unsupportedPaths files whose name or type a tree cannot hold
 */
public record ScanResult(
    List<LocalChange> changes,
    List<RepositoryPath> outsidePaths,
    List<RepositoryPath> nestedPaths,
    List<String> unsupportedPaths) {
  /** Returns the part of this result at or below {@code paths}. */
  public ScanResult selectPaths(List<RepositoryPath> paths) {
    PathSelection selection = PathSelection.of(paths);
    return new ScanResult(
        changes.stream().filter(change -> selection.contains(change.path())).toList(),
        outsidePaths.stream().filter(selection::contains).toList(),
        nestedPaths.stream()
            .filter(nested ->
                selection.contains(nested) || paths.stream().anyMatch(path -> path.isBelow(nested)))
            .toList(),
        unsupportedPaths.stream()
            .filter(name ->
                paths.stream().anyMatch(path -> path.isRoot() || name.startsWith(path + "/")))
            .toList());
  }
}
