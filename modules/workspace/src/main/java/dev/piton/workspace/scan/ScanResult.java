package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.stream.Stream;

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
  /** Returns every path of this result. */
  public List<String> listPaths() {
    return Stream.of(
            changes.stream().map(LocalChange::path),
            outsidePaths.stream(),
            nestedPaths.stream(),
            unsupportedPaths.stream())
        .flatMap(paths -> paths.map(Object::toString))
        .toList();
  }
}
