package dev.piton.cache.objects;

import static java.util.Objects.requireNonNull;

import dev.piton.api.WalkStep;
import dev.piton.model.CorruptDataException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A verified object, or a blob from the disk, which has passed only a checksum.
 *
 * @param tree the parsed form, if the object is a tree
 */
public record CachedObject(StoredObject object, @Nullable Tree tree) {
  private static final int OVERHEAD_BYTES = 200;
  private static final int MEMBER_OVERHEAD_BYTES = 190;

  /** Names of ordinary length are part of that overhead. */
  private static final int COVERED_MEMBER_BYTES = 64;

  /** Throws {@link CorruptDataException} unless the content matches the id. */
  public static CachedObject verify(StoredObject object) {
    if (object.id() instanceof TreeId) {
      return new CachedObject(object, Tree.decode(object));
    }
    object.verifyContent();
    return new CachedObject(object, null);
  }

  public Tree getTree() {
    return requireNonNull(tree, "the object is not a tree");
  }

  /** Returns the read steps that follow from {@code step}, which names this object. */
  public List<WalkStep> expandStep(WalkStep.Read step) {
    return step instanceof WalkStep.Leaf
        ? List.of()
        : WalkStep.expand(step, object, _ -> getTree(), false);
  }

  public int estimateHeapBytes() {
    return OVERHEAD_BYTES
        + object.encoded().length
        + (tree == null
            ? 0
            : MEMBER_OVERHEAD_BYTES * tree.members().size()
                + Math.max(
                    0, object.getSizeBytes() - COVERED_MEMBER_BYTES * tree.members().size()));
  }
}
