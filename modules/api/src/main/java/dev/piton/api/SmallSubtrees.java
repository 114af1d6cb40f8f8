package dev.piton.api;

import static java.util.Objects.requireNonNull;

import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the walk of a subtree that is small enough to be held in memory. In a large database each
 * object costs several block cache misses, so reading them one at a time makes a checkout's latency
 * grow with the repository.
 */
public final class SmallSubtrees {
  /** File counts do not bound the trees, since a path may have 2,000 components. */
  public static final int MAX_OBJECT_COUNT = 512;

  private static final int MIN_FILE_COUNT = 4;

  /** A land invalidates the whole cached response above each file that it changes. */
  private static final int MAX_FILE_COUNT = 128;

  private static final int MAX_CONTENT_BYTES = 1 << 20;

  /** The object of a step, and the read steps that follow from it. */
  public record Expansion(StoredObject object, List<WalkStep> children) {}

  private final Function<WalkStep.Read, @Nullable Expansion> reader;
  private final AtomicInteger objectCount = new AtomicInteger();
  private volatile boolean hasFailed;

  private SmallSubtrees(Function<WalkStep.Read, @Nullable Expansion> reader) {
    this.reader = reader;
  }

  /** Returns whether {@code step} selects all the content of a small subtree. */
  public static boolean isSmall(WalkStep.Directory step) {
    return step.fileCount() <= MAX_FILE_COUNT
        && step.fileCount() >= MIN_FILE_COUNT
        && step.sizeBytes() <= MAX_CONTENT_BYTES
        && step.depth() == Want.Depth.CONTENT
        && step.paths().isSelected();
  }

  /**
   * Returns the objects of {@code step} and of all that follows from it in the walk's order, or
   * null if they exceed {@link #MAX_OBJECT_COUNT} or {@code reader} returns null for one. {@code
   * reader} runs on this thread and in the common pool, so it must not wait for the network.
   */
  public static @Nullable List<StoredObject> readInParallel(
      WalkStep.Directory step, Function<WalkStep.Read, @Nullable Expansion> reader) {
    SmallSubtrees subtree = new SmallSubtrees(reader);
    ReadTask root = subtree.new ReadTask(step);
    root.invoke();
    if (subtree.hasFailed) {
      return null;
    }
    List<StoredObject> response = new ArrayList<>(subtree.objectCount.get());
    root.appendObjects(response);
    return response;
  }

  @SuppressWarnings("serial") // A task is never serialized.
  private final class ReadTask extends RecursiveAction {
    private final WalkStep.Read step;
    private final List<ReadTask> children = new ArrayList<>();
    private @Nullable StoredObject object;

    ReadTask(WalkStep.Read step) {
      this.step = step;
    }

    @Override
    protected void compute() {
      Expansion expansion =
          hasFailed || objectCount.incrementAndGet() > MAX_OBJECT_COUNT ? null : reader.apply(step);
      if (expansion == null) {
        hasFailed = true;
        return;
      }
      object = expansion.object();
      for (WalkStep child : expansion.children()) {
        children.add(new ReadTask((WalkStep.Read) child));
      }
      invokeAll(children);
    }

    void appendObjects(List<StoredObject> response) {
      response.add(requireNonNull(object));
      for (ReadTask child : children) {
        child.appendObjects(response);
      }
    }
  }
}
