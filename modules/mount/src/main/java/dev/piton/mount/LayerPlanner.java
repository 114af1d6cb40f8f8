package dev.piton.mount;

import dev.piton.model.Changeset;
import dev.piton.model.TreeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the layers of each mount, so that all but the top one have served earlier jobs. The
 * kernel then asks only about the directories in that one. Any choice gives the right files.
 * Thread-safe.
 *
 * <p>The changesets that follow a base are numbered. Each is a delta from the one whose number has
 * its last nonzero digit cleared, as in a Fenwick tree. So most deltas span a few changesets, and
 * no mount has more deltas than the numbers have digits.
 */
final class LayerPlanner {
  static final int MAX_LAYER_COUNT = 5;

  private static final int RADIX = 4;

  /** {@link #RADIX} to the power of the deltas in one mount. */
  private static final int CHANGESETS_PER_BASE = 256;

  /** A typical changeset then changes 3% of the directories in {@link #computeMaxDistance}. */
  private static final long FILES_PER_DELTA_CHANGESET = 4000;

  private static final int MAX_RETAINED_COUNT = 24;

  /**
   * @param number 0 for a base
   * @param sequence for a draft, that of the layer that it follows
   */
  private record Layer(View view, @Nullable Layer below, int number, long sequence) {
    long getBaseSequence() {
      return below == null ? sequence : below.getBaseSequence();
    }
  }

  private final Consumer<View> evictionListener;

  /** From the least to the most recently used. */
  private final SequencedMap<TreeId, Layer> layers = new LinkedHashMap<>();

  /** {@code evictionListener} gets each view that later mounts are unlikely to use. */
  LayerPlanner(Consumer<View> evictionListener) {
    this.evictionListener = evictionListener;
  }

  /**
   * Returns the number of changesets beyond which a delta costs more than a new base. The kernel
   * lists a changed directory in each layer, and the host must fetch each of those versions.
   */
  static long computeMaxDistance(long fileCount) {
    return Math.clamp(fileCount / FILES_PER_DELTA_CHANGESET, 16, 1000);
  }

  /** Returns the views from the top layer down. The base is within {@code maxDistance}. */
  synchronized List<View> planLayers(Changeset changeset, long maxDistance) {
    Layer top = layers.get(changeset.root());
    List<View> views = new ArrayList<>();
    // A layer is used after those above it, and so outlives them.
    for (Layer layer = top != null ? top : createLayer(changeset, maxDistance);
        layer != null;
        layer = layer.below()) {
      views.add(layer.view());
      layers.putLast(layer.view().tree(), layer);
    }
    while (layers.size() > MAX_RETAINED_COUNT) {
      evictionListener.accept(layers.pollFirstEntry().getValue().view());
    }
    return views;
  }

  private Layer createLayer(Changeset changeset, long maxDistance) {
    Long ownSequence = changeset.sequence();
    Layer previous = findNearestLayer(ownSequence, maxDistance);
    long sequence = ownSequence != null ? ownSequence : previous != null ? previous.sequence() : 0;
    if (previous == null || previous.number() + 1 == CHANGESETS_PER_BASE) {
      return new Layer(new View(changeset.root(), null), null, 0, sequence);
    }
    int number = previous.number() + 1;
    int span = RADIX;
    while (number % span == 0) {
      span *= RADIX;
    }
    Layer below = previous;
    while (below.number() > number - number % span && below.below() != null) {
      below = below.below();
    }
    return new Layer(new View(changeset.root(), below.view().tree()), below, number, sequence);
  }

  /** A draft has no sequence, and is most likely near the newest changeset. */
  private @Nullable Layer findNearestLayer(@Nullable Long sequence, long maxDistance) {
    Layer nearest = null;
    long minDistance = Long.MAX_VALUE;
    for (Layer layer : layers.values()) {
      if (sequence != null && Math.abs(sequence - layer.getBaseSequence()) > maxDistance) {
        continue;
      }
      long distance = sequence == null ? -layer.sequence() : Math.abs(sequence - layer.sequence());
      // Among equals, a landed changeset has a lower number than the drafts that follow it.
      if (distance < minDistance
          || (distance == minDistance && nearest != null && layer.number() < nearest.number())) {
        nearest = layer;
        minDistance = distance;
      }
    }
    return nearest;
  }
}
