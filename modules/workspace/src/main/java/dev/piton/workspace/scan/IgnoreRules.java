package dev.piton.workspace.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileNames;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code .gitignore} files. They are read only when an untracked file needs them. A sparse
 * workspace lacks those of the directories above its paths, so they come from the repository. Not
 * thread-safe.
 */
public final class IgnoreRules implements AutoCloseable {
  private static final String FILE_NAME = ".gitignore";
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final long RULE_SIZE_FACTOR = 100;

  private record Level(RepositoryPath path, IgnoreFile rules, boolean isIgnored) {}

  private final DirectoryCursor cursor;
  private final WorkspaceState state;
  private final PathSelection selection;
  private final Supplier<Repository> repository;
  private final Deque<Level> levels = new ArrayDeque<>();
  private @Nullable Map<RepositoryPath, byte[]> inheritedFiles;

  public IgnoreRules(Directory root, WorkspaceState state, Supplier<Repository> repository) {
    this.cursor = new DirectoryCursor(root);
    this.state = state;
    this.selection = PathSelection.of(state.paths());
    this.repository = repository;
  }

  public boolean isIgnored(RepositoryPath parent, String name, boolean isDirectory) {
    while (!levels.isEmpty() && !parent.isWithin(levels.getLast().path())) {
      levels.removeLast();
    }
    if (levels.isEmpty()) {
      levels.add(new Level(RepositoryPath.ROOT, readRules(RepositoryPath.ROOT), false));
    }
    while (!levels.getLast().path().equals(parent)) {
      RepositoryPath ancestor = levels.getLast().path();
      String component = parent.getComponentBelow(ancestor);
      RepositoryPath path = ancestor.resolve(component);
      levels.add(new Level(path, readRules(path), matchChild(component, true)));
    }
    return matchChild(name, isDirectory);
  }

  private boolean matchChild(String name, boolean isDirectory) {
    if (levels.getLast().isIgnored()) {
      return true;
    }
    String relativePath = toBytes(name);
    for (Level level : levels.reversed()) {
      Boolean isIgnored = level.rules().findVerdict(relativePath, isDirectory);
      if (isIgnored != null) {
        return isIgnored;
      }
      relativePath = toBytes(level.path().getName()) + "/" + relativePath;
    }
    return false;
  }

  private static String toBytes(String name) {
    return new String(FileNames.encodeName(name), ISO_8859_1);
  }

  private IgnoreFile readRules(RepositoryPath directoryPath) {
    RepositoryPath path = directoryPath.resolve(FILE_NAME);
    Directory directory = cursor.findParent(path);
    FileStatus status = directory == null ? null : directory.findStatus(FILE_NAME);
    byte[] content = null;
    if (directory != null && status != null && !status.isDirectory()) {
      Limits.checkLimit(path + " size_bytes", status.sizeBytes(), MAX_FILE_BYTES);
      content = Directories.findContent(directory, FILE_NAME);
    } else if (!selection.contains(path)) {
      content = getInheritedFiles().get(path);
    }
    // A rule of two bytes becomes several objects.
    MemoryCharge.addBytes(content == null ? 0 : RULE_SIZE_FACTOR * content.length);
    return new IgnoreFile(content == null ? new byte[0] : content);
  }

  private Map<RepositoryPath, byte[]> getInheritedFiles() {
    if (inheritedFiles == null) {
      Set<RepositoryPath> paths = new HashSet<>();
      for (RepositoryPath selected : state.paths()) {
        for (RepositoryPath path = selected; !path.isRoot(); path = path.getParent()) {
          if (paths.add(path.getParent().resolve(FILE_NAME))) {
            MemoryCharge.addFile(path);
          }
        }
      }
      Map<RepositoryPath, byte[]> files = new HashMap<>();
      Map<RepositoryPath, BlobRef> blobs = new HashMap<>();
      Walker.visitWalk(
          repository.get(),
          new Want.Walk(state.base().changeset(), PathSelection.of(paths), Want.Depth.PATH),
          new Walker.Visitor() {
            @Override
            public void visitEntry(RepositoryPath path, TreeValue value) {
              if (value instanceof TreeValue.File file && file.mode() != FileMode.SYMLINK) {
                Limits.checkLimit(path + " size_bytes", file.sizeBytes(), MAX_FILE_BYTES);
                MemoryCharge.addBytes(file.sizeBytes());
                blobs.put(path, file.blob());
              }
            }
          });
      blobs.forEach((path, blob) -> files.put(path, Blobs.readBytes(repository.get(), blob)));
      inheritedFiles = files;
    }
    return inheritedFiles;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
