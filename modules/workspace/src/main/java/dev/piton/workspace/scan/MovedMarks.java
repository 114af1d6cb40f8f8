package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.merge.ConflictMarkers;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Makes the {@code unresolved} mark follow a file that the user moves. */
public final class MovedMarks {
  private MovedMarks() {}

  /**
   * Returns the new files that may be unresolved files after a move. {@code changes} are all of the
   * workspace's.
   *
   * <p>A tracked file is followed by its content. No earlier content of an untracked file is known,
   * so its mark passes to each new file of the same name, and that of a conflict to each new file
   * that is not a rename.
   */
  public static List<RepositoryPath> findTargets(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<LocalChange> changes) {
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      Set<RepositoryPath> missingPaths = new TreeSet<>(state.unresolvedPaths());
      missingPaths.removeIf(files::hasFile);
      if (missingPaths.isEmpty()) {
        return List.of();
      }
      Set<String> missingNames =
          missingPaths.stream().map(RepositoryPath::getName).collect(Collectors.toSet());
      // Releases before 0.3.0 list such a conflict with the forced files.
      boolean isConflictMissing =
          PathMarks.readIncludedPaths(workspace, state).stream().anyMatch(missingPaths::contains);
      Map<RepositoryPath, LocalChange> renameSources =
          LocalRenames.detectRenames(changes, files, repository);
      return changes.stream()
          .filter(change -> change.base() == null)
          .map(LocalChange::path)
          .filter(path ->
              renameSources.containsKey(path)
                  ? missingPaths.contains(requireNonNull(renameSources.get(path)).path())
                  : isConflictMissing || missingNames.contains(path.getName()))
          .toList();
    }
  }

  /** Returns those of {@code changes} that have conflict markers, as a copy of a conflict does. */
  public static List<RepositoryPath> findCopies(LocalFiles files, List<LocalChange> changes) {
    return changes.stream()
        .filter(change ->
            change.mode() != null
                && change.mode() != FileMode.SYMLINK
                && change.sizeBytes() <= ConflictMarkers.MAX_FILE_BYTES
                && ConflictMarkers.countMarkers(files.readContent(change)) > 0)
        .map(LocalChange::path)
        .toList();
  }
}
