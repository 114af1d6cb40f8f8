package dev.piton.cache.fetch;

import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.api.Want.Depth;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One pass ahead of a walk: gathers what is local into a buffer, and lists what is missing until
 * that would fill it. A missing tree becomes a want for the rest of its walk, so the number of
 * passes does not depend on depth: at most one for the paths, one for the subtrees and one for the
 * blobs. Not thread-safe.
 */
final class MissScanner {
  /** The heap that a file adds to a buffer in its directory's tree, and as an object. */
  private static final int FILE_OVERHEAD_BYTES = 600;

  private final ObjectCache objects;
  private final FetchBuffer fetchBuffer;
  private final PathSelection coldPaths;
  private final long unknownSizeBytes;
  private final Map<ObjectId, ObjectLoader.Miss> misses = new LinkedHashMap<>();
  private long missingBytes;

  /**
   * @param coldPaths paths of which little is expected to be local, so that their content is
   *     requested with their trees
   * @param unknownSizeBytes the estimate for an object of unknown size
   */
  MissScanner(
      ObjectCache objects,
      FetchBuffer fetchBuffer,
      PathSelection coldPaths,
      long unknownSizeBytes) {
    this.objects = objects;
    this.fetchBuffer = fetchBuffer;
    this.coldPaths = coldPaths;
    this.unknownSizeBytes = unknownSizeBytes;
  }

  /** Scans at least one of {@code steps}, depth first. */
  List<ObjectLoader.Miss> scanSteps(Iterator<WalkStep> steps) {
    Deque<Iterator<WalkStep>> stack = new ArrayDeque<>(List.of(steps));
    for (boolean isFirst = true; !stack.isEmpty() && (isFirst || getFreeBytes() > 0); ) {
      Iterator<WalkStep> siblings = stack.getFirst();
      if (!siblings.hasNext()) {
        stack.removeFirst();
      } else if (siblings.next() instanceof WalkStep.Read step) {
        isFirst = false;
        List<WalkStep> children = scanStep(step);
        if (!children.isEmpty()) {
          stack.addFirst(children.iterator());
        }
      }
    }
    return List.copyOf(misses.values());
  }

  /** Returns the steps that follow from {@code step}, or none if its object is missing. */
  private List<WalkStep> scanStep(WalkStep.Read step) {
    CachedObject cached = fetchBuffer.findObject(step.id());
    if (cached == null && !misses.containsKey(step.id())) {
      cached = objects.findObject(step.id());
      if (!fetchBuffer.addIfPresent(cached)) {
        misses.put(step.id(), new ObjectLoader.Miss(step.id(), planWants(step)));
      }
    }
    return cached == null ? List.of() : cached.expandStep(step);
  }

  private List<Want> planWants(WalkStep.Read step) {
    return switch (step) {
      case WalkStep.Leaf leaf ->
          planSingle(
              leaf.id(),
              leaf.sizeBytes() < 0 ? unknownSizeBytes : FILE_OVERHEAD_BYTES + leaf.sizeBytes());
      case WalkStep.Chunks chunks -> planSingle(chunks.id(), Manifest.CHUNK_BYTES);
      case WalkStep.Header header ->
          planPaths(header.id(), RepositoryPath.ROOT, header.paths(), header.depth());
      case WalkStep.Directory directory ->
          directory.paths().isSelected()
                  && directory.fileCount() != Long.MAX_VALUE
                  && directory.depth().isRecursive()
              ? planSubtree(directory)
              : planPaths(directory.id(), directory.path(), directory.paths(), directory.depth());
    };
  }

  private List<Want> planSingle(ObjectId id, long sizeBytes) {
    missingBytes += sizeBytes;
    return List.of(new Want.Single(id));
  }

  /**
   * The size of what is selected is not known yet, so a path that is not cold stops at its own
   * tree.
   */
  private List<Want> planPaths(
      ObjectId root, RepositoryPath directory, PathSelection paths, Depth depth) {
    missingBytes += unknownSizeBytes;
    if (!depth.isRecursive()) {
      return List.of(new Want.Walk(root, paths, depth));
    }
    List<RepositoryPath> cold = new ArrayList<>();
    List<RepositoryPath> warm = new ArrayList<>();
    paths
        .toPaths()
        .forEach(path -> (coldPaths.contains(directory.resolve(path)) ? cold : warm).add(path));
    List<Want> wants = new ArrayList<>();
    if (!warm.isEmpty() || cold.isEmpty()) {
      wants.add(new Want.Walk(root, PathSelection.of(warm), Depth.CHILDREN));
    }
    if (!cold.isEmpty()) {
      wants.add(new Want.Walk(root, PathSelection.of(cold), depth));
    }
    return wants;
  }

  /** Asks for as much of a subtree as fits in the buffer. */
  private List<Want> planSubtree(WalkStep.Directory directory) {
    long treeBytes = FILE_OVERHEAD_BYTES * directory.fileCount();
    long contentBytes = directory.depth() == Depth.CONTENT ? directory.sizeBytes() : 0;
    Depth depth =
        treeBytes > getFreeBytes()
            ? Depth.CHILDREN
            : treeBytes + contentBytes <= getFreeBytes() && coldPaths.contains(directory.path())
                ? directory.depth()
                : Depth.TREES;
    missingBytes += treeBytes + contentBytes;
    return List.of(new Want.Walk(directory.id(), PathSelection.ALL, depth));
  }

  private long getFreeBytes() {
    return fetchBuffer.getFreeBytes() - missingBytes;
  }
}
