package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule of {@link MissingFiles} for submodules. On disk one is an empty directory or a nested
 * repository, and a commit takes neither at a new path. Not thread-safe.
 */
final class MissingSubmodules {
  private final Directory root;
  private final RecordedInodes inodes;
  private final List<RepositoryPath> missingPaths;
  private final NavigableMap<RepositoryPath, RepositoryPath> targets = new TreeMap<>();

  private MissingSubmodules(LockedWorkspace workspace, List<RepositoryPath> missingPaths) {
    this.root = workspace.getRoot();
    this.inodes = new RecordedInodes(workspace);
    this.missingPaths = missingPaths;
  }

  /** Returns the directory to which each deleted submodule of {@code selected} may have moved. */
  static NavigableMap<RepositoryPath, RepositoryPath> findMoves(
      LockedWorkspace workspace, ScanResult scan, List<LocalChange> selected) {
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      List<RepositoryPath> missingPaths =
          selected.stream()
              .filter(
                  change -> change.mode() == null && FileVersion.SUBMODULE.equals(change.base()))
              .map(LocalChange::path)
              .filter(path -> !files.hasPath(path))
              .toList();
      if (missingPaths.isEmpty()) {
        return new TreeMap<>();
      }
      MissingSubmodules finder = new MissingSubmodules(workspace, missingPaths);
      MissingFiles.readRecordedMoves(workspace)
          .forEach((from, to) -> {
            if (missingPaths.contains(from) && files.hasPath(to)) {
              finder.targets.put(from, to);
            }
          });
      Stream.of(scan.emptyDirectories(), scan.gitParents(), scan.nestedPaths())
          .flatMap(List::stream)
          .forEach(path -> finder.matchDirectory(path, files.findStatus(path), false));
      Stream.of(scan.skippedPaths(), scan.exposedPaths())
          .flatMap(List::stream)
          .forEach(finder::matchIgnoredTree);
      return finder.targets;
    }
  }

  private void matchIgnoredTree(RepositoryPath entry) {
    Deque<RepositoryPath> remaining = new ArrayDeque<>(List.of(entry));
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      while (!remaining.isEmpty()) {
        WorkspaceException.checkNotInterrupted();
        RepositoryPath path = remaining.removeLast();
        try {
          Directory directory = cursor.findDirectory(path);
          List<String> names = directory == null ? List.of() : directory.listNames();
          if (directory != null
              && (names.isEmpty() || names.stream().anyMatch(Layout::isRepositoryMetadata))) {
            matchDirectory(path, directory.getStatus(), true);
          } else {
            names.stream()
                .map(name -> Layout.resolveIfLegal(path, name))
                .filter(Objects::nonNull)
                .forEach(remaining::add);
          }
        } catch (SystemCallException e) {
          // MissingFiles decides for a directory that cannot be read.
          if (e.getErrno() != Errno.EACCES) {
            throw e;
          }
        }
      }
    }
  }

  /** A build may create a directory of the same name among its outputs. */
  private void matchDirectory(RepositoryPath path, @Nullable FileStatus status, boolean isIgnored) {
    for (RepositoryPath missing : status == null ? List.<RepositoryPath>of() : missingPaths) {
      if (missing.getName().equals(path.getName())
          && (!isIgnored || inodes.predatesBase(requireNonNull(status)))) {
        targets.put(missing, path);
      } else if (inodes.isReused(requireNonNull(status))) {
        targets.putIfAbsent(missing, path);
      }
    }
  }
}
