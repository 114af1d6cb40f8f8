package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.ExecutableBit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A workspace's local changes.
 *
 * @param renameSources the deletion from which each renamed file derives, by its new path
 * @param unresolvedPaths the changes that need review before they are committed
 * @param uncertainMoves the file that a commit leaves out and a deleted one may be, by deleted
 *     path. For a file in a repository's metadata, which has no legal path, it is that repository's
 *     root
 * @param masks what covers each masked file of the workspace, none of which is among the changes
 * @param missingAttributeFiles the tracked {@code .gitattributes} files that are deleted or masked
 */
public record WorkspaceStatus(
    ScanResult scan,
    Map<RepositoryPath, LocalChange> renameSources,
    List<RepositoryPath> unresolvedPaths,
    Map<RepositoryPath, RepositoryPath> uncertainMoves,
    Map<RepositoryPath, MaskedPaths.Mask> masks,
    Set<RepositoryPath> missingAttributeFiles) {
  /** A status that is only listed or merged, and not committed. */
  public WorkspaceStatus(
      ScanResult scan,
      Map<RepositoryPath, LocalChange> renameSources,
      List<RepositoryPath> unresolvedPaths) {
    this(scan, renameSources, unresolvedPaths, Map.of(), Map.of(), Set.of());
  }

  /** Returns a value of {@code uncertainMoves} as users see it. */
  public static String formatMoveTarget(RepositoryPath target) {
    return target.isRoot() ? ".git" : target.toString();
  }

  /** Gives each renamed file its source's executable bit, if the file system stores none. */
  public WorkspaceStatus inheritModes(ExecutableBit executableBit) {
    List<LocalChange> changes = new ArrayList<>(scan.changes());
    changes.replaceAll(change -> {
      LocalChange source = renameSources.get(change.path());
      return source == null || source.base() == null || change.mode() == null
          ? change
          : new LocalChange(
              change.path(),
              change.base(),
              executableBit.resolveMode(change.mode(), source.base().mode()),
              change.sizeBytes(),
              change.changedNanos());
    });
    return new WorkspaceStatus(
        scan.withChanges(changes),
        renameSources,
        unresolvedPaths,
        uncertainMoves,
        masks,
        missingAttributeFiles);
  }

  /** Returns the deleted files that were not renamed. */
  public List<RepositoryPath> listDeletedFiles() {
    Set<RepositoryPath> sources =
        renameSources.values().stream().map(LocalChange::path).collect(Collectors.toSet());
    return scan.changes().stream()
        .filter(change -> change.mode() == null && !sources.contains(change.path()))
        .map(LocalChange::path)
        .toList();
  }

  /** Returns the new files that no deleted file was renamed to. */
  public List<RepositoryPath> listNewFiles() {
    return scan.changes().stream()
        .filter(change -> change.base() == null && !renameSources.containsKey(change.path()))
        .map(LocalChange::path)
        .toList();
  }
}
