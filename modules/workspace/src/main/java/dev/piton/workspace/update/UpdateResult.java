package dev.piton.workspace.update;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.Base;
import java.util.List;

/**
 * The outcome of an update that moved the workspace.
 *
 * @param changedFileCount the files that differ between the old base and the new one
 * @param mergedPaths files in which local edits were combined with the new base
 * @param conflictPaths files that need review
 */
public record UpdateResult(
    Base base,
    int changedFileCount,
    List<RepositoryPath> mergedPaths,
    List<RepositoryPath> conflictPaths) {}
