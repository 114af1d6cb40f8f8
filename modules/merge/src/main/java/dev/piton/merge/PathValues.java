package dev.piton.merge;

import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.HeapSizes;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values of some paths and of their ancestors in one tree, read in batches. Not thread-safe.
 */
public final class PathValues {
  private static final int BATCH_PATH_COUNT = 4096;

  /** A loaded value and its entries, without their paths. */
  private static final int ENTRY_BYTES = 128;

  private final Repository repository;
  private final TreeId root;
  private final Set<RepositoryPath> loadedPaths = new HashSet<>(Set.of(RepositoryPath.ROOT));
  private final Map<RepositoryPath, TreeValue> values = new HashMap<>();
  private long heapBytes;

  public PathValues(Repository repository, TreeId root) {
    this.repository = repository;
    this.root = root;
    values.put(RepositoryPath.ROOT, new TreeValue.Directory(root, 0, 0));
  }

  TreeId getRoot() {
    return root;
  }

  public void loadPaths(Collection<RepositoryPath> paths) {
    MergeMemory memory = MergeMemory.getCurrent();
    List<RepositoryPath> newPaths = new ArrayList<>();
    for (RepositoryPath path : paths) {
      for (RepositoryPath ancestor = path;
          loadedPaths.add(ancestor);
          ancestor = ancestor.getParent()) {
        newPaths.add(ancestor);
        heapBytes += ENTRY_BYTES + 2 * HeapSizes.estimatePathBytes(ancestor);
      }
      memory.holdTreeBytes(heapBytes);
    }
    for (int start = 0; start < newPaths.size(); start += BATCH_PATH_COUNT) {
      List<RepositoryPath> batch =
          newPaths.subList(start, Math.min(newPaths.size(), start + BATCH_PATH_COUNT));
      Walker.visitWalk(
          repository,
          new Want.Walk(root, PathSelection.of(batch), Want.Depth.PATH),
          new Walker.Visitor() {
            @Override
            public void visitEntry(RepositoryPath path, TreeValue value) {
              values.put(path, value);
            }
          });
    }
  }

  /** Returns null if the path is absent or a directory. */
  public @Nullable TreeValue getFile(RepositoryPath path) {
    TreeValue value = getValue(path);
    return value instanceof TreeValue.Directory ? null : value;
  }

  public TreeValue.@Nullable Directory getDirectory(RepositoryPath path) {
    return getValue(path) instanceof TreeValue.Directory directory ? directory : null;
  }

  private @Nullable TreeValue getValue(RepositoryPath path) {
    if (!loadedPaths.contains(path)) {
      loadPaths(List.of(path));
    }
    return values.get(path);
  }
}
