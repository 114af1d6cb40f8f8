package dev.piton.cache.fetch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts whether a host holds a version of a path. If not, one upstream request brings trees and
 * content. A misprediction costs only bytes or a round trip. Thread-safe.
 */
public final class ColdPathPredictor implements FetchPolicy {
  private static final int MAX_PATH_COUNT = 4096;

  /** Each step copies and hashes the path, so a full search is quadratic in the path's depth. */
  private static final int MAX_ANCESTOR_COUNT = 32;

  /** Picks a blob for each selected directory of one fetch. Not thread-safe. */
  private final class Samples implements FetchState {
    private final List<Want> wants;
    private final Map<RepositoryPath, ObjectId> firstBlobs = new HashMap<>();
    private @Nullable RepositoryPath unsampledPath;
    private @Nullable ObjectId lastBlob;

    Samples(List<Want> wants) {
      this.wants = wants;
    }

    @Override
    public PathSelection predictColdPaths() {
      return predictFetch(wants);
    }

    @Override
    public void recordCompletion() {
      recordFetch(wants, this);
    }

    @Override
    public void recordStep(WalkStep.Read step) {
      if (step instanceof WalkStep.Directory directory) {
        // Beneath a selected directory, the selection is the instance ALL.
        if (directory.paths().isSelected() && !directory.paths().equals(PathSelection.ALL)) {
          unsampledPath = directory.path();
        }
      } else if (step.id() instanceof BlobId) {
        recordSample(step.id());
      }
    }

    /** The tree is evicted with its extent. */
    @Override
    public void recordExtent(WalkStep.Directory step) {
      recordStep(step);
      recordSample(step.id());
    }

    private void recordSample(ObjectId id) {
      lastBlob = id;
      if (unsampledPath != null) {
        firstBlobs.putIfAbsent(unsampledPath, id);
        unsampledPath = null;
      }
    }
  }

  private final ObjectCache objects;

  /** A blob under each served path; it is evicted at about the same time as the rest. */
  private final Cache<RepositoryPath, ObjectId> samplesByPath =
      Caffeine.newBuilder().maximumSize(MAX_PATH_COUNT).executor(Runnable::run).build();

  public ColdPathPredictor(ObjectCache objects) {
    this.objects = objects;
  }

  @Override
  public FetchState beginFetch(List<Want> wants) {
    return new Samples(wants);
  }

  private PathSelection predictFetch(List<Want> wants) {
    return PathSelection.of(
        listContentPaths(wants).stream()
            .filter(path -> !isHeld(path, MAX_ANCESTOR_COUNT))
            .toList());
  }

  private void recordFetch(List<Want> wants, Samples samples) {
    ObjectId lastBlob = samples.lastBlob;
    if (lastBlob != null) {
      listContentPaths(wants)
          .forEach(
              path -> samplesByPath.put(path, samples.firstBlobs.getOrDefault(path, lastBlob)));
    }
  }

  private boolean isHeld(RepositoryPath path, int ancestorCount) {
    ObjectId sample = samplesByPath.getIfPresent(path);
    return (sample != null && objects.hasObject(sample))
        || (!path.isRoot() && ancestorCount > 0 && isHeld(path.getParent(), ancestorCount - 1));
  }

  private static List<RepositoryPath> listContentPaths(List<Want> wants) {
    List<RepositoryPath> paths = new ArrayList<>();
    for (Want want : wants) {
      if (want instanceof Want.Walk walk
          && walk.depth() == Want.Depth.CONTENT
          && walk.root() instanceof ChangesetId) {
        paths.addAll(walk.paths().toPaths());
      }
    }
    return paths;
  }
}
