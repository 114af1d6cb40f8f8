package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeCacheTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void returnsEachRecentTreeAndNeverAnother(long seed) {
    Random random = new Random(seed);
    TreeCache cache = new TreeCache(64 << 10);
    List<byte[]> contents = new ArrayList<>();
    for (int count = 0; count < 5000; count++) {
      byte[] content = new byte[8 + random.nextInt(random.nextInt(20) == 0 ? 5000 : 300)];
      random.nextBytes(content);
      contents.add(content);
      GitId id = GitId.compute(GitType.TREE, content);
      cache.addTree(id, Arrays.copyOf(content, 5), content);
      assertThat(cache.findContent(id)).isEqualTo(content);

      byte[] earlier = contents.get(Math.max(0, count - random.nextInt(400)));
      GitId earlierId = GitId.compute(GitType.TREE, earlier);
      if (cache.findContent(earlierId) != null) {
        assertThat(cache.findContent(earlierId)).isEqualTo(earlier);
        assertThat(cache.findSubtrees(earlierId)).isEqualTo(Arrays.copyOf(earlier, 5));
      }
    }
    assertThat(cache.findContent(GitId.compute(GitType.TREE, contents.getFirst()))).isNull();
    assertThat(contents.subList(4950, 5000))
        .allMatch(content -> cache.findContent(GitId.compute(GitType.TREE, content)) != null);
  }

  @Test
  void treesThatEachWalkReadsOutlastNewOnes() {
    Random random = new Random(4);
    TreeCache cache = new TreeCache(1 << 20);
    List<GitId> stableIds = Stream.generate(() -> addTree(cache, random)).limit(500).toList();
    for (int walk = 0; walk < 100; walk++) {
      for (int count = 0; count < 50; count++) {
        addTree(cache, random);
      }
      assertThat(stableIds).allMatch(id -> cache.findSubtrees(id) != null);
    }
    assertThat(stableIds)
        .allMatch(
            id -> GitId.compute(GitType.TREE, requireNonNull(cache.findContent(id))).equals(id));
  }

  private static GitId addTree(TreeCache cache, Random random) {
    byte[] content = new byte[1000];
    random.nextBytes(content);
    GitId id = GitId.compute(GitType.TREE, content);
    cache.addTree(id, new byte[0], content);
    return id;
  }
}
