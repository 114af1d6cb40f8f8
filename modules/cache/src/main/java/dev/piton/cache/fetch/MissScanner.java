package dev.piton.cache.fetch;

import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.api.Want.Depth;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.WalkRecorder;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * One pass ahead of a walk, which lists what is missing in walk order and reads no content. A
 * missing tree becomes a want for the rest of its walk, so the number of passes does not depend on
 * depth: one for the paths, one for the subtrees and one for the blobs. Not thread-safe.
 */
final class MissScanner {
  /** The heap that a file takes in its directory's tree, and as an object. */
  private static final int FILE_OVERHEAD_BYTES = 600;

  private static final int UNKNOWN_SIZE_BYTES = 4 << 10;

  /** These bound the size of a request, and the time until it is sent. */
  private static final int MAX_MISS_COUNT = 8192;

  private static final int MAX_STEP_COUNT = 65_536;

  /** Of the paths in a request, each with {@link #PATH_OVERHEAD_LENGTH}. */
  private static final int MAX_PATHS_LENGTH = 1 << 20;

  private static final int PATH_OVERHEAD_LENGTH = 48;

  /** A directory that lacks this many files, and most of its bytes, is requested whole. */
  private static final int MIN_WHOLE_FILE_COUNT = 256;

  private final ObjectCache objects;
  private final FetchBuffer fetchBuffer;
  private final PathSelection coldPaths;
  private final boolean retainsObjects;
  private final long readAheadBytes;
  private final List<Miss> misses = new ArrayList<>();
  private final Set<ObjectId> missingIds = new HashSet<>();
  private int stepCount;
  private int pathsLength;
  private long heldBytes;

  /** The totals of the misses that are requested with all their content. */
  private long missingFileCount;

  private long missingBytes;

  /** Whether a miss needs another pass, so that what follows it cannot be delivered on arrival. */
  private boolean hasPartialMiss;

  private long undeliverableBytes;

  /**
   * @param coldPaths paths of which little is expected to be local, so that their content is
   *     requested with their trees
   * @param retainsObjects whether to keep the local objects past their next eviction
   */
  MissScanner(
      ObjectCache objects,
      FetchBuffer fetchBuffer,
      PathSelection coldPaths,
      boolean retainsObjects) {
    this.objects = objects;
    this.fetchBuffer = fetchBuffer;
    this.coldPaths = coldPaths;
    this.retainsObjects = retainsObjects;
    readAheadBytes = WindowedResponse.getReadAheadBytes(objects);
  }

  /** Scans at least one of {@code steps}, depth first. The first is a miss, or joins the buffer. */
  List<Miss> scanSteps(Iterator<WalkStep> steps) {
    while (steps.hasNext()
        && misses.size() < MAX_MISS_COUNT
        && stepCount < MAX_STEP_COUNT
        && pathsLength < MAX_PATHS_LENGTH) {
      if (steps.next() instanceof WalkStep.Read step) {
        scanStep(step, stepCount++ == 0 && !retainsObjects);
      }
    }
    return misses;
  }

  /** Returns only the miss of {@code step}, which is not local. */
  List<Miss> planStep(WalkStep.Read step) {
    addMiss(step);
    return misses;
  }

  /** Returns the capacity that the retained objects take. */
  long getHeldBytes() {
    return heldBytes;
  }

  private void scanStep(WalkStep.Read step, boolean isPinned) {
    if (missingIds.contains(step.id())) {
      return;
    }
    if (!isPinned
        && step instanceof WalkStep.Directory directory
        && WalkRecorder.mayBeExtent(directory)
        && (retainsObjects
            ? countHeld(objects.retainExtent(directory.id()))
            : objects.expectExtentRead(directory.id()))) {
      return;
    }
    CachedObject cached = fetchBuffer.findObject(step.id());
    boolean isLocal =
        retainsObjects ? countHeld(objects.retainObject(step.id())) : objects.expectRead(step.id());
    if (step instanceof WalkStep.Leaf && !isPinned && (isLocal || cached != null)) {
      return;
    }
    cached = cached != null || !isLocal ? cached : objects.findObject(step.id());
    if (cached == null) {
      addMiss(step);
      return;
    }
    if (isPinned) {
      fetchBuffer.addIfPresent(cached);
    }
    if (retainsObjects && step.id() instanceof ManifestId id) {
      objects.retainManifestId(Manifest.decode(cached.object()).blob(), id);
    }
    scanChildren(step, cached);
  }

  private boolean countHeld(int sizeBytes) {
    heldBytes += sizeBytes;
    return sizeBytes > 0;
  }

  private void scanChildren(WalkStep.Read step, CachedObject cached) {
    int firstIndex = misses.size();
    long startFileCount = missingFileCount;
    long startBytes = missingBytes;
    scanSteps(cached.expandStep(step).iterator());
    if (step instanceof WalkStep.Directory directory
        && isWholeSubtree(directory)
        && misses.size() > firstIndex + 1
        && missingFileCount - startFileCount >= MIN_WHOLE_FILE_COUNT
        && 4 * (missingBytes - startBytes) >= 3 * estimateBytes(directory)) {
      // The upstream then sends extents, and this cache can store them.
      ObjectId firstId = misses.get(firstIndex).id();
      misses.subList(firstIndex, misses.size()).clear();
      misses.add(createWalkMiss(firstId, directory, directory.depth()));
    }
  }

