package dev.piton.workspace.update;

import dev.piton.api.Lookups;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.checkout.Differences;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.OwnChange;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files that differ between a target and a base that the server has lost, as after a restore.
 * Only the index still describes that base, so nothing can be merged.
 *
 * @param replaceablePaths those that the user has neither edited nor committed, and whose content
 *     the server has
 * @param keptPaths the others, of which the workspace may have the only copy
 * @param untrackedPaths those of {@code keptPaths} that are on disk, and that the target lacks
 */
public record LostBase(
    List<RepositoryPath> replaceablePaths,
    List<RepositoryPath> keptPaths,
    List<RepositoryPath> untrackedPaths) {
  /** Returns whether {@code failure} is due to the loss of {@code base}. */
  public static boolean isCause(PitonException failure, Repository repository, ChangesetId base) {
    return failure.getCode() == ErrorCode.NOT_FOUND
        && !Lookups.isFound(() -> repository.readChangeset(base));
  }

  public static String describeLoss(ChangesetId base) {
    return "the server lacks the workspace's base " + base + ", as after a restore from a backup";
  }

  public static LostBase compareFiles(
      LockedWorkspace workspace, WorkspaceState state, Repository repository, ChangesetId target) {
    List<TreeDiff.Difference> targetFiles =
        Differences.listDifferences(
            repository,
            Changeset.GENESIS_ID,
            target,
            state.paths(),
            Updater.MAX_CHANGED_FILE_COUNT + 1);
    Limits.checkLimit(
        "checked-out files count", targetFiles.size(), Updater.MAX_CHANGED_FILE_COUNT);
    Map<RepositoryPath, @Nullable FileVersion> versions = new TreeMap<>();
    targetFiles.forEach(file -> versions.put(file.path(), FileVersion.ofNullable(file.newValue())));
    LostBase result = new LostBase(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    OwnChange ownChange = OwnChange.findChange(workspace);
    Set<RepositoryPath> committedPaths =
        ownChange == null || Lookups.isFound(() -> repository.readChangeset(ownChange.changeset()))
            ? Set.of()
            : Set.copyOf(ownChange.paths());
    try (IndexReader index = workspace.openIndex(state, () -> repository);
        LocalFiles files = new LocalFiles(workspace.getRoot())) {
      for (IndexEntry entry; (entry = index.readEntry()) != null; ) {
        FileVersion version = entry.version();
        FileVersion targetVersion = versions.remove(entry.path());
        if (!version.equals(targetVersion)) {
          boolean isReplaceable =
              !committedPaths.contains(entry.path())
                  && files.matchesEntry(entry, workspace.getExecutableBit())
                  && Lookups.isFound(() -> repository.findBlob(version.blob()));
          (isReplaceable ? result.replaceablePaths : result.keptPaths).add(entry.path());
          if (!isReplaceable && targetVersion == null && files.hasFile(entry.path())) {
            result.untrackedPaths.add(entry.path());
          }
        }
      }
      for (RepositoryPath path : versions.keySet()) {
        boolean isKept = committedPaths.contains(path) || files.hasPath(path);
        (isKept ? result.keptPaths : result.replaceablePaths).add(path);
      }
    }
    return result;
  }
}
