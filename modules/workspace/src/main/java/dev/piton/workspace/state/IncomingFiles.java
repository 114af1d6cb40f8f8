package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.MemoryCharge;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The phase of a {@link Transaction} that moves the staged files into the workspace. Idempotent.
 */
final class IncomingFiles {
  private IncomingFiles() {}

  /**
   * Throws, having changed nothing, if a directory cannot receive its children of {@code source}.
   */
  static void checkInstallable(Directory source, Directory destination) {
    boolean gainsEntry = false;
    try (var _ = MemoryCharge.openScope()) {
      for (String name : source.listNames()) {
        if (name.equals(Layout.METADATA)) {
          continue;
        }
        try (Directory destinationChild = destination.findDirectory(name);
            Directory sourceChild = destinationChild == null ? null : source.findDirectory(name)) {
          if (destinationChild != null && sourceChild != null) {
            checkInstallable(sourceChild, destinationChild);
            continue;
          }
          if (destinationChild != null) {
            WriteAccess.checkNotMounted(destination, name, destinationChild.getStatus());
          }
          gainsEntry = true;
        }
      }
    }
    if (gainsEntry) {
      WriteAccess.checkWritable(destination);
    }
  }

  static void installFiles(LockedWorkspace workspace, Directory incoming) {
    installChildren(workspace, incoming, workspace.getRoot(), RepositoryPath.ROOT);
    syncMergedPaths(workspace.getRoot(), incoming);
  }

  private static void installChildren(
      LockedWorkspace workspace, Directory source, Directory destination, RepositoryPath path) {
    for (String name : source.listNames()) {
      while (!name.equals(Layout.METADATA)
          && !WriteAccess.callWritable(
              workspace,
              destination,
              path,
              () -> FileMoves.moveChild(source, name, destination, name))) {
        try (var _ = MemoryCharge.openScope();
            Directory sourceChild = source.findDirectory(name);
            Directory destinationChild = destination.findDirectory(name)) {
          if (sourceChild != null && destinationChild != null) {
            if (destinationChild.getStatus().isMountRoot()) {
              PathMarks.WRITTEN_MOUNTS.addPaths(workspace, List.of(path.resolve(name)));
            }
            installChildren(workspace, sourceChild, destinationChild, path.resolve(name));
            break;
          }
        }
        WriteAccess.runWritable(
            workspace,
            destination,
            path,
            () -> {
              if (!WriteAccess.removeEmptyTree(destination, name)) {
                workspace.saveFile(destination, path, name);
              }
            });
      }
    }
  }

  /** Precedes the removal of {@code incoming}, in which the merged files were durable. */
  private static void syncMergedPaths(Directory root, Directory incoming) {
    try (Directory intent = root.canSync() ? incoming.findDirectory(Layout.METADATA) : null;
        DirectoryCursor cursor = new DirectoryCursor(root)) {
      byte[] bytes = intent == null ? null : Directories.findContent(intent, Transaction.MERGED);
      if (bytes == null) {
        return;
      }
      Set<RepositoryPath> syncedPaths = new HashSet<>();
      for (RepositoryPath path :
          Decoder.decodeAll(bytes, decoder -> decoder.readList(Decoder::readPath))) {
        for (RepositoryPath child = path;
            !child.isRoot() && syncedPaths.add(child.getParent());
            child = child.getParent()) {
          Directory parent = cursor.findParent(child);
          if (parent != null) {
            parent.sync();
          }
        }
      }
    }
  }
}