  private static boolean isWholeSubtree(WalkStep.Directory directory) {
    return directory.paths().isSelected()
        && directory.fileCount() != Long.MAX_VALUE
        && directory.depth().isRecursive();
  }

  /** Returns the uncompressed size of {@code step} and of all that follows from it. */
  static long estimateBytes(WalkStep.Read step) {
    return switch (step) {
      case WalkStep.Leaf leaf ->
          leaf.sizeBytes() < 0 ? UNKNOWN_SIZE_BYTES : FILE_OVERHEAD_BYTES + leaf.sizeBytes();
      case WalkStep.Chunks _ -> Manifest.CHUNK_BYTES;
      case WalkStep.Directory directory when isWholeSubtree(directory) ->
          estimateBytes(directory, directory.depth());
      default -> UNKNOWN_SIZE_BYTES;
    };
  }

  private static long estimateBytes(WalkStep.Directory directory, Depth depth) {
    return depth.isRecursive()
        ? FILE_OVERHEAD_BYTES * directory.fileCount()
            + (depth == Depth.CONTENT ? directory.sizeBytes() : 0)
        : UNKNOWN_SIZE_BYTES;
  }

  private void addMiss(WalkStep.Read step) {
    switch (step) {
      case WalkStep.Leaf _ -> addWholeMiss(createSingleMiss(step), 1);
      case WalkStep.Chunks _ ->
          addPartialMiss(
              new Miss(step.id(), List.of(new Want.Single(step.id())), UNKNOWN_SIZE_BYTES));
      case WalkStep.Header header ->
          addPathsMiss(header.id(), RepositoryPath.ROOT, header.paths(), header.depth());
      case WalkStep.Directory directory when isWholeSubtree(directory) -> addSubtreeMiss(directory);
      case WalkStep.Directory directory ->
          addPathsMiss(directory.id(), directory.path(), directory.paths(), directory.depth());
    }
  }

  private static Miss createSingleMiss(WalkStep.Read step) {
    return new Miss(step.id(), List.of(new Want.Single(step.id())), estimateBytes(step));
  }

  private static Miss createWalkMiss(ObjectId id, WalkStep.Directory directory, Depth depth) {
    return new Miss(
        id,
        List.of(new Want.Walk(directory.id(), PathSelection.ALL, depth)),
        estimateBytes(directory, depth));
  }

  /** A path that is not cold stops at its own tree, since most of what it holds may be local. */
  private void addPathsMiss(
      ObjectId root, RepositoryPath directory, PathSelection allPaths, Depth depth) {
    PathSelection paths = takePaths(allPaths);
    if (!depth.isRecursive()) {
      addWholeMiss(
          new Miss(root, List.of(new Want.Walk(root, paths, depth)), UNKNOWN_SIZE_BYTES), 0);
      return;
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
    Miss miss = new Miss(root, wants, UNKNOWN_SIZE_BYTES);
    if (warm.isEmpty()) {
      addWholeMiss(miss, 0);
    } else {
      addPartialMiss(miss);
    }
  }

  /** Returns the first paths that fit in this pass, and at least one. Later passes get the rest. */
  private PathSelection takePaths(PathSelection paths) {
    int count = 0;
    while (count < paths.countPaths() && (count == 0 || pathsLength < MAX_PATHS_LENGTH)) {
      pathsLength += PATH_OVERHEAD_LENGTH + paths.getPathLength(count++);
    }
    return paths.limitPaths(count);
  }

  private void addSubtreeMiss(WalkStep.Directory directory) {
    if (coldPaths.contains(directory.path())) {
      addWholeMiss(
          createWalkMiss(directory.id(), directory, directory.depth()), directory.fileCount());
      return;
    }
    boolean fitsTrees =
        undeliverableBytes + estimateBytes(directory, Depth.TREES) <= readAheadBytes;
    addPartialMiss(
        createWalkMiss(directory.id(), directory, fitsTrees ? Depth.TREES : Depth.CHILDREN));
  }

  private void addPartialMiss(Miss miss) {
    if (undeliverableBytes <= readAheadBytes) {
      hasPartialMiss = true;
      undeliverableBytes += miss.sizeBytes();
      missingIds.add(miss.id());
      misses.add(miss);
    }
  }

  /** Behind a partial miss, content that the cache would have to hold waits for the next pass. */
  private void addWholeMiss(Miss miss, long fileCount) {
    if (hasPartialMiss && undeliverableBytes + miss.sizeBytes() > readAheadBytes / 2) {
      return;
    }
    undeliverableBytes += hasPartialMiss ? miss.sizeBytes() : 0;
    missingFileCount += fileCount;
    missingBytes += miss.sizeBytes();
    missingIds.add(miss.id());
    misses.add(miss);
  }
}
