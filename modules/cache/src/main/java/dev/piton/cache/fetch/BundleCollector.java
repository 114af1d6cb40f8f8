package dev.piton.cache.fetch;

import dev.piton.api.MainRequest;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the objects of a {@link TipBundle} from what a cache holds, and never goes upstream. It
 * descends the base and the tip level by level and drops the objects that both have, so the cost
 * follows the change. Not thread-safe.
 */
public final class BundleCollector {
  /** A bundle shares its connection with other reads of main, so it stays small. */
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  private static final int MAX_STEP_COUNT = 20_000;

  /** Both walks and the objects that do not fit. It bounds the reads of the disk. */
  private static final int MAX_READ_BYTES = 4 * MAX_BUNDLE_BYTES;

  private final ObjectCache cache;
  private final Map<ObjectId, StoredObject> objects = new LinkedHashMap<>();
  private int sizeBytes;
  private int readBytes;
  private int stepCount;

  private BundleCollector(ObjectCache cache) {
    this.cache = cache;
  }

  public static TipBundle collectBundle(ObjectCache cache, Tip tip, List<MainRequest.Read> reads) {
    BundleCollector collector = new BundleCollector(cache);
    for (MainRequest.Read read : reads) {
      collector.collectObjects(read.base(), read.paths(), tip.changeset());
    }
    return new TipBundle(tip, List.copyOf(collector.objects.values()));
  }

  private void collectObjects(
      @Nullable ChangesetId base, List<RepositoryPath> selected, ChangesetId tip) {
    PathSelection paths = PathSelection.of(selected);
    List<WalkStep.Read> oldLevel = startWalk(base, paths);
    List<WalkStep.Read> newLevel = startWalk(tip, paths);
    while (!newLevel.isEmpty()) {
      Set<ObjectId> oldIds = collectIds(oldLevel);
      oldLevel = expandLevel(oldLevel, collectIds(newLevel), false);
      newLevel = expandLevel(newLevel, oldIds, true);
    }
  }

  private static List<WalkStep.Read> startWalk(@Nullable ChangesetId root, PathSelection paths) {
    return root == null
        ? List.of()
        : List.of(WalkStep.of(new Want.Walk(root, paths, Want.Depth.CONTENT)));
  }

  private static Set<ObjectId> collectIds(List<WalkStep.Read> level) {
    Set<ObjectId> ids = HashSet.newHashSet(level.size());
    for (WalkStep.Read step : level) {
      ids.add(step.id());
    }
    return ids;
  }

  /** Returns the level below. With {@code isCollected}, the objects of this one join the bundle. */
  private List<WalkStep.Read> expandLevel(
      List<WalkStep.Read> level, Set<ObjectId> skippedIds, boolean isCollected) {
    List<WalkStep.Read> children = new ArrayList<>();
    for (WalkStep.Read step : level) {
      if (stepCount + children.size() > MAX_STEP_COUNT || readBytes > MAX_READ_BYTES) {
        break;
      }
      boolean isNeeded =
          !skippedIds.contains(step.id())
              && !(step instanceof WalkStep.Chunks)
              && !(step instanceof WalkStep.Leaf && !isCollected);
      CachedObject cached = isNeeded ? cache.findObject(step.id()) : null;
      readBytes += cached == null ? 0 : cached.object().encoded().length;
      if (cached != null && (!isCollected || tryAddObject(cached.object()))) {
        for (WalkStep child : cached.expandStep(step)) {
          if (child instanceof WalkStep.Read read) {
            children.add(read);
          }
        }
      }
    }
    stepCount += children.size();
    return children;
  }

  private boolean tryAddObject(StoredObject object) {
    if (objects.containsKey(object.id())) {
      return true;
    }
    int objectBytes = ObjectId.KEY_BYTES + object.encoded().length;
    if (sizeBytes + objectBytes > MAX_BUNDLE_BYTES) {
      return false;
    }
    sizeBytes += objectBytes;
    objects.put(object.id(), object);
    return true;
  }
}
