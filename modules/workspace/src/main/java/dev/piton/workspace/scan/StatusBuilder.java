package dev.piton.workspace.scan;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Turns a scan into a status: without its masked files, and with its renames and possible moves.
 */
public final class StatusBuilder {
  private StatusBuilder() {}

  /**
   * Returns the status at or below {@code paths}. {@code unresolvedLister} receives that part of
   * {@code wholeScan}, and the missing files that may have moved.
   */
  public static WorkspaceStatus buildStatus(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      ScanResult wholeScan,
      List<RepositoryPath> paths,
      BiFunction<ScanResult, Set<RepositoryPath>, List<RepositoryPath>> unresolvedLister) {
    try (LocalFiles files = new LocalFiles(workspace.getRoot());
        MissingFiles missingFiles = new MissingFiles(workspace, state, repository)) {
      MaskedPaths.forgetFormerMounts(workspace, files, wholeScan.changes());
      Map<RepositoryPath, MaskedPaths.Mask> masks =
          MaskedPaths.findMasks(workspace, files, wholeScan.changes());
      Set<RepositoryPath> missingAttributeFiles = new HashSet<>();
      List<LocalChange> changes = new ArrayList<>();
      for (LocalChange change : wholeScan.changes()) {
        boolean isMasked = masks.containsKey(change.path());
        if ((isMasked || change.mode() == null) && GitConversions.isAttributeFile(change.path())) {
          missingAttributeFiles.add(change.path());
        }
        if (!isMasked) {
          changes.add(change);
        }
      }
      ScanResult scan = wholeScan.withChanges(changes).selectPaths(paths);
      Map<RepositoryPath, LocalChange> renameSources =
          LocalRenames.detectRenames(scan.changes(), files, repository);
      Map<RepositoryPath, RepositoryPath> moves =
          missingFiles.findMoves(wholeScan, scan.changes(), renameSources);
      return new WorkspaceStatus(
              scan,
              renameSources,
              unresolvedLister.apply(scan, moves.keySet()),
              moves,
              masks,
              missingAttributeFiles)
          .inheritModes(workspace.getExecutableBit());
    }
  }
}
