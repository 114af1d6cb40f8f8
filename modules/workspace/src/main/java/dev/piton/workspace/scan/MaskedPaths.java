package dev.piton.workspace.scan;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FileStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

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

  private MaskedPaths(LocalFiles files) {
    this.files = files;
  }

  /**
   * Returns the mask of each tracked file of {@code changes} at or below a special file or a mount
   * point.
   */
  public static NavigableMap<RepositoryPath, Mask> findMasks(
      LocalFiles files, List<LocalChange> changes) {
    MaskedPaths finder = new MaskedPaths(files);
    NavigableMap<RepositoryPath, Mask> masks = new TreeMap<>();
    for (LocalChange change : changes) {
      RepositoryPath path = change.path();
      if (change.base() != null) {
        finder
            .findMaskAt(path)
            .or(() -> finder.findMaskAbove(path))
            .ifPresent(mask -> masks.put(path, mask));
      }
    }
    return masks;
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
                || (status.isDirectory() && status.device() != files.getParentDevice(path)))
        ? Optional.of(new Mask(path, status.getFileMode() == null))
        : Optional.empty();
  }
}
