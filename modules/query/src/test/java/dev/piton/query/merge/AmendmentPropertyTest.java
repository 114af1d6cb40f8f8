package dev.piton.query.merge;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.query.ConflictException;
import dev.piton.model.ChangesetId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Lands and reverts two versions of a change between random changes of main, and compares each
 * rebase of a stack on either version with {@link ModelTree}. {@code -Dpiton.stack.seedCount}
 * selects more cases.
 */
class AmendmentPropertyTest {
  @Test
  void everyRebaseHasTheNewestVersionAndTheEditsOfMain() {
    int seedCount = Integer.getInteger("piton.stack.seedCount", 2000);
    List<String> failures = new ArrayList<>();
    int conflictCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Scenario scenario = new Scenario(seed);
      try {
        conflictCount += scenario.checkRebase() ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        failures.add("seed=" + seed + scenario.transcript + "\n" + e);
      }
    }
    assertThat(failures.stream().min(Comparator.comparingInt(String::length)))
        .as("shortest of %d failures", failures.size())
        .isEmpty();
    assertThat(conflictCount).isLessThan(seedCount / 2);
  }

  private static final class Scenario extends MergeTestBase {
    private static final String MARKER_PREFIX = "marker";

    private final Random random;
    private final StringBuilder transcript = new StringBuilder();
    private final List<ModelTree> mainTrees = new ArrayList<>(List.of(new ModelTree(Map.of())));
    private int uniqueNumber;

    Scenario(int seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
    }

    /** Returns whether a rebase had a conflict. */
    boolean checkRebase() {
      try {
        checkVersions();
        return false;
      } catch (ConflictException _) {
        return true;
      }
    }

    private void checkVersions() {
      for (int count = 0; count < 6; count++) {
        transcript.setLength(0);
        landFiles(createChange("base", mainTrees));
      }
      ModelTree base = mainTrees.getLast();
      mainTrees.retainAll(List.of(base));
      List<ModelTree> trees = new ArrayList<>(List.of(base));
      FileEdit[] firstEdits = createChange("first", trees);
      ChangesetId first = createDraft(readTip(), firstEdits);
      ModelTree firstTree = trees.getLast();
      advanceMain();
      ChangesetId queued = rebaseDraft(first);
      if (random.nextBoolean()) {
        trees.add(withdrawFile(firstTree, base, trees));
      }
      createChange("second", trees);
      if (!isTraceable(trees.getLast(), firstTree, base)) {
        trees.set(trees.size() - 1, firstTree);
      }
      ModelTree secondTree = trees.getLast();
      // With the first version's marker, the second never undoes that as a whole.
      ChangesetId second =
          amendDraft(
              first,
              Stream.concat(
                      Stream.of(listEdits(secondTree, base)),
                      Stream.of(firstEdits[firstEdits.length - 1]))
                  .toArray(FileEdit[]::new));
      boolean isOnSecond = random.nextInt(3) > 0;
      ModelTree upperBase = isOnSecond ? secondTree : firstTree;
      trees = new ArrayList<>(isOnSecond ? trees : trees.subList(0, 2));
      ChangesetId upper =
          createDraft(
              isOnSecond ? second : first,
              createChange("upper on " + (isOnSecond ? "second" : "first"), trees));
      transcript.append("\nland first");
      landDraft(queued);
      ModelTree landBase = mainTrees.getLast();
      mainTrees.add(mergeChange(landBase, base, firstTree));
      // The land lacks each edit that main had made too.
      ModelTree landedVersion = mergeChange(base, landBase, mainTrees.getLast());
      advanceMain();
      boolean hasSecond = false;
      if (random.nextBoolean()) {
        ModelTree previous = mainTrees.getLast();
        ChangesetId rebased = rebaseDraft(second);
        transcript.append("\nland second");
        mainTrees.add(mergeChange(previous, landedVersion, secondTree));
        checkFiles(rebased, mainTrees.getLast());
        ChangesetId landed = landDraft(rebased);
        hasSecond = random.nextInt(3) == 0;
        if (!hasSecond) {
          transcript.append(" and revert");
          landRevert(landed);
          mainTrees.add(previous);
        }
        advanceMain();
      }
      ModelTree expected = mainTrees.getLast();
      ChangesetId parent = readTip();
      if (isOnSecond && !hasSecond && random.nextBoolean()) {
        transcript.append("\nrebase second");
        parent = rebaseDraft(second);
      }
      ChangesetId top = rebaseOnto(upper, parent);
      if (isOnSecond && !hasSecond) {
        expected = mergeChange(expected, landedVersion, secondTree);
      }
      checkFiles(getParent(top), expected);
      checkFiles(top, mergeChange(expected, upperBase, trees.getLast()));
    }

    /** Returns {@code tree} with one file as in {@code base}, if that has a free path. */
    private ModelTree withdrawFile(ModelTree tree, ModelTree base, List<ModelTree> history) {
      List<Integer> ids =
          history.stream().flatMap(each -> each.files().keySet().stream()).distinct().toList();
      Map<Integer, ModelTree.File> files = new TreeMap<>(tree.files());
      files.compute(ids.get(random.nextInt(ids.size())), (id, _) -> base.files().get(id));
      ModelTree result = new ModelTree(files);
      return result.findCollisions().isEmpty() && !result.takesOverIdentity(history)
          ? result
          : tree;
    }

    /** No record of {@code second} can name a file that {@code first} added, so its path must. */
    private static boolean isTraceable(ModelTree second, ModelTree first, ModelTree base) {
      return !second.takesOverIdentity(List.of(base))
          && first.files().values().stream()
              .filter(file -> !base.files().containsKey(file.id()))
              .noneMatch(file -> second.files().values().stream().anyMatch(file::collidesWith));
    }

    private void advanceMain() {
      if (random.nextInt(4) > 0) {
        landFiles(createChange("main", mainTrees));
      }
    }

    /** Appends a tree to {@code history}. */
    private FileEdit[] createChange(String label, List<ModelTree> history) {
      ModelTree parent = history.getLast();
      ModelTree tree = parent;
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        ModelTree next = tree.mutateTree(random, uniqueNumber++, false);
        tree = next.findCollisions().isEmpty() && !next.takesOverIdentity(history) ? next : tree;
      }
      history.add(tree);
      transcript.append("\n").append(label).append(" ").append(tree.files().values());
      return listEdits(tree, parent);
    }

    /** A marker file keeps each change from becoming empty. */
    private FileEdit[] listEdits(ModelTree tree, ModelTree parent) {
      List<FileEdit> edits = tree.listEdits(parent);
      String marker = MARKER_PREFIX + uniqueNumber++;
      edits.add(writeText(marker, marker));
      return edits.toArray(FileEdit[]::new);
    }

    /** Call this after the rebase has succeeded. */
    private static ModelTree mergeChange(ModelTree ours, ModelTree base, ModelTree theirs) {
      Set<Integer> conflictIds = new HashSet<>();
      ModelTree result = ours.mergeChange(base, theirs, conflictIds);
      assertThat(conflictIds).as("unreported conflicts").isEmpty();
      return result;
    }

    private void checkFiles(ChangesetId draft, ModelTree expected) {
      Map<String, String> files = new HashMap<>(readFiles(draft));
      files.keySet().removeIf(path -> path.startsWith(MARKER_PREFIX));
      assertThat(files)
          .isEqualTo(
              expected.files().values().stream()
                  .collect(Collectors.toMap(ModelTree.File::path, ModelTree.File::formatText)));
    }
  }
}
