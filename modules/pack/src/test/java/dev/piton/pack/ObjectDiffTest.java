package dev.piton.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Want;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectDiffTest {
  private final InMemoryRepository repository = new InMemoryRepository();

  /** Every file's content is unique, so no object occurs at two paths. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void listsTheDifferenceOfTwoFullWalks(long seed) {
    Random random = new Random(seed);
    Set<String> paths = new HashSet<>();
    List<TreeId> roots = new ArrayList<>(List.of(Tree.EMPTY_ID));
    for (int step = 0; step < 25; step++) {
      Map<String, FileEdit> edits = new TreeMap<>();
      for (int count = 1 << random.nextInt(10); count > 0; count--) {
        // Directories grow and shrink across the width at which they are sharded.
        String path =
            "d"
                + random.nextInt(3)
                + "/"
                + (random.nextInt(8) == 0 ? "e/" : "")
                + "f"
                + random.nextInt(400);
        String text = (path + "@" + step + " ").repeat(random.nextInt(500) == 0 ? 200_000 : 1);
        edits.put(
            path,
            paths.contains(path) && random.nextBoolean()
                ? FileEdit.deleteFile(path)
                : FileEdit.writeText(path, text));
      }
      paths.addAll(edits.keySet());
      paths.removeIf(path -> edits.get(path) instanceof FileEdit.Delete);
      roots.add(repository.landFiles(List.copyOf(edits.values())).root());

      TreeId other = roots.get(random.nextInt(roots.size()));
      assertDifference(roots.get(step), roots.getLast());
      assertDifference(roots.getLast(), other);
    }
  }

  private void assertDifference(TreeId base, TreeId target) {
    Set<ObjectId> expected = walkRoot(target);
    expected.removeAll(walkRoot(base));
    expected.remove(Tree.EMPTY_ID);
    Set<ObjectId> actual = new HashSet<>();
    ObjectDiff.listObjects(repository::readObject, base, target, 1, item -> actual.add(item.id()));
    assertThat(actual).isEqualTo(expected);
  }

  private Set<ObjectId> walkRoot(TreeId root) {
    Set<ObjectId> ids = new HashSet<>();
    repository.fetch(
        List.of(new Want.Walk(root, PathSelection.ALL, Want.Depth.CONTENT)),
        object -> ids.add(object.id()));
    return ids;
  }
}
