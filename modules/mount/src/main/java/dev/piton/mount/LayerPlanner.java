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

  /** A changeset that is further from every other becomes a base. */
  private static final long MAX_SEQUENCE_DISTANCE = 1000;

  private static final int MAX_RETAINED_COUNT = 24;

  /**
   * @param number 0 for a base
   * @param sequence for a draft, that of the layer that it follows
   */
  private record Layer(View view, @Nullable Layer below, int number, long sequence) {}

  private final Consumer<View> evictionListener;

  /** From the least to the most recently used. */
  private final SequencedMap<TreeId, Layer> layers = new LinkedHashMap<>();

  /** {@code evictionListener} gets each view that later mounts are unlikely to use. */
  LayerPlanner(Consumer<View> evictionListener) {
    this.evictionListener = evictionListener;
  }

  /** Returns the views from the top layer down. */
  synchronized List<View> planLayers(Changeset changeset) {
    Layer top = layers.get(changeset.root());
    List<View> views = new ArrayList<>();
    // A layer is used after those above it, and so outlives them.
    for (Layer layer = top != null ? top : createLayer(changeset);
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

  private Layer createLayer(Changeset changeset) {
    Long ownSequence = changeset.sequence();
    Layer previous = findNearestLayer(ownSequence);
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
  private @Nullable Layer findNearestLayer(@Nullable Long sequence) {
    Layer nearest = null;
    long minDistance = sequence == null ? Long.MAX_VALUE : MAX_SEQUENCE_DISTANCE + 1;
    for (Layer layer : layers.values()) {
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
