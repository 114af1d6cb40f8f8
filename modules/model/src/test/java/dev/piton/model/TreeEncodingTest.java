package dev.piton.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TreeEncodingTest {
  @Property(tries = 20, seed = "20270108")
  void editsOfEncodedTreesGiveRootOfFreshBuild(@ForAll long seed) {
    Random random = new Random(seed);
    Map<TreeId, Tree> trees = new HashMap<>();
    Map<RepositoryPath, FileChange> files = new TreeMap<>();
    TreeId root = Tree.EMPTY_ID;
    for (int step = 0; step < 400; step++) {
      // Directory d0 becomes sharded, and sizes vary in the length of their encoding.
      int directory = random.nextInt(3);
      RepositoryPath path =
          RepositoryPath.of("d" + directory + "/é/f" + random.nextInt(directory == 0 ? 200 : 6));
      BlobId id = new BlobId(new Digest(random.nextLong(), 0, 0, 0));
      BlobRef blob = new BlobRef(id, random.nextInt(1 << random.nextInt(20)), null);
      FileChange file = new FileChange(path, new TreeValue.File(FileMode.FILE, blob), null);
      files.put(path, file);

      root =
          TreeEditor.applyChanges(
              treeId -> requireNonNull(trees.get(treeId)),
              root,
              List.of(file).iterator(),
              (object, tree) -> {
                assertThat(Tree.decode(object)).isEqualTo(tree);
                trees.put((TreeId) object.id(), tree);
              });

      assertThat(root)
          .isEqualTo(
              TreeEditor.applyChanges(
                  _ -> Tree.EMPTY, Tree.EMPTY_ID, files.values().iterator(), (_, _) -> {}));
    }
  }
}
