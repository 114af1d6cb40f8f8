package dev.piton.workspace.scan;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.ExposedEntry;
import java.util.List;

/**
 * The differences between the disk and the base, in path order.
 *
 * @param outsidePaths files and directories that lie outside the checked-out paths
 * @param nestedPaths repositories and workspaces within this one, whose new files are left out
 * @param unsupportedPaths files whose name or type a tree cannot hold
 * @param exposedPaths new files that were ignored until a command changed the rules, and are left
 *     out
 * @param exposedEntries every scanned entry with that mark, including directories and added files
 * @param skippedPaths the outermost untracked entries that are ignored or in a nested repository
 * @param gitParents the scanned directories that have a child {@code .git}
 * @param emptyDirectories the untracked ones that are not ignored
 */
public record ScanResult(
    List<LocalChange> changes,
    List<RepositoryPath> outsidePaths,
    List<RepositoryPath> nestedPaths,
    List<String> unsupportedPaths,
    List<RepositoryPath> exposedPaths,
    List<ExposedEntry> exposedEntries,
    List<RepositoryPath> skippedPaths,
    List<RepositoryPath> gitParents,
    List<RepositoryPath> emptyDirectories) {
  public List<RepositoryPath> listNewFiles() {
    return changes.stream().filter(change -> change.base() == null).map(LocalChange::path).toList();
  }

  public ScanResult withChanges(List<LocalChange> newChanges) {
    return new ScanResult(
        newChanges,
        outsidePaths,
        nestedPaths,
        unsupportedPaths,
        exposedPaths,
        exposedEntries,
        skippedPaths,
        gitParents,
        emptyDirectories);
  }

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
            .toList(),
        exposedPaths.stream().filter(selection::contains).toList(),
        exposedEntries.stream().filter(entry -> selection.contains(entry.path())).toList(),
        skippedPaths.stream().filter(selection::contains).toList(),
        gitParents.stream().filter(selection::contains).toList(),
        emptyDirectories.stream().filter(selection::contains).toList());
  }
}
