package dev.piton.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.stream.Stream;

/**
 * Guesses whether a host holds an earlier version of a path. If not, one upstream request brings
 * trees and content; if so, asking for the trees first avoids fetching unchanged blobs again. A
 * wrong guess costs only bytes or a round trip. Thread-safe.
 */
final class ColdPathPredictor {
  private static final int MAX_PATH_COUNT = 4096;

  private final ObjectCache objects;

  /**
   * For each served path, a blob of that fetch; it is evicted at about the same time as the rest.
   */
  private final Cache<RepositoryPath, ObjectId> samples =
      Caffeine.newBuilder().maximumSize(MAX_PATH_COUNT).executor(Runnable::run).build();

  ColdPathPredictor(ObjectCache objects) {
    this.objects = objects;
  }

  PathSelection predictColdPaths(List<Want> wants) {
    return PathSelection.of(listContentPaths(wants).filter(this::isCold).toList());
  }

  void recordFetch(List<Want> wants, ObjectId sample) {
    listContentPaths(wants).forEach(path -> samples.put(path, sample));
  }

  private boolean isCold(RepositoryPath path) {
    ObjectId sample = samples.getIfPresent(path);
    if (sample != null && objects.findObject(sample) != null) {
      return false;
    }
    return path.isRoot() || isCold(path.getParent());
  }

  private static Stream<RepositoryPath> listContentPaths(List<Want> wants) {
    return wants.stream()
        .flatMap(want ->
            want instanceof Want.Walk walk
                    && walk.depth() == Want.Depth.CONTENT
                    && walk.root() instanceof ChangesetId
                ? walk.paths().toPaths().stream()
                : Stream.empty());
  }
}
