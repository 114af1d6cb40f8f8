package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PathSelectionTest {
  private static final List<String> NAMES = List.of("a", "a-x", "ab", "b", "é", "\uffee", "😀");
  private static final int SMALL_STACK_BYTES = 256 << 10;

  @Property(tries = 200, seed = "1")
  void everyChildAgreesWithAListOfPaths(@ForAll long seed) {
    Random random = new Random(seed);
    List<RepositoryPath> paths =
        Stream.generate(() -> createPath(random)).limit(random.nextInt(30)).toList();

    assertSelection(PathSelection.of(paths), paths, random);
  }

  @Test
  void selectsAndComparesAPathOfTheGreatestDepthOnASmallStack() throws Exception {
    RepositoryPath path = RepositoryPath.of("d/".repeat(2047) + "f");
    TreeValue value = MemoryTrees.createFile("content");
    MemoryTrees trees = new MemoryTrees();
    FutureTask<List<TreeDiff.Difference>> task =
        new FutureTask<>(() -> {
          PathSelection selection = PathSelection.of(List.of(path));
          assertThat(selection.toPaths()).containsExactly(path);
          TreeId root = trees.applyEdits(Tree.EMPTY_ID, new TreeMap<>(Map.of(path, value)));
          return trees.compareRoots(Tree.EMPTY_ID, root, selection, RepositoryPath.ROOT);
        });

    Thread.ofPlatform().stackSize(SMALL_STACK_BYTES).start(task);

    assertThat(task.get()).containsExactly(new TreeDiff.Difference(path, null, value));
  }

  @Test
  void allocatesNothingPerComponent() {
    List<RepositoryPath> paths =
        IntStream.range(0, 4096)
            .mapToObj(index -> RepositoryPath.of(index + "/d".repeat(2040)))
            .toList();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    PathSelection selection = PathSelection.of(paths);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(1 << 20);
    assertThat(selection.contains(paths.getLast())).isTrue();
  }

  private static void assertSelection(
      PathSelection selection, List<RepositoryPath> paths, Random random) {
    assertThat(selection.toPaths()).isEqualTo(List.copyOf(new TreeSet<>(paths)));
    assertThat(selection.isSelected()).isEqualTo(paths.contains(RepositoryPath.ROOT));
    assertThat(selection.hasChildren()).isEqualTo(!paths.stream().allMatch(RepositoryPath::isRoot));
    RepositoryPath probe = createPath(random);
    assertThat(selection.contains(probe)).isEqualTo(paths.stream().anyMatch(probe::isWithin));
    assertMemberSearch(selection, random);
    boolean hasChildInPrefix = false;
    for (String name : NAMES) {
      List<RepositoryPath> childPaths =
          paths.stream()
              .filter(path -> path.isWithin(RepositoryPath.of(name)))
              .map(path ->
                  RepositoryPath.parseSelector("." + path.toString().substring(name.length())))
              .toList();
      hasChildInPrefix |= !childPaths.isEmpty();
      TreeValue.Directory value = new TreeValue.Directory(Tree.EMPTY_ID, 0, 0);
      assertThat(selection.hasChildIn(new Tree.Entry(name, value)))
          .isEqualTo(!childPaths.isEmpty());
      assertThat(selection.hasChildIn(new Tree.Shard("a", name, 1, value)))
          .isEqualTo(hasChildInPrefix);
      PathSelection child = selection.getChild(name);
      assertThat(child == null).isEqualTo(childPaths.isEmpty());
      if (child != null) {
        assertSelection(child, childPaths, random);
      }
    }
  }

  /** Compares the search with a scan, over random entries and shards. */
  private static void assertMemberSearch(PathSelection selection, Random random) {
    List<String> names =
        NAMES.stream().filter(_ -> random.nextInt(4) > 0).sorted(Utf8::compare).toList();
    TreeValue.Directory value = new TreeValue.Directory(Tree.EMPTY_ID, 0, 0);
    List<Tree.Member> members = new ArrayList<>();
    for (int first = 0, last; first < names.size(); first = last + 1) {
      last = Math.min(names.size() - 1, first + random.nextInt(2));
      members.add(
          first == last
              ? new Tree.Entry(names.get(first), value)
              : new Tree.Shard(names.get(first), names.get(last), 2, value));
    }
    for (int fromIndex = 0; fromIndex <= members.size(); fromIndex++) {
      int expectedIndex =
          IntStream.range(fromIndex, members.size())
              .filter(index -> selection.hasChildIn(members.get(index)))
              .findFirst()
              .orElse(members.size());
      assertThat(selection.findMemberIndex(members, fromIndex)).isEqualTo(expectedIndex);
    }
  }

  private static RepositoryPath createPath(Random random) {
    RepositoryPath path = RepositoryPath.ROOT;
    for (int depth = random.nextInt(5); depth > 0; depth--) {
      path = path.resolve(NAMES.get(random.nextInt(NAMES.size())));
    }
    return path;
  }
}
