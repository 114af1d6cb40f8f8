package dev.piton.workspace.scan;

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
    List<String> unsupportedPaths) {}
