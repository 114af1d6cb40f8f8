package dev.piton.remote.pack;

import dev.piton.api.GitIndex;
import dev.piton.model.PathSelection;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the tree objects of a hint or a view without their id lists. The feed brings a region the
 * trees but not the lists, which would otherwise cost one round trip to the stores for each level.
 */
final class PathTrees {
  private static final PathSelection NONE = PathSelection.of(List.of());
  private static final int MAX_MEMBER_COUNT = 8192;
  private static final int MAX_LEVEL_COUNT = 256;

  private PathTrees() {}

  /** Returns the upper trees along and under {@code paths}, as far as a few megabytes go. */
  static Map<TreeId, Tree> collectTrees(
      TreeId root,
      PathSelection paths,
      boolean includesSiblings,
      Function<Collection<TreeId>, Map<TreeId, Tree>> reader) {
    Map<TreeId, Tree> trees = new HashMap<>();
    Map<TreeId, PathSelection> level = Map.of(root, paths);
    for (int memberCount = 0;
        !level.isEmpty()
            && memberCount < MAX_MEMBER_COUNT
            && trees.size() + level.size() <= GitIndex.MAX_BATCH_COUNT; ) {
      Map<TreeId, PathSelection> nextLevel = new LinkedHashMap<>();
      for (Map.Entry<TreeId, Tree> object : reader.apply(level.keySet()).entrySet()) {
        trees.put(object.getKey(), object.getValue());
        memberCount += object.getValue().members().size();
        PathSelection selection = level.getOrDefault(object.getKey(), NONE);
        for (Tree.Member member : object.getValue().members()) {
          if (member.value() instanceof TreeValue.Directory directory
              && nextLevel.size() < MAX_LEVEL_COUNT) {
            PathSelection child =
                member instanceof Tree.Shard
                    ? selection
                    : selection.getRecursiveChild(member.firstName());
            if (child != null || (includesSiblings && selection.hasChildren())) {
              nextLevel.put(directory.id(), child != null ? child : NONE);
            }
          }
        }
      }
      level = nextLevel;
    }
    return trees;
  }
}
