package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ObjectSource;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.MountStamp;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares a mount with its base from the root down, and enters no directory that has its {@link
 * MountStamp}. So it costs as much as the directories that a job has changed. Not thread-safe.
 */
public final class MountedFiles {
  private static final int MAX_BATCH_TREE_COUNT = 1024;

  /**
   * An entry of the base, in a directory that has changed.
   *
   * @param status of what the mount has at the path
   * @param holdsMountPoint whether it is above a mount point, which changes no directory's stamp
   */
  public record Entry(
      RepositoryPath path, TreeValue value, @Nullable FileStatus status, boolean holdsMountPoint) {
    public boolean isUnchanged() {
      return status != null
          && !holdsMountPoint
          && MountStamp.matchesValue(status.changedNanos(), value);
    }
  }

  /** A directory of the base, or one of its shards. */
  private record Part(RepositoryPath path, TreeId tree) {}

  private final Directory root;
  private final Set<String> mountPointAncestors = new HashSet<>();
  private final Supplier<? extends ObjectSource> objects;

  // A command compares several times.
  private final Map<TreeId, Tree> trees = new HashMap<>();
  private final Map<ChangesetId, TreeId> rootTrees = new HashMap<>();

  public MountedFiles(Directory root, Supplier<? extends ObjectSource> objects) {
    this.root = root;
    this.objects = objects;
    for (String path : root.listMountPoints()) {
      for (int end = path.lastIndexOf('/'); end > 0; end = path.lastIndexOf('/', end - 1)) {
        mountPointAncestors.add(path.substring(0, end));
      }
    }
  }

  /**
   * Passes {@code visitor} the children of each changed directory, a level at a time and with one
   * round trip for each, until it returns false.
   */
  public void visitEntries(ChangesetId base, Predicate<Entry> visitor) {
    TreeId rootTree = rootTrees.computeIfAbsent(base, id -> objects.get().readChangeset(id).root());
    List<Part> level = List.of(new Part(RepositoryPath.ROOT, rootTree));
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      while (!level.isEmpty()) {
        List<Part> nextLevel = new ArrayList<>();
        for (int index = 0; index < level.size(); index++) {
          if (index % MAX_BATCH_TREE_COUNT == 0) {
            loadTrees(level.subList(index, Math.min(level.size(), index + MAX_BATCH_TREE_COUNT)));
          }
          if (!visitPart(level.get(index), cursor, visitor, nextLevel)) {
            return;
          }
        }
        level = nextLevel;
      }
    }
  }

  private void loadTrees(List<Part> parts) {
    WorkspaceException.checkNotInterrupted();
    List<TreeId> ids =
        parts.stream().map(Part::tree).filter(id -> !trees.containsKey(id)).distinct().toList();
    if (!ids.isEmpty()) {
      ObjectSource source = objects.get();
      source
          .readObjects(ids)
          .forEach(object -> trees.put((TreeId) object.id(), source.parseTree(object)));
    }
  }

  private boolean visitPart(
      Part part, DirectoryCursor cursor, Predicate<Entry> visitor, List<Part> nextLevel) {
    for (Tree.Member member : requireNonNull(trees.get(part.tree())).members()) {
      switch (member) {
        case Tree.Shard shard -> nextLevel.add(new Part(part.path(), shard.value().id()));
        case Tree.Entry(String name, TreeValue value) -> {
          RepositoryPath path = part.path().resolve(name);
          Directory parent = cursor.findParent(path);
          Entry entry =
              new Entry(
                  path,
                  value,
                  parent == null ? null : parent.findStatus(name),
                  mountPointAncestors.contains(path.toString()));
          if (!visitor.test(entry)) {
            return false;
          }
          if (value instanceof TreeValue.Directory directory && !entry.isUnchanged()) {
            nextLevel.add(new Part(path, directory.id()));
          }
        }
      }
    }
    return true;
  }

  /**
   * Returns the index of the mount as it is now. An unchanged directory is a single entry, which a
   * scan skips like a submodule. A file keeps its fingerprint in {@code earlierEntries}.
   */
  List<IndexEntry> listIndexEntries(ChangesetId base, List<IndexEntry> earlierEntries) {
    List<IndexEntry> entries = new ArrayList<>();
    visitEntries(
        base,
        entry -> {
          if (entry.value() instanceof TreeValue.Directory directory) {
            FileVersion version =
                new FileVersion(
                    FileMode.SUBMODULE, new BlobId(directory.id().digest()), directory.fileCount());
            return !entry.isUnchanged() || entries.add(new IndexEntry(entry.path(), version));
          }
          IndexEntry file = new IndexEntry(entry.path(), FileVersion.of(entry.value()));
          return entries.add(
              entry.isUnchanged()
                  ? file.withStatus(requireNonNull(entry.status()), Long.MAX_VALUE)
                  : file);
        });
    entries.sort(Comparator.comparing(IndexEntry::path));
    EntryCursor earlier = new EntryCursor(earlierEntries);
    for (int index = 0; index < entries.size(); index++) {
      IndexEntry entry = entries.get(index);
      IndexEntry earlierEntry = earlier.advanceTo(entry.path(), _ -> {});
      if (entry.fingerprint() == IndexEntry.NO_FINGERPRINT
          && earlierEntry != null
          && earlierEntry.version().equals(entry.version())) {
        entries.set(index, earlierEntry);
      }
    }
    return entries;
  }

  /** Precedes the report that {@code entry} is deleted, which a whole directory's must not get. */
  public static void checkIsFile(IndexEntry entry) {
    if (isWholeDirectory(entry)) {
      throw new WorkspaceException(
          "a directory was removed while the mount was scanned; run the command again");
    }
  }

  /** Returns whether {@code entry} stands for an unchanged directory of a mount. */
  public static boolean isWholeDirectory(IndexEntry entry) {
    return entry.version().mode() == FileMode.SUBMODULE
        && !entry.version().equals(FileVersion.SUBMODULE);
  }
}
