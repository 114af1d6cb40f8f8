package dev.piton.mount;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import dev.piton.api.ObjectSource;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the layers of a mount so that it can read whatever the cache has of its own changeset. In
 * a directory that differs from a lower layer's, a lookup reads that layer's tree too. Thread-safe.
 */
final class LowerLayers {
  /** After this, the mount gets one layer, which needs no other changeset's objects. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_DRAFT_DEPTH = 16;

  /** A comparison of more directories than this is not repeated for each job of a burst. */
  private static final int MAX_REPEATED_DIRECTORY_COUNT = 256;

  /** One directory, or one shard of the lower one. */
  private record Pair(Tree own, TreeId lower) {}

  private final ObjectSource objects;
  private final Cache<List<View>, Boolean> loadedLayers =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(2)).executor(Runnable::run).build();

  LowerLayers(ObjectSource objects) {
    this.objects = objects;
  }

  List<View> planLayers(LayerPlanner planner, Changeset changeset, long maxDistance) {
    LayerPlanner.Position ancestor = callWithTimeout(() -> findLandedAncestor(changeset));
    List<View> layers = planner.planLayers(changeset, ancestor, maxDistance);
    return tryLoadObjects(layers) ? layers : planner.planWholeView(changeset, ancestor);
  }

  private LayerPlanner.@Nullable Position findLandedAncestor(Changeset changeset) {
    Changeset ancestor = changeset;
    for (int depth = 0; ancestor.isDraft() && depth < MAX_DRAFT_DEPTH; depth++) {
      ancestor = objects.readChangeset(requireNonNull(ancestor.parent()));
    }
    // An imported branch's changeset does not name its branch.
    return ancestor.isOnMain() || (ancestor.isOnBranch() && ancestor.findBranch() != null)
        ? new LayerPlanner.Position(ancestor.findBranch(), ancestor.getPosition())
        : null;
  }

  /** Loads what the lower of {@code layers} need in each directory whose own tree is cached. */
  boolean tryLoadObjects(List<View> layers) {
    return layers.size() == 1
        || loadedLayers.getIfPresent(layers) != null
        || callWithTimeout(() -> loadObjects(layers)) != null;
  }

  private boolean loadObjects(List<View> layers) {
    Tree root = objects.readTree(layers.getFirst().tree());
    List<Pair> level = layers.stream().skip(1).map(view -> new Pair(root, view.tree())).toList();
    int directoryCount = 0;
    while (!level.isEmpty()) {
      objects.loadAhead(
          level.stream()
              .map(Pair::lower)
              .filter(id -> !id.equals(Tree.EMPTY_ID))
              .distinct()
              .<Want>map(Want.Single::new)
              .toList());
      List<Pair> nextLevel = new ArrayList<>();
      List<Want> symlinks = new ArrayList<>();
      level.forEach(pair -> compareTrees(pair, nextLevel, symlinks));
      if (!symlinks.isEmpty()) {
        objects.loadAhead(symlinks);
      }
      directoryCount += level.size();
      level = nextLevel;
    }
    if (directoryCount > MAX_REPEATED_DIRECTORY_COUNT) {
      loadedLayers.put(layers, true);
    }
    return true;
  }

  /** A listing reads the target of each symlink, to choose its type. */
  private void compareTrees(Pair pair, List<Pair> nextLevel, List<Want> symlinks) {
    if (pair.lower().equals(Tree.EMPTY_ID)) {
      return;
    }
    for (Tree.Member member : objects.readTree(pair.lower()).members()) {
      if (member.equals(pair.own().findMember(member.firstName()))) {
        continue;
      }
      switch (member) {
        case Tree.Shard shard -> nextLevel.add(new Pair(pair.own(), shard.value().id()));
        case Tree.Entry(String name, TreeValue.Directory lower) -> {
          Tree own =
              findCached(() ->
                  objects.findEntry(pair.own(), name) instanceof TreeValue.Directory directory
                          && !directory.equals(lower)
                      ? objects.readTree(directory.id())
                      : null);
          if (own != null) {
            nextLevel.add(new Pair(own, lower.id()));
          }
        }
        case Tree.Entry(_, TreeValue value) -> {
          if (value instanceof TreeValue.File file
              && file.mode() == FileMode.SYMLINK
              && !objects.getPolicy().redactions().isRedacted(file.blob().id())) {
            symlinks.add(new Want.Single(file.blob().getFirstObject()));
          }
        }
      }
    }
  }

  private static @Nullable Tree findCached(Supplier<@Nullable Tree> read) {
    return callInContext(new CacheOnlyContext(), read);
  }

  private static <T> @Nullable T callWithTimeout(Supplier<@Nullable T> read) {
    Deadline deadline = Deadline.after(LOAD_TIMEOUT);
    return callInContext(() -> deadline, read);
  }

  /** Returns null if an object cannot be read. */
  private static <T> @Nullable T callInContext(RequestContext context, Supplier<@Nullable T> read) {
    try {
      return ScopedValue.where(RequestContext.CURRENT, context)
          .call(() -> Optional.ofNullable(read.get()))
          .orElse(null);
    } catch (PitonException _) {
      return null;
    }
  }
}
