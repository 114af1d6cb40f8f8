package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.model.Digest;
import dev.piton.model.FileList;
import dev.piton.model.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LayerPlannerTest {
  private final Set<View> cachedViews = new HashSet<>();
  private final LayerPlanner planner = new LayerPlanner(cachedViews::remove);

  private final Map<TreeId, Long> firstSequences = new HashMap<>();
  private long fileCount = 3_000_000;

  private List<View> planAndCheck(long sequence, String content) {
    return planAndCheck(sequence, sequence, content);
  }

  private List<View> planAndCheck(@Nullable Long sequence, long ancestorSequence, String content) {
    TreeId root = new TreeId(Digest.compute(content.getBytes(UTF_8)));
    List<View> views =
        planner.planLayers(
            new Changeset(
                Changeset.GENESIS_ID,
                sequence,
                root,
                Changeset.GENESIS.description(),
                FileList.EMPTY),
            new LayerPlanner.Position(null, ancestorSequence),
            LayerPlanner.computeMaxDistance(fileCount));
    if (sequence != null) {
      firstSequences.merge(root, sequence, Math::min);
    }
    assertThat(views.subList(1, views.size()))
        .as("the lower layers are landed ancestors")
        .allMatch(
            view -> firstSequences.getOrDefault(view.tree(), Long.MAX_VALUE) <= ancestorSequence);
    assertThat(views).hasSizeBetween(1, LayerPlanner.MAX_LAYER_COUNT).doesNotHaveDuplicates();
    assertThat(views.getFirst().tree()).isEqualTo(root);
    for (int index = 0; index < views.size(); index++) {
      assertThat(views.get(index).base())
          .isEqualTo(index + 1 < views.size() ? views.get(index + 1).tree() : null);
    }
    assertThat(cachedViews.containsAll(views.subList(1, views.size()))).isTrue();
    cachedViews.add(views.getFirst());
    assertThat(cachedViews).hasSizeLessThanOrEqualTo(24);
    return views;
  }

  @Test
  void jobsAtTheTipRarelyNeedNewBase() {
    Set<View> bases = new HashSet<>();
    for (long sequence = 0; sequence < 1024; sequence++) {
      bases.add(planAndCheck(sequence, "landed" + sequence).getLast());
    }
    assertThat(bases).hasSize(4);
  }

  @Test
  void baseIsReplacedOnceManyDirectoriesHaveChanged() {
    fileCount = 300_000;
    List<Integer> layerCounts = new ArrayList<>();
    for (long sequence = 0; sequence <= 200; sequence += 50) {
      layerCounts.add(planAndCheck(sequence, "landed" + sequence).size());
    }
    assertThat(layerCounts).containsExactly(1, 2, 1, 2, 1);
  }

  @Test
  void anyOrderOfRevisionsGetsConsistentLayers() {
    Random random = new Random(1);
    long tip = 10_000;
    for (int step = 0; step < 20_000; step++) {
      int kind = random.nextInt(10);
      long sequence =
          kind == 0 ? random.nextLong(tip) : kind < 4 ? tip - random.nextInt(20) : ++tip;
      // A revert repeats an earlier tree.
      planAndCheck(
          kind == 9 ? null : sequence, sequence, "tree" + (kind == 8 ? sequence - 3 : sequence));
    }
  }
}
