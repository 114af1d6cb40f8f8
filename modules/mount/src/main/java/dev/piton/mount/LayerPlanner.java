package dev.piton.mount;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Changeset;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the layers of each mount, so that all but the top one have served earlier jobs. The
 * kernel then asks only about the directories in that one. Any choice gives the right files.
 * Thread-safe.
 *
 * <p>The changesets that follow a base are numbered. Each is a delta from the one whose number has
 * its last nonzero digit cleared, as in a Fenwick tree. So most deltas span a few changesets, and
 * no mount has more deltas than the numbers have digits.
 *
 * <p>Every lower layer is a landed ancestor of the mounted changeset, so whatever history keeps
 * that changeset keeps its layers.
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
   * A landed changeset, whose ancestors on its branch are those with a lower number.
   *
   * @param branch null for main
   */
  record Position(@Nullable String branch, long number) {
    boolean isAtOrBefore(@Nullable Position other) {
      return other != null && Objects.equals(branch, other.branch) && number <= other.number;
    }
  }

  /**
   * @param number 0 for a base
   * @param position null unless other layers may lie over this one
   */
  private record Layer(View view, @Nullable Layer below, int number, @Nullable Position position) {
    long getBaseNumber() {
      return below == null ? requireNonNull(position).number() : below.getBaseNumber();
    }

    Stream<Layer> streamLayers() {
      return Stream.iterate(this, Objects::nonNull, Layer::below);
    }
  }

  private final Consumer<View> evictionListener;

  /** From the least to the most recently used. */
  private final SequencedMap<View, Layer> layers = new LinkedHashMap<>();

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

  /**
   * Returns the views from the top layer down. The base is within {@code maxDistance}.
   *
   * @param ancestor the newest landed changeset at or before {@code changeset}; null if it is
   *     unknown
   */
  synchronized List<View> planLayers(
      Changeset changeset, @Nullable Position ancestor, long maxDistance) {
    Layer top =
        layers.sequencedValues().reversed().stream()
            .flatMap(Layer::streamLayers)
            .filter(layer -> layer.view().tree().equals(changeset.root()))
            .filter(layer ->
                layer.below() == null
                    || requireNonNull(layer.below().position()).isAtOrBefore(ancestor))
            .findFirst()
            .orElseGet(
                () -> createLayer(changeset, ancestor, findNearestLayer(ancestor, maxDistance)));
    return useLayers(top);
  }

  /** As {@link #planLayers}, with one layer that needs no other changeset. */
  synchronized List<View> planWholeView(Changeset changeset, @Nullable Position ancestor) {
    return useLayers(createLayer(changeset, ancestor, null));
  }

  private List<View> useLayers(Layer top) {
    // A layer is used after those above it, and so outlives them.
    top.streamLayers().forEach(layer -> layers.putLast(layer.view(), layer));
    while (layers.size() > MAX_RETAINED_COUNT) {
      evictionListener.accept(layers.pollFirstEntry().getKey());
    }
    return top.streamLayers().map(Layer::view).toList();
  }

  private static Layer createLayer(
      Changeset changeset, @Nullable Position ancestor, @Nullable Layer previous) {
    Position position = changeset.isDraft() ? null : ancestor;
    if (previous == null || previous.number() + 1 == CHANGESETS_PER_BASE) {
      return new Layer(new View(changeset.root(), null), null, 0, position);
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
    return new Layer(new View(changeset.root(), below.view().tree()), below, number, position);
  }

  private @Nullable Layer findNearestLayer(@Nullable Position ancestor, long maxDistance) {
    return layers.values().stream()
        .filter(layer -> layer.position() != null && layer.position().isAtOrBefore(ancestor))
        .filter(layer -> requireNonNull(ancestor).number() - layer.getBaseNumber() <= maxDistance)
        .max(Comparator.comparingLong(layer -> requireNonNull(layer.position()).number()))
        .orElse(null);
  }
}
