package dev.piton.sim.order;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Constraints of the form {@code x[target] <= x[source] + weight}, solved by Bellman-Ford. Each
 * round relaxes them in the order of their addition, so a chain that was added in order takes one
 * round. Not thread-safe.
 */
final class DifferenceConstraints {
  /** Above every bounded value, and adding any weight cannot overflow it. */
  static final long UNBOUNDED = Long.MAX_VALUE / 2;

  private static final int NONE = -1;
  private static final int INITIAL_CAPACITY = 16;

  private long[] values = new long[INITIAL_CAPACITY];
  private int variableCount;
  private int[] sources = new int[INITIAL_CAPACITY];
  private int[] targets = new int[INITIAL_CAPACITY];
  private long[] weights = new long[INITIAL_CAPACITY];
  private int constraintCount;

  /** Returns the variable's index. Solving only lowers values, and is faster from a good start. */
  int addVariable(long initialValue) {
    if (variableCount == values.length) {
      values = Arrays.copyOf(values, variableCount + variableCount / 2);
    }
    values[variableCount] = initialValue;
    return variableCount++;
  }

  void addConstraint(int source, int target, long weight) {
    if (constraintCount == sources.length) {
      int capacity = constraintCount + constraintCount / 2;
      sources = Arrays.copyOf(sources, capacity);
      targets = Arrays.copyOf(targets, capacity);
      weights = Arrays.copyOf(weights, capacity);
    }
    sources[constraintCount] = source;
    targets[constraintCount] = target;
    weights[constraintCount++] = weight;
  }

  void disableConstraint(int constraint) {
    sources[constraint] = targets[constraint];
    weights[constraint] = 0;
  }

  int getSource(int constraint) {
    return sources[constraint];
  }

  int getTarget(int constraint) {
    return targets[constraint];
  }

  long getWeight(int constraint) {
    return weights[constraint];
  }

  /** The values satisfy every constraint once {@link #findNegativeCycle} has found none. */
  long getValue(int variable) {
    return values[variable];
  }

  /**
   * Returns constraints that contradict each other, or none if there is a solution. The source of
   * each is the target of the next.
   */
  List<Integer> findNegativeCycle() {
    int[] predecessors = new int[variableCount];
    Arrays.fill(predecessors, NONE);
    int[] visitMarks = new int[variableCount];
    while (relaxConstraints(values, sources, targets, predecessors, false)) {
      // Every cycle of predecessors is negative, and a negative cycle eventually causes one.
      Arrays.fill(visitMarks, NONE);
      for (int first = 0; first < variableCount; first++) {
        int variable = first;
        while (visitMarks[variable] == NONE && predecessors[variable] != NONE) {
          visitMarks[variable] = first;
          variable = sources[predecessors[variable]];
        }
        if (visitMarks[variable] == first) {
          return listCycle(variable, predecessors);
        }
      }
    }
    return List.of();
  }

  private List<Integer> listCycle(int first, int[] predecessors) {
    List<Integer> cycle = new ArrayList<>();
    int variable = first;
    do {
      cycle.add(predecessors[variable]);
      variable = sources[predecessors[variable]];
    } while (variable != first);
    return cycle;
  }

  /**
   * Whether a solution remains with the constraints that {@code addConstraints} adds. They are
   * removed again. Requires and preserves a solution.
   */
  boolean isSolvableWith(Runnable addConstraints) {
    long[] savedValues = values.clone();
    int savedCount = constraintCount;
    addConstraints.run();
    boolean isSolvable = findNegativeCycle().isEmpty();
    constraintCount = savedCount;
    if (!isSolvable) {
      values = savedValues;
    }
    return isSolvable;
  }

  /**
   * Returns for each variable the upper bound of {@code x[variable] - x[origin]}, or of its
   * negation if {@code isReversed}. Requires that there is no negative cycle.
   */
  long[] computeDistances(int origin, boolean isReversed) {
    long[] distances = new long[variableCount];
    Arrays.fill(distances, UNBOUNDED);
    distances[origin] = 0;
    int[] predecessors = new int[variableCount];
    int[] from = isReversed ? targets : sources;
    int[] to = isReversed ? sources : targets;
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = relaxConstraints(distances, from, to, predecessors, isReversed);
    }
    return distances;
  }

  /** Returns whether any of {@code bounds} fell. */
  private boolean relaxConstraints(
      long[] bounds, int[] from, int[] to, int[] predecessors, boolean isReversed) {
    boolean hasChanged = false;
    for (int index = 0; index < constraintCount; index++) {
      int constraint = isReversed ? constraintCount - 1 - index : index;
      long bound = bounds[from[constraint]];
      if (bound != UNBOUNDED && bound + weights[constraint] < bounds[to[constraint]]) {
        bounds[to[constraint]] = bound + weights[constraint];
        predecessors[to[constraint]] = constraint;
        hasChanged = true;
      }
    }
    return hasChanged;
  }
}
