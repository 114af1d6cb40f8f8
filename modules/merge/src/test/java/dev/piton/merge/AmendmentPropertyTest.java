package dev.piton.merge;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lands, reverts and resolves two versions of a change between random changes of main, and compares
 * each rebase of a stack on either version with {@link ModelTree}. {@code -Dpiton.stack.seedCount}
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

  /**
   * In these cases a new file replaces one that main deleted too, and both versions swap two files.
   */
  @ParameterizedTest
  @ValueSource(ints = {61493, 141268})
  void rareCaseMergesWithoutAConflict(int seed) {
    assertThat(new Scenario(seed).checkRebase()).isFalse();
  }

  /** What one draft of a rebase applies. */
  private record Edit(ModelTree base, ModelTree theirs) {}

  private static final class Scenario extends MergeTestBase {
    private static final String MARKER_PREFIX = "marker";

    private final Random random;
    private final StringBuilder transcript = new StringBuilder();
    private final List<ModelTree> mainTrees = new ArrayList<>(List.of(new ModelTree(Map.of())));
    private int uniqueNumber;

    Scenario(int seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
    }

    /** Returns whether a rebase had a conflict, which ends the scenario. */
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
      mainTrees.subList(0, mainTrees.size() - 1).clear();
      List<ModelTree> trees = new ArrayList<>(mainTrees);
      ChangesetId parent = readTip();
      List<Edit> edits = new ArrayList<>();
      if (random.nextInt(3) == 0) {
        parent = createDraft(parent, createChange("lower", trees));
        edits.add(new Edit(trees.getFirst(), trees.getLast()));
      }
      ModelTree base = trees.getLast();
      FileEdit[] firstFiles = createChange("first", trees);
      ChangesetId first = createDraft(parent, firstFiles);
      List<ModelTree> firstTrees = List.copyOf(trees);
      edits.add(new Edit(base, firstTrees.getLast()));
      advanceMain();
      List<ModelTree> queuedTrees = new ArrayList<>(List.of(mainTrees.getLast()));
      ChangesetId queued = checkStack("first", first, readTip(), queuedTrees, edits);

      ChangesetId second =
          createSecondVersion(first, firstFiles[firstFiles.length - 1], base, trees);
      // The land lacks each edit that main had made too.
      Edit amendment =
          new Edit(
              base.mergeChange(
                  queuedTrees.get(queuedTrees.size() - 2), queuedTrees.getLast(), new HashSet<>()),
              trees.getLast());
      boolean isOnSecond = random.nextInt(3) > 0;
      trees = new ArrayList<>(isOnSecond ? trees : firstTrees);
      ModelTree upperBase = trees.getLast();
      ChangesetId upper =
          createDraft(
              isOnSecond ? second : first,
              createChange("upper on " + (isOnSecond ? "second" : "first"), trees));
      transcript.append("\nland first");
      landDraft(queued);
      mainTrees.addAll(queuedTrees);
      advanceMain();
      boolean hasSecond = random.nextBoolean() && landSecondVersion(second, amendment);

      edits.clear();
      ChangesetId onto = readTip();
      if (isOnSecond && !hasSecond) {
        if (random.nextBoolean()) {
          onto = checkStack("second", second, onto, mainTrees, List.of(amendment));
        } else {
          edits.add(amendment);
        }
      }
      edits.add(new Edit(upperBase, trees.getLast()));
      checkStack("upper", upper, onto, mainTrees, edits);
    }

    /** With the first version's {@code marker}, the second never undoes that as a whole. */
    private ChangesetId createSecondVersion(
        ChangesetId first, FileEdit marker, ModelTree base, List<ModelTree> trees) {
      ModelTree firstTree = trees.getLast();
      if (random.nextBoolean()) {
        trees.add(withdrawFile(firstTree, base, trees));
      }
      createChange("second", trees);
      if (!isTraceable(trees.getLast(), firstTree, base)) {
        transcript.append(" is replaced by first");
        trees.add(firstTree);
      }
      return amendDraft(
          first,
          Stream.concat(Stream.of(listEdits(trees.getLast(), base)), Stream.of(marker))
              .toArray(FileEdit[]::new));
    }

    /** Returns false if it also reverts the land. */
    private boolean landSecondVersion(ChangesetId second, Edit amendment) {
      ModelTree previous = mainTrees.getLast();
      ChangesetId landed =
          landDraft(checkStack("second", second, readTip(), mainTrees, List.of(amendment)));
      boolean isKept = random.nextInt(3) == 0;
      transcript.append(isKept ? " and land" : " and land and revert");
      if (!isKept) {
        landRevert(landed);
        mainTrees.add(previous);
      }
      advanceMain();
      return isKept;
    }

    /**
     * Rebases {@code draft}, expects one draft for each of {@code edits}, and appends their trees
     * to {@code history}. After a conflict it checks the resolved stack, and throws the conflict.
     */
    private ChangesetId checkStack(
        String label,
        ChangesetId draft,
        ChangesetId onto,
        List<ModelTree> history,
        List<Edit> edits) {
      transcript.append("\nrebase ").append(label);
      Set<Integer> conflictIds = new HashSet<>();
      boolean mayConflict = false;
      for (Edit edit : edits) {
        ModelTree ours = history.getLast();
        history.add(ours.mergeChange(edit.base, edit.theirs, conflictIds));
        mayConflict |=
            !history.getLast().findCollisions().isEmpty()
                || !edit.base.findCollisions().isEmpty()
                || ours.addsToRemovedDirectory(edit.base, edit.theirs)
                || edit.theirs.addsToRemovedDirectory(edit.base, ours);
      }
      List<ModelTree> expectedTrees =
          history.subList(history.size() - edits.size(), history.size());
      ChangesetId top;
      try {
        top = rebaseOnto(draft, onto);
      } catch (ConflictException e) {
        assertThat(mayConflict || !conflictIds.isEmpty())
            .as("the model has a conflict: %s", e)
            .isTrue();
        List<Resolution> resolutions = new ArrayList<>();
        for (ConflictException conflict = e; !mayConflict && hasOnlyContentConflicts(conflict); ) {
          for (ConflictException.Conflict each : conflict.getConflicts()) {
            String text = readBlob(each.merged()).replaceAll("(?m)^[<=>]{7}.*\n", "");
            resolutions.add(
                new Resolution(conflict.getDraft(), writeText(each.path().toString(), text)));
          }
          try {
            checkDrafts(resolveStack(draft, onto, resolutions), onto, expectedTrees, conflictIds);
            break;
          } catch (ConflictException next) {
            assertThat(next.getDraft()).isNotEqualTo(conflict.getDraft());
            conflict = next;
          }
        }
        throw e;
      }
      assertThat(conflictIds).as("unreported conflicts").isEmpty();
      checkDrafts(top, onto, expectedTrees, conflictIds);
      return top;
    }

    private static boolean hasOnlyContentConflicts(ConflictException conflict) {
      return conflict.getConflicts().stream().allMatch(each -> each.reason().equals("content"));
    }

    /** A file that conflicts must be in each draft once, and every other as in the model. */
    private void checkDrafts(
        ChangesetId top,
        ChangesetId onto,
        List<ModelTree> expectedTrees,
        Set<Integer> conflictIds) {
      ChangesetId draft = top;
      for (ModelTree expected : expectedTrees.reversed()) {
        Map<String, String> files = new HashMap<>(readFiles(draft));
        files.keySet().removeIf(path -> path.startsWith(MARKER_PREFIX));
        for (int id : conflictIds) {
          if (!expected.files().containsKey(id)) {
            assertThat(files.values()).filteredOn(text -> text.startsWith(id + " ")).hasSize(1);
            files.values().removeIf(text -> text.startsWith(id + " "));
          }
        }
        assertThat(files)
            .isEqualTo(
                expected.files().values().stream()
                    .collect(Collectors.toMap(ModelTree.File::path, ModelTree.File::formatText)));
        draft = getParent(draft);
      }
      assertThat(draft).isEqualTo(onto);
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
  }
}
