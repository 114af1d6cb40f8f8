package dev.piton.cache.fetch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.MainRequest;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which version of a path a host holds. If none, one upstream request brings trees and
 * content; otherwise it brings what has changed since that version. A wrong guess costs only bytes
 * or a round trip. Thread-safe.
 */
public final class ColdPathPredictor implements FetchPolicy {
  private static final int MAX_PATH_COUNT = 4096;

  /** Hints repeat paths, which must not take a large fetch past the limits of a request. */
  private static final int MAX_HINTED_PATH_COUNT = 256;

  /** Each step copies and hashes the path, so a full search is quadratic in the path's depth. */
  private static final int MAX_ANCESTOR_COUNT = 32;

  /** {@code sample} is a blob under the path; it is evicted at about the same time as the rest. */
  private record Version(ChangesetId changeset, ObjectId sample) {}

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
    public Prediction predictPaths() {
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
        lastBlob = step.id();
        if (unsampledPath != null) {
          firstBlobs.putIfAbsent(unsampledPath, lastBlob);
          unsampledPath = null;
        }
      }
    }
  }

  private final ObjectCache objects;

  /** The last served version of each path. */
  private final Cache<RepositoryPath, Version> versions =
      Caffeine.newBuilder().maximumSize(MAX_PATH_COUNT).executor(Runnable::run).build();

  public ColdPathPredictor(ObjectCache objects) {
    this.objects = objects;
  }

  @Override
  public FetchState beginFetch(List<Want> wants) {
    return new Samples(wants);
  }

  private Prediction predictFetch(List<Want> wants) {
    List<RepositoryPath> coldPaths = new ArrayList<>();
    List<Want> changes = new ArrayList<>();
    visitContentWalks(
        wants,
        (changeset, paths) -> {
          boolean isHinted = wants.size() == 1 && paths.size() <= MAX_HINTED_PATH_COUNT;
          Map<ChangesetId, List<RepositoryPath>> pathsByBase = new LinkedHashMap<>();
          for (RepositoryPath path : paths) {
            ChangesetId base = findHeldVersion(path, MAX_ANCESTOR_COUNT);
            if (base == null) {
              coldPaths.add(path);
            } else if (isHinted && !base.equals(changeset)) {
              pathsByBase.computeIfAbsent(base, _ -> new ArrayList<>()).add(path);
            }
          }
          pathsByBase.forEach((base, heldPaths) -> {
            if (changes.size() < MainRequest.MAX_READ_COUNT) {
              changes.add(
                  new Want.Changes(
                      changeset,
                      base,
                      heldPaths.subList(
                          0, Math.min(heldPaths.size(), MainRequest.MAX_PATH_COUNT))));
            }
          });
        });
    return new Prediction(PathSelection.of(coldPaths), changes);
  }

  private void recordFetch(List<Want> wants, Samples samples) {
    ObjectId lastBlob = samples.lastBlob;
    if (lastBlob == null) {
      return;
    }
    visitContentWalks(
        wants,
        (changeset, paths) -> {
          for (RepositoryPath path : paths) {
            versions.put(
                path, new Version(changeset, samples.firstBlobs.getOrDefault(path, lastBlob)));
          }
        });
  }

  /** Returns the changeset at which {@code path}, or else its nearest ancestor, was served. */
  private @Nullable ChangesetId findHeldVersion(RepositoryPath path, int ancestorCount) {
    Version version = versions.getIfPresent(path);
    if (version != null && objects.hasObject(version.sample())) {
      return version.changeset();
    }
    return path.isRoot() || ancestorCount == 0
        ? null
        : findHeldVersion(path.getParent(), ancestorCount - 1);
  }

  private static void visitContentWalks(
      List<Want> wants, BiConsumer<ChangesetId, List<RepositoryPath>> visitor) {
    for (Want want : wants) {
      if (want instanceof Want.Walk walk
          && walk.depth() == Want.Depth.CONTENT
          && walk.root() instanceof ChangesetId changeset) {
        visitor.accept(changeset, walk.paths().toPaths());
      }
    }
  }
}
