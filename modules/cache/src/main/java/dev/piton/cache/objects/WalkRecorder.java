package dev.piton.cache.objects;

import dev.piton.api.WalkStep;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.cache.log.LogKey;
import dev.piton.cache.log.ObjectLog;
import dev.piton.cache.log.Run;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the response to a fetch, and gathers its objects for {@link ObjectCache#admitWalk}. It
 * notes each extent: a small subtree whose whole walk is among them, so that the disk can later
 * serve it in one read. Not thread-safe.
 */
public final class WalkRecorder {
  /** Uncompressed. A land makes the extent around each file that it changes obsolete. */
  private static final long MAX_EXTENT_BYTES = 512 << 10;

  /** The frame header and the tree entry of a file. */
  private static final int FILE_OVERHEAD_BYTES = 128;

  /** The subtree ends when the walk has only {@code outerStepCount} steps left. */
  private record OpenExtent(TreeId id, int firstIndex, int outerStepCount) {}

  private record Extent(TreeId id, int firstIndex, int endIndex) {}

  private final Walker walker;
  private final List<CachedObject> objects = new ArrayList<>();
  private final Deque<OpenExtent> openExtents = new ArrayDeque<>();

  /** Ordered by their ends. */
  private final List<Extent> extents = new ArrayList<>();

  public WalkRecorder(List<Want> wants) {
    walker = new Walker(wants, null, _ -> objects.getLast().getTree());
  }

  /** Returns whether the disk may hold all that follows from {@code step} as an extent. */
  public static boolean mayBeExtent(WalkStep.Directory step) {
    return step.depth() == Want.Depth.CONTENT
        && step.paths().isSelected()
        && (step.fileCount() == Long.MAX_VALUE || isSmall(step.fileCount(), step.sizeBytes()));
  }

  private static boolean isSmall(long fileCount, long sizeBytes) {
    return sizeBytes + FILE_OVERHEAD_BYTES * fileCount <= MAX_EXTENT_BYTES;
  }

  /** Throws {@link CorruptDataException} unless {@code cached} is next in the walk. */
  public void addObject(CachedObject cached) {
    WalkStep.Read step = walker.getNextStep();
    int outerStepCount = walker.countPendingSteps() - 1;
    objects.add(cached);
    try {
      walker.accept(cached.object());
    } catch (CorruptDataException e) {
      objects.removeLast();
      throw e;
    }
    if (step instanceof WalkStep.Directory directory && mayBeExtent(directory)) {
      TreeValue.Directory totals = cached.getTree().toDirectory(directory.id());
      if (isSmall(totals.fileCount(), totals.sizeBytes())) {
        openExtents.push(new OpenExtent(directory.id(), objects.size() - 1, outerStepCount));
      }
    }
    while (isInsideExtent()
        && openExtents.getFirst().outerStepCount() == walker.countPendingSteps()) {
      OpenExtent ended = openExtents.pop();
      extents.add(new Extent(ended.id(), ended.firstIndex(), objects.size()));
    }
  }

  /** Returns whether an admission now would split an extent. */
  public boolean isInsideExtent() {
    return !openExtents.isEmpty();
  }

  public WalkStep.@Nullable Read getNextStep() {
    return walker.getNextStep();
  }

  public Iterator<WalkStep> iteratePendingSteps() {
    return walker.iteratePendingSteps();
  }

  List<CachedObject> getObjects() {
    return objects;
  }

  /** Returns the extents and the other objects that {@code log} lacks, or null if there is none. */
  @Nullable Run buildRun(ObjectLog log) {
    BitSet included = new BitSet();
    for (Extent extent : extents) {
      if (log.findSize(LogKey.ofExtent(extent.id())) == 0) {
        included.set(extent.firstIndex(), extent.endIndex());
      }
    }
    int sizeBytes = 0;
    for (int index = 0; index < objects.size(); index++) {
      StoredObject object = objects.get(index).object();
      if (included.get(index) || log.findSize(LogKey.ofObject(object.id())) == 0) {
        included.set(index);
        sizeBytes += ObjectFrames.HEADER_BYTES + object.encoded().length;
      }
    }
    if (sizeBytes == 0) {
      return null;
    }
    Run run = new Run(sizeBytes);
    int[] offsets = new int[objects.size()];
    int extentIndex = 0;
    for (int index = 0; index < objects.size(); index++) {
      offsets[index] = run.getSizeBytes();
      StoredObject object = objects.get(index).object();
      if (included.get(index)) {
        run.addFrame(LogKey.ofObject(object.id()), object.encoded());
      }
      while (extentIndex < extents.size() && extents.get(extentIndex).endIndex() == index + 1) {
        Extent extent = extents.get(extentIndex++);
        if (included.nextClearBit(extent.firstIndex()) > index) {
          run.addRange(LogKey.ofExtent(extent.id()), offsets[extent.firstIndex()]);
        }
      }
    }
    return run;
  }

  /** Forgets the objects so far, and keeps the position in the walk. */
  void clearObjects() {
    objects.clear();
    openExtents.clear();
    extents.clear();
  }
}
