package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.Map;

/**
 * A workspace's local changes.
 *
 * @param renameSources the deletion from which each renamed file derives, by its new path
 * @param unresolvedPaths the changes that need review before they are committed
 */
public record WorkspaceStatus(
    ScanResult scan,
    Map<RepositoryPath, LocalChange> renameSources,
    List<RepositoryPath> unresolvedPaths) {}
