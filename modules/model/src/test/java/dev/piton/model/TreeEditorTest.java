package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TreeEditorTest {
  private static final String[] NAME_PARTS = {
    "a", "b", "ab", "-", "0", "7", "Z", "é", "\uffee", "😀", "~"
  };
  private final MemoryTrees trees = new MemoryTrees();

  @Property(tries = 40, seed = "1")
  void rootDependsOnContentAloneAndDiffMatchesTheEdits(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryTrees store = new MemoryTrees();
    SortedMap<RepositoryPath, TreeValue> files = new TreeMap<>();
    TreeId root = Tree.EMPTY_ID;
    for (int round = 0; round < 12; round++) {
      SortedMap<RepositoryPath, TreeValue> edits = createEdits(random, files);
      List<TreeDiff.Difference> expected = new ArrayList<>();
      edits.forEach((path, value) ->
          expected.add(
              new TreeDiff.Difference(
                  path, value == null ? files.remove(path) : files.put(path, value), value)));
      TreeId newRoot = store.applyEdits(root, edits);

      assertThat(newRoot).isEqualTo(new MemoryTrees().applyEdits(Tree.EMPTY_ID, files));
      assertThat(store.compareRoots(root, newRoot, PathSelection.ALL, null)).isEqualTo(expected);
      assertThat(store.findValue(newRoot, RepositoryPath.ROOT).fileCount()).isEqualTo(files.size());
      RepositoryPath after = createPath(random);
      List<RepositoryPath> selected = List.of(createPath(random), createPath(random).getParent());
      assertThat(store.compareRoots(root, newRoot, PathSelection.of(selected), after))
          .isEqualTo(
              expected.stream()
                  .filter(difference ->
                      difference.path().compareTo(after) > 0
                          && selected.stream().anyMatch(difference.path()::isWithin))
                  .toList());
      assertThat(store.findValue(newRoot, after)).isEqualTo(files.get(after));
      root = newRoot;
    }
  }

  @Test
  void editAmong150000SiblingsRewritesAFewKilobytes() {
    SortedMap<RepositoryPath, TreeValue> files = new TreeMap<>();
    TreeValue value = MemoryTrees.createFile("old");
    IntStream.range(0, 150_000)
        .forEach(index -> files.put(RepositoryPath.of("wide/file-" + index + ".txt"), value));
    TreeId root = trees.applyEdits(Tree.EMPTY_ID, files);
    trees.writtenBytes = 0;

    TreeId newRoot = applyEdits(root, "wide/file-77777.txt");

    assertThat(trees.writtenBytes).isLessThan(8_000);
    trees.readCount = 0;
    assertThat(trees.compareRoots(root, newRoot, PathSelection.ALL, null)).hasSize(1);
    assertThat(trees.readCount).isLessThan(20);
  }

  @Test
  void replacesAFileWithADirectoryAndBack() {
    TreeId fileRoot = applyEdits(Tree.EMPTY_ID, "e", "e-x");
    TreeId directoryRoot = applyEdits(fileRoot, "-e", "e/c");

    assertThat(trees.compareRoots(fileRoot, directoryRoot, PathSelection.ALL, null))
        .extracting(difference -> difference.path().toString())
        .containsExactly("e", "e/c");
    assertThat(applyEdits(directoryRoot, "e", "-e/c")).isEqualTo(fileRoot);
  }

  @Test
  void rejectsAFileAndADirectoryAtOnePath() {
    TreeId root = applyEdits(Tree.EMPTY_ID, "d/a", "d/b", "f");

    assertThatThrownBy(() -> applyEdits(root, "d", "-d/a"))
        .hasMessageContaining("both a file and a directory");
    assertThatThrownBy(() -> applyEdits(root, "f/x"))
        .hasMessageContaining("both a file and a directory");
  }

  @Test
  void rejectsDeletionOfAPathThatIsNotAFile() {
    TreeId root = applyEdits(Tree.EMPTY_ID, "d/a");

    assertThatThrownBy(() -> applyEdits(root, "-d")).hasMessageContaining("is not a file");
    assertThatThrownBy(() -> applyEdits(root, "-d/b")).hasMessageContaining("is not a file");
  }

  /** A leading '-' deletes the path. */
  private TreeId applyEdits(TreeId root, String... paths) {
    SortedMap<RepositoryPath, TreeValue> edits = new TreeMap<>();
    for (String path : paths) {
      edits.put(
          RepositoryPath.of(path.startsWith("-") ? path.substring(1) : path),
          path.startsWith("-") ? null : MemoryTrees.createFile(path));
    }
    return trees.applyEdits(root, edits);
  }

  private static SortedMap<RepositoryPath, TreeValue> createEdits(
      Random random, SortedMap<RepositoryPath, TreeValue> files) {
    SortedMap<RepositoryPath, TreeValue> edits = new TreeMap<>();
    double deletionRate = Math.pow(random.nextDouble(), 3);
    files.keySet().stream()
        .filter(_ -> random.nextDouble() < deletionRate)
        .forEach(path -> edits.put(path, null));
    for (int count = 1 << random.nextInt(11); count > 0; count--) {
      edits.put(createPath(random), MemoryTrees.createFile(Long.toString(random.nextLong())));
    }
    return edits;
  }

  private static RepositoryPath createPath(Random random) {
    StringBuilder path =
        new StringBuilder(List.of("", "dir/", "dir/sub/", "dir-x/").get(random.nextInt(4)));
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      path.append(NAME_PARTS[random.nextInt(NAME_PARTS.length)]);
    }
    return RepositoryPath.of(path.toString());
  }
}
