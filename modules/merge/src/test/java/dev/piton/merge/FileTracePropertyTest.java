package dev.piton.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Traces files between random revisions of a history with renames, reverts and drafts. */
class FileTracePropertyTest {
  @Test
  void traceInvertsThatOfTheOppositeDirectionAndFindsEachFile() {
    for (int seed = 0; seed < Integer.getInteger("piton.stack.seedCount", 300); seed++) {
      new Scenario(seed).checkTraces();
    }
  }

  private static final class Scenario extends MergeTestBase {
    private final int seed;
    private final Random random;
    private final Map<ChangesetId, ModelTree> trees =
        new LinkedHashMap<>(Map.of(Changeset.GENESIS_ID, new ModelTree(Map.of())));

    /** The files that a changeset has removed. The trace of any other must succeed. */
    private final Set<Integer> removedIds = new HashSet<>();

    private int uniqueNumber;

    Scenario(int seed) {
      this.seed = seed;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
    }

    void checkTraces() {
      for (int count = 0; count < 40; count++) {
        addRevision();
      }
      for (int count = 0; count < 20; count++) {
        ChangesetId from = selectRevision();
        ChangesetId to = selectRevision();
        Map<RepositoryPath, RepositoryPath> paths = tracePaths(from, to);
        assertThat(tracePaths(to, from))
            .as("seed=%d", seed)
            .isEqualTo(RecordedRenames.invertPaths(paths));
        for (ModelTree.File file : getTree(from).files().values()) {
          ModelTree.File expected = getTree(to).files().get(file.id());
          RepositoryPath actual = paths.get(RepositoryPath.of(file.path()));
          if (actual != null || !removedIds.contains(file.id())) {
            assertThat(actual)
                .as("seed=%d file=%s", seed, file)
                .isEqualTo(expected == null ? null : RepositoryPath.of(expected.path()));
          }
        }
      }
    }

    private void addRevision() {
      boolean isDraft = random.nextInt(3) == 0;
      ChangesetId parent = isDraft ? selectRevision() : readTip();
      ModelTree base = getTree(parent);
      ModelTree tree =
          random.nextInt(5) == 0
              ? base.overwriteFile(random, base)
              : base.mutateTree(random, uniqueNumber++, false);
      if (!tree.findCollisions().isEmpty() || tree.equals(base)) {
        return;
      }
      FileEdit[] edits = tree.listEdits(base).toArray(FileEdit[]::new);
      ChangesetId id = isDraft ? createDraft(parent, edits) : landFiles(edits);
      recordRevision(id, base, tree);
      if (!isDraft && random.nextInt(4) == 0) {
        recordRevision(landRevert(id), tree, base);
      }
    }

    private void recordRevision(ChangesetId id, ModelTree parent, ModelTree tree) {
      trees.put(id, tree);
      parent.files().keySet().stream()
          .filter(file -> !tree.files().containsKey(file))
          .forEach(removedIds::add);
    }

    private ChangesetId selectRevision() {
      return List.copyOf(trees.keySet()).get(random.nextInt(trees.size()));
    }

    private ModelTree getTree(ChangesetId id) {
      return requireNonNull(trees.get(id));
    }

    private Map<RepositoryPath, RepositoryPath> tracePaths(ChangesetId from, ChangesetId to) {
      return FileTrace.traceFiles(
              getTree(from).listPaths("").stream()
                  .map(RepositoryPath::of)
                  .collect(Collectors.toSet()),
              Ancestry.readAncestry(repository, from),
              Ancestry.readAncestry(repository, to))
          .listPaths();
    }
  }
}
