package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The phase of a {@link Transaction} that moves the staged files into the workspace. Idempotent.
 */
final class IncomingFiles {
  private static final int BATCH_DIRECTORY_COUNT = 64;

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
    if (!tryMoveAll(incoming, workspace.getRoot())) {
      installChildren(workspace, incoming, workspace.getRoot(), RepositoryPath.ROOT);
    }
    syncMergedPaths(workspace.getRoot(), incoming);
  }

  /**
   * Moves what needs only a rename, with two round trips for many directories. Returns false if
   * anything else remains.
   */
  private static boolean tryMoveAll(Directory incoming, Directory root) {
    Deque<RepositoryPath> directories = new ArrayDeque<>(List.of(RepositoryPath.ROOT));
    while (!directories.isEmpty()) {
      Map<RepositoryPath, Map<String, FileStatus>> listings = new TreeMap<>();
      Map<RepositoryPath, FileStatus> remaining = new TreeMap<>();
      try (var _ = MemoryCharge.openScope();
          FilePipeline source = incoming.openPipeline();
          FilePipeline destination = root.openPipeline()) {
        for (int count = 0; count < BATCH_DIRECTORY_COUNT && !directories.isEmpty(); count++) {
          RepositoryPath path = directories.removeFirst();
          listings.put(path, new HashMap<>());
          source.listDirectory(path, children -> listings.put(path, children));
        }
        source.flush();
        for (var listing : listings.entrySet()) {
          RepositoryPath directory = listing.getKey();
          if (listing.getValue().isEmpty()) {
            return false; // A submodule, whose path is taken.
          }
          listing.getValue().remove(Layout.METADATA);
          listing
              .getValue()
              .forEach((name, status) -> remaining.put(directory.resolve(name), status));
        }
        for (RepositoryPath path : List.copyOf(remaining.keySet())) {
          destination.tryMove(incoming, path, path, () -> remaining.remove(path));
        }
        destination.flush();
      } catch (PitonException _) {
        return false; // A host lacks the memory for a batch, or a name is not a tree's.
      }
      if (!remaining.values().stream().allMatch(FileStatus::isDirectory)) {
        return false;
      }
      List.copyOf(remaining.keySet()).reversed().forEach(directories::addFirst);
    }
    return true;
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
