package dev.piton.workspace.scan;

import dev.piton.api.Repository;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Finds the tracked files that cannot be read at their path, as when a sandbox mounts {@code
 * /dev/null} over a file or an empty file system over a directory. Not thread-safe.
 */
public final class MaskedPaths {
  /**
   * What covers a tracked file.
   *
   * @param path at or above the file
   * @param isSpecial whether it is a device, a pipe or a socket, and not a readable mount
   */
  public record Mask(RepositoryPath path, boolean isSpecial) {}

  private final LocalFiles files;
  private final Map<RepositoryPath, Optional<Mask>> masksByDirectory = new HashMap<>();
  private final List<RepositoryPath> formerMounts = new ArrayList<>();

  private MaskedPaths(LockedWorkspace workspace, LocalFiles files) {
    this.files = files;
    for (RepositoryPath path : PathMarks.WRITTEN_MOUNTS.readPaths(workspace)) {
      masksByDirectory.put(path, Optional.of(new Mask(path, false)));
      if (findMaskAt(path).isEmpty()) {
        formerMounts.add(path);
      }
    }
  }

  /**
   * Returns the mask of each tracked file of {@code changes} at or below a special file or a mount
   * point, unless the user has confirmed that change. Below a written mount that is gone, a new
   * file may be one that the base has deleted, so it is masked too.
   */
  public static NavigableMap<RepositoryPath, Mask> findMasks(
      LockedWorkspace workspace, LocalFiles files, List<LocalChange> changes) {
    MaskedPaths finder = new MaskedPaths(workspace, files);
    NavigableMap<RepositoryPath, Mask> masks = new TreeMap<>();
    for (LocalChange change : changes) {
      RepositoryPath path = change.path();
      if (change.base() != null || finder.formerMounts.stream().anyMatch(path::isBelow)) {
        finder
            .findMaskAt(path)
            .or(() -> finder.findMaskAbove(path))
            .ifPresent(mask -> masks.put(path, mask));
      }
    }
    for (RepositoryPath path : PathMarks.CONFIRMED.readPaths(workspace)) {
      masks.computeIfPresent(path, (_, mask) -> mask.isSpecial() ? mask : null);
    }
    return masks;
  }

  /** Forgets each written mount point that is gone, and has left none of all {@code changes}. */
  public static void forgetFormerMounts(
      LockedWorkspace workspace, LocalFiles files, List<LocalChange> changes) {
    MaskedPaths finder = new MaskedPaths(workspace, files);
    try {
      PathMarks.WRITTEN_MOUNTS.removePaths(
          workspace,
          path ->
              finder.formerMounts.contains(path)
                  && changes.stream().noneMatch(change -> change.path().isWithin(path)));
    } catch (SystemCallException _) {
      // A read-only workspace keeps the mark.
    }
  }

  /**
   * Throws if one of {@code paths}, which a new base changes, is at or below a mask. The hidden
   * files would keep their old state, and look like local changes once the mask is gone. A volume
   * that has the tracked files is only recorded.
   */
  public static void checkUnmasked(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<RepositoryPath> paths) {
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      MaskedPaths finder = new MaskedPaths(workspace, files);
      Set<RepositoryPath> candidates = new TreeSet<>();
      for (RepositoryPath path : paths) {
        finder
            .findMaskAt(path)
            .or(() -> finder.findMaskAbove(path))
            .ifPresent(mask -> candidates.add(mask.path()));
      }
      if (candidates.isEmpty()) {
        return;
      }
      // A volume that has the tracked files as they are hides nothing.
      ScanResult scan =
          WorkspaceScanner.scanChanges(
              workspace, state, repository, List.copyOf(candidates), List.of());
      Map<RepositoryPath, Mask> masks = findMasks(workspace, files, scan.changes());
      if (!masks.isEmpty()) {
        PathMarks.REPORTED.addPaths(workspace, masks.keySet());
        throw new WorkspaceException(
            "the new base has changes at or below the special file or mount point that masks %s; nothing was changed. Remove that, or, if you changed a mounted file, confirm it with piton add --force PATH"
                .formatted(WorkspaceException.describePaths(masks.keySet())));
      }
      PathMarks.WRITTEN_MOUNTS.addPaths(workspace, candidates);
    }
  }

  /**
   * Returns the masks that affect a commit of {@code paths}. A masked {@code .gitignore} hides its
   * rules.
   */
  public static NavigableMap<RepositoryPath, Mask> selectMasks(
      Map<RepositoryPath, Mask> masks, List<RepositoryPath> paths) {
    PathSelection selection = PathSelection.of(paths);
    NavigableMap<RepositoryPath, Mask> selected = new TreeMap<>(masks);
    selected
        .keySet()
        .removeIf(path ->
            !selection.contains(path)
                && !(IgnoreRules.isIgnoreFile(path)
                    && paths.stream().anyMatch(other -> other.isBelow(path.getParent()))));
    return selected;
  }

  private Optional<Mask> findMaskAbove(RepositoryPath path) {
    RepositoryPath directory = path.getParent();
    Optional<Mask> mask = directory.isRoot() ? Optional.empty() : masksByDirectory.get(directory);
    if (mask == null) {
      mask = findMaskAt(directory).or(() -> findMaskAbove(directory));
      masksByDirectory.put(directory, mask);
    }
    return mask;
  }

  private Optional<Mask> findMaskAt(RepositoryPath path) {
    FileStatus status = files.findStatus(path);
    // Before Linux 5.8 only the device shows a mount, and on overlayfs only a directory's does.
    return status != null
            && (status.getFileMode() == null
                || status.isMountRoot()
                || (status.isDirectory()
                    && status.device() != files.getParentStatus(path).device()))
        ? Optional.of(new Mask(path, status.getFileMode() == null))
        : Optional.empty();
  }
}
