package dev.piton.mount;

import dev.piton.model.Changeset;
import dev.piton.model.TreeId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the layers of each mount: a delta view over a base that earlier jobs have used. The
 * kernel then has the base's directories cached, and asks only about those that differ. Any base
 * gives the right files. Thread-safe.
 */
final class LayerPlanner {
  /** At 40,000 merges a day, a base serves for 36 minutes. */
  private static final long MAX_BASE_DISTANCE = 1000;

  private static final int MAX_BASE_COUNT = 4;
  private static final int MAX_DELTA_COUNT = 16;

  private record Base(View view, long sequence) {}

  private final Consumer<View> evictionListener;

  // Each from the least to the most recently used.
  private final List<Base> bases = new ArrayList<>();
  private final SequencedSet<View> deltas = new LinkedHashSet<>();

  /** {@code evictionListener} gets each view that later mounts are unlikely to use. */
  LayerPlanner(Consumer<View> evictionListener) {
    this.evictionListener = evictionListener;
  }

  /** Returns the views from the top layer down. */
  synchronized List<View> planLayers(Changeset changeset) {
    TreeId root = changeset.root();
    Base base = findBase(changeset.sequence());
    if (base == null && changeset.sequence() != null) {
      base = new Base(new View(root, null), changeset.sequence());
    }
    if (base != null) {
      bases.remove(base);
      bases.addLast(base);
      if (bases.size() > MAX_BASE_COUNT) {
        evictionListener.accept(bases.removeFirst().view());
      }
      if (base.view().tree().equals(root)) {
        return List.of(base.view());
      }
    }
    View top = new View(root, base == null ? null : base.view().tree());
    deltas.addLast(top);
    if (deltas.size() > MAX_DELTA_COUNT) {
      evictionListener.accept(deltas.removeFirst());
    }
    return base == null ? List.of(top) : List.of(top, base.view());
  }

  /** A draft has no sequence, and is most likely near the base that was used last. */
  private @Nullable Base findBase(@Nullable Long sequence) {
    for (Base base : bases.reversed()) {
      if (sequence == null || Math.abs(sequence - base.sequence()) <= MAX_BASE_DISTANCE) {
        return base;
      }
    }
    return null;
  }
}
