package dev.piton.workspace.mount;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.MountedFiles;
import dev.piton.workspace.state.WorkspaceState;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what only a mount holds, and an unmount would lose. Ignored files count. */
final class LocalData {
  private final DirectoryCursor cursor;

  /** The names that the base has in each changed directory. */
  private final Map<RepositoryPath, Set<String>> trackedNames = new TreeMap<>();

  private @Nullable String description;

  private LocalData(DirectoryCursor cursor) {
    this.cursor = cursor;
    trackedNames.put(RepositoryPath.ROOT, new HashSet<>(Set.of(Layout.METADATA)));
  }

  /** Describes the first such thing, or returns null. */
  static @Nullable String findLocalData(LockedWorkspace workspace, Repository repository) {
    WorkspaceState state = workspace.recoverState();
    if (state == null) {
      return "no state in .piton";
    } else if (state.pendingLand() != null) {
      return "a land that is not settled";
    } else if (workspace.hasSavedFiles()) {
      return "files in .piton/saved";
    }
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      LocalData data = new LocalData(cursor);
      new MountedFiles(workspace.getRoot(), () -> repository)
          .visitEntries(state.base().changeset(), data::checkEntry);
      return data.description != null ? data.description : data.findUntrackedFile();
    }
  }

  private boolean checkEntry(MountedFiles.Entry entry) {
    RepositoryPath path = entry.path();
    MemoryCharge.addBytes(MemoryCharge.estimateNameBytes(path.toString()));
    requireNonNull(trackedNames.get(path.getParent())).add(path.getName());
    FileStatus status = entry.status();
    if (entry.isUnchanged()) {
      return true;
    }
    if (status != null && status.isDirectory() && !(entry.value() instanceof TreeValue.File)) {
      trackedNames.put(path, new HashSet<>());
    } else if (status == null
        || !(entry.value() instanceof TreeValue.File file)
        || !matchesFile(path, FileVersion.of(file), status)) {
      description = "a local edit at " + PitonException.quoteValue(path.toString());
    }
    return description == null;
  }

  private boolean matchesFile(RepositoryPath path, FileVersion version, FileStatus status) {
    Directory parent = cursor.findParent(path);
    return parent != null
        && status.sizeBytes() == version.sizeBytes()
        && (status.getFileMode() == version.mode()
            ? FileVersion.compute(parent, path.getName(), status).equals(version)
            : version.isSubstitutedBy(parent, path.getName(), status));
  }

  private @Nullable String findUntrackedFile() {
    for (Map.Entry<RepositoryPath, Set<String>> entry : trackedNames.entrySet()) {
      RepositoryPath path = entry.getKey();
      // Any child leads the cursor to the directory.
      Directory directory = cursor.findParent(path.resolve("_"));
      String name = directory == null ? null : findFile(directory, entry.getValue());
      if (name != null) {
        return "the untracked file "
            + PitonException.quoteValue(path.isRoot() ? name : path + "/" + name);
      }
    }
    return null;
  }

  /** Returns the path of a file below {@code directory}. An empty directory is no data. */
  private static @Nullable String findFile(Directory directory, Set<String> skippedNames) {
    try (var _ = MemoryCharge.openScope()) {
      for (String name : directory.listNames()) {
        if (skippedNames.contains(name)) {
          continue;
        }
        try (Directory child = directory.findDirectory(name)) {
          if (child == null) {
            return name;
          }
          String path = findFile(child, Set.of());
          if (path != null) {
            return name + "/" + path;
          }
        }
      }
    }
    return null;
  }
}
