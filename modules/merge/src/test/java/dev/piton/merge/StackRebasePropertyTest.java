package dev.piton.merge;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.merge.Fixtures.copyFile;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Resolution;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rebases random stacks with renames, lands, reverts and resolutions, and compares every draft of
 * the result with {@link ModelTree}. {@code -Dpiton.stack.seedCount} selects more cases.
 */
class StackRebasePropertyTest {
  /** The operations of a scenario's changes. */
  enum Workload {
    LINES,
    FILES,
    /**
     * As {@link #FILES}, and a draft's rename may replace a file, and a resolution may move one.
     */
    OVERWRITES
  }

  @ParameterizedTest
  @CsvSource({"FILES, 75", "LINES, 90", "OVERWRITES, 75"})
  void everyRebasedDraftHasTheEditsOfBothSides(Workload workload, int maxConflictPercent) {
    int seedCount = Integer.getInteger("piton.stack.seedCount", 2000);
    List<String> failures = new ArrayList<>();
    int conflictCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Scenario scenario = new Scenario(seed, workload);
      try {
        conflictCount += scenario.checkRebase() ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        failures.add("seed=" + seed + scenario.transcript + "\n" + e);
      }
    }
    assertThat(failures.stream().min(Comparator.comparingInt(String::length)))
        .as("shortest of %d failures", failures.size())
        .isEmpty();
    assertThat(conflictCount).isBetween(seedCount / 4, maxConflictPercent * seedCount / 100);
  }

  /** In these cases several files compete for a path, in more than one draft. */
  @ParameterizedTest
  @ValueSource(
      ints = {
        26882, 31500, 35828, 36006, 37152, 39848, 51808, 57882, 59317, 69194, 69300, 71381, 75177,
        81099, 88838, 91014, 103277, 105250, 126712, 132569, 133344, 158567
      })
  void rareCollisionIsResolved(int seed) {
    boolean hasConflict = new Scenario(seed, Workload.FILES).checkRebase();
    assertThat(new Scenario(seed, Workload.OVERWRITES).checkRebase() || hasConflict).isTrue();
  }

  private static final class Scenario extends MergeTestBase {
    private static final String MARKER_PREFIX = "marker";

    private final Random random;
    private final StringBuilder transcript = new StringBuilder();

    /** The base, and then each draft. */
    private final List<ModelTree> stackTrees = new ArrayList<>();

    private final List<ChangesetId> stackIds = new ArrayList<>();
    private final List<ModelTree> mainTrees = new ArrayList<>();

    /** The indexes in {@link #stackTrees} of the drafts that the rebase must apply. */
    private final List<Integer> appliedIndexes = new ArrayList<>();

    private final Workload workload;
    private final int sideChoice;
    private int uniqueNumber;
    private final List<Resolution> resolutions = new ArrayList<>();

    /** The files that a resolution has placed. Their identity may be uncertain afterwards. */
    private final Set<Integer> resolvedIds = new HashSet<>();

    Scenario(int seed, Workload workload) {
      this.workload = workload;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      sideChoice = random.nextInt(3);
    }

    /** Returns whether the rebase had a conflict. */
    boolean checkRebase() {
      createStack();
      ChangesetId onto = advanceMain();
      List<ModelTree> trees = new ArrayList<>(List.of(mainTrees.getLast()));
      for (int index : appliedIndexes) {
        trees.add(checkDraft(index, onto, trees.getLast()));
      }
      // The second request repeats the resolutions after their result is listed.
      for (int count = 0; count < 2; count++) {
        ChangesetId draft = resolveStack(stackIds.getLast(), onto, resolutions);
        for (ModelTree expected : trees.subList(1, trees.size()).reversed()) {
          checkMergedFiles(draft, expected, Set.of());
          draft = getParent(draft);
        }
        assertThat(draft).isEqualTo(onto);
      }
      return !resolutions.isEmpty();
    }

    /** Checks the merge of one draft onto {@code ours}, resolves it, and returns its tree. */
    private ModelTree checkDraft(int index, ChangesetId onto, ModelTree ours) {
      ModelTree base = stackTrees.get(index - 1);
      ModelTree theirs = stackTrees.get(index);
      Set<Integer> conflictIds = new HashSet<>();
      ModelTree expected = ours.mergeChange(base, theirs, conflictIds);
      RebasePreview preview = previewDraft(index, onto);
      ConflictException conflict = preview.conflict();
      if (conflict == null) {
        assertThat(conflictIds).as("unreported conflicts of draft %d", index).isEmpty();
        checkMergedFiles(preview.result(), expected, Set.of());
        return expected;
      }
      boolean mayConflict =
          !conflictIds.isEmpty()
              || !expected.findCollisions().isEmpty()
              || theirs.addsToRemovedDirectory(base, ours)
              || ours.addsToRemovedDirectory(base, theirs)
              || resolvedIds.stream()
                  .anyMatch(id -> !Objects.equals(base.files().get(id), theirs.files().get(id)));
      assertThat(mayConflict).as("the model has the conflict: %s", conflict).isTrue();
      assertThatThrownBy(() -> resolveStack(stackIds.getLast(), onto, resolutions))
          .isInstanceOfSatisfying(
              ConflictException.class,
              actual ->
                  assertThat(actual)
                      .extracting(ConflictException::getDraft, ConflictException::getConflicts)
                      .containsExactly(stackIds.get(index), conflict.getConflicts()));
      Set<Integer> reportedIds = collectReportedIds(conflict, List.of(base, ours, expected));
      assertThat(conflictIds).isSubsetOf(reportedIds);
      resolvedIds.addAll(reportedIds);
      Map<String, String> mergedFiles = new HashMap<>(readFiles(preview.result()));
      conflict.getPaths().forEach(path -> mergedFiles.remove(path.toString()));
      Set<Integer> placedIds = new HashSet<>();
      mergedFiles.values().stream().flatMap(Scenario::parseIds).forEach(placedIds::add);
      List<FileEdit> edits =
          conflict.getConflicts().stream()
              .flatMap(each -> createResolutions(each, placedIds))
              .toList();
      // The first conflicting draft need not be named.
      resolutions.addAll(
          Resolution.ofEdits(
              resolutions.isEmpty() && random.nextBoolean() ? null : stackIds.get(index), edits));
      RebasePreview resolved = previewDraft(index, onto);
      assertThat(resolved.conflict()).isNull();
      checkResolutions(resolved.result(), edits);
      checkMergedFiles(resolved.result(), expected, reportedIds);
      checkOurEditsAreVisible(resolved.result(), ours, base, conflict.getConflicts());
      return readTree(resolved.result());
    }

    private RebasePreview previewDraft(int index, ChangesetId onto) {
      return rewrites.previewRebase(
          ADMIN, stackIds.get(index), new Revision.Id(onto), resolutions, AuthorRights.DEFAULT);
    }

    /** A conflict concerns the files of its blobs, and those that are in the way of its path. */
    private Set<Integer> collectReportedIds(ConflictException error, List<ModelTree> trees) {
      Set<Integer> ids = new HashSet<>();
      for (ConflictException.Conflict conflict : error.getConflicts()) {
        Stream.of(conflict.base(), conflict.ours(), conflict.theirs(), conflict.merged())
            .filter(Objects::nonNull)
            .flatMap(blob -> parseIds(readBlob(blob)))
            .forEach(ids::add);
        ModelTree.File probe = new ModelTree.File(-1, conflict.path().toString(), List.of(), false);
        trees.stream()
            .flatMap(tree -> tree.files().values().stream())
            .filter(file -> probe.collidesWith(file) && !conflict.reason().equals("content"))
            .forEach(file -> ids.add(file.id()));
      }
      return ids;
    }

    private ModelTree readTree(ChangesetId draft) {
      Map<Integer, ModelTree.File> files = new TreeMap<>();
      for (ListPage.Entry entry :
          queries
              .listFiles(new Revision.Id(draft), RepositoryPath.ROOT, true, PageRequest.FIRST)
              .entries()) {
        if (!entry.path().toString().startsWith(MARKER_PREFIX)) {
          ModelTree.File file =
              ModelTree.File.parseText(
                  entry.path().toString(),
                  readBlob(entry.id()),
                  entry.mode() == FileMode.EXECUTABLE);
          assertThat(files.put(file.id(), file)).as("a second copy of %s", file).isNull();
        }
      }
      transcript.append("\nresult ").append(files.values());
      return new ModelTree(files);
    }

    private void createStack() {
      mainTrees.add(new ModelTree(Map.of()));
      for (int count = 0; count < 4; count++) {
        transcript.setLength(0);
        landFiles(createChange("base", mainTrees));
      }
      stackTrees.add(mainTrees.getLast());
      mainTrees.subList(0, mainTrees.size() - 1).clear();
      stackIds.add(readTip());
      int draftCount = 1 + random.nextInt(5);
      for (int index = 1; index <= draftCount; index++) {
        stackIds.add(createDraft(stackIds.getLast(), createChange("draft", stackTrees)));
        appliedIndexes.add(index);
      }
    }

    /**
     * Lands changes and lower drafts, and reverts some of those. Returns a changeset or a draft.
     */
    private ChangesetId advanceMain() {
      landFiles(createChange("main", mainTrees));
      while (appliedIndexes.size() > 1 && random.nextBoolean()) {
        int index = appliedIndexes.getFirst();
        ChangesetId rebased;
        try {
          rebased = rebaseDraft(stackIds.get(index));
        } catch (ConflictException _) {
          break;
        }
        ModelTree previous = mainTrees.getLast();
        ChangesetId landed = landDraft(rebased);
        mainTrees.add(
            previous.mergeChange(
                stackTrees.get(index - 1), stackTrees.get(index), new HashSet<>()));
        transcript.append("\nland ").append(index);
        checkMergedFiles(landed, mainTrees.getLast(), Set.of());
        if (random.nextInt(3) == 0) {
          transcript.append(" and revert");
          landRevert(landed);
          mainTrees.add(previous);
        } else {
          appliedIndexes.removeFirst();
        }
      }
      ChangesetId onto = createDraft(readTip(), createChange("main", mainTrees));
      return random.nextBoolean() ? onto : landDraft(onto);
    }

    /** Appends a tree to {@code history}. A marker file keeps each change from becoming empty. */
    private FileEdit[] createChange(String label, List<ModelTree> history) {
      ModelTree parent = history.getLast();
      ModelTree tree = parent;
      boolean editsOnlyLines = workload == Workload.LINES;
      for (int count = 1 + random.nextInt(editsOnlyLines ? 8 : 3); count > 0; count--) {
        ModelTree next = tree.mutateTree(random, uniqueNumber++, editsOnlyLines);
        tree = next.findCollisions().isEmpty() && !next.takesOverIdentity(history) ? next : tree;
      }
      if (workload == Workload.OVERWRITES && label.equals("draft") && random.nextInt(3) == 0) {
        tree = tree.overwriteFile(random, parent);
      }
      history.add(tree);
      transcript.append("\n").append(label).append(" ").append(tree.files().values());
      List<FileEdit> edits = tree.listEdits(parent);
      edits.add(writeText(MARKER_PREFIX + uniqueNumber++, ""));
      return edits.toArray(FileEdit[]::new);
    }

    /**
     * Keeps the draft's lines or main's, or deletes the file. It may also move that file, or keep
     * both of two that were added. {@code placedIds} keeps any file from getting two paths.
     */
    private Stream<FileEdit> createResolutions(
        ConflictException.Conflict conflict, Set<Integer> placedIds) {
      String path = conflict.path().toString();
      List<String> sides =
          Stream.ofNullable(conflict.merged())
              .flatMap(blob ->
                  Stream.of("$1", "$2")
                      .map(side ->
                          readBlob(blob)
                              .replaceAll("(?s)<{7} local\n(.*?)={7}\n(.*?)>{7} incoming\n", side)))
              .toList();
      List<String> texts = new ArrayList<>(sideChoice == 0 ? sides : sides.reversed());
      if (sideChoice == 2) {
        Collections.shuffle(texts, random);
      }
      boolean movesFile = workload == Workload.OVERWRITES && random.nextInt(3) == 0;
      List<FileEdit> edits = new ArrayList<>();
      String newPath = "resolved" + uniqueNumber++;
      for (String text : texts) {
        boolean isAtNewPath = movesFile && edits.isEmpty();
        if (edits.size() < (movesFile ? 2 : 1)
            && random.nextInt(12) > 0
            && placedIds.add(parseIds(text).findFirst().orElseThrow())) {
          edits.add(
              isAtNewPath && random.nextBoolean()
                  ? copyFile(path, newPath, text)
                  : writeText(isAtNewPath ? newPath : path, text));
        }
      }
      if (edits.stream().noneMatch(edit -> edit.path().equals(conflict.path()))) {
        edits.add(new FileEdit.Delete(conflict.path()));
      }
      transcript.append("\nresolve %s %s".formatted(path, conflict.reason()));
      return edits.stream();
    }

    /**
     * Each edit of ours is in the result or in a conflict, unless a resolution replaced its file.
     */
    private void checkOurEditsAreVisible(
        ChangesetId result,
        ModelTree ours,
        ModelTree base,
        List<ConflictException.Conflict> conflicts) {
      Set<String> hiddenLines = new HashSet<>(ours.collectLines());
      hiddenLines.removeAll(base.collectLines());
      readFiles(result).values().stream().flatMap(String::lines).forEach(hiddenLines::remove);
      conflicts.stream()
          .flatMap(conflict -> Stream.ofNullable(conflict.ours()))
          .flatMap(blob -> readBlob(blob).lines())
          .forEach(hiddenLines::remove);
      if (conflicts.stream().noneMatch(conflict -> conflict.reason().equals("file_directory"))) {
        assertThat(hiddenLines).as("hidden lines of ours").isEmpty();
      }
    }

    private void checkResolutions(ChangesetId draft, List<FileEdit> edits) {
      Map<String, String> files = readFiles(draft);
      for (FileEdit edit : edits) {
        assertThat(files.get(edit.path().toString()))
            .isEqualTo(
                edit instanceof FileEdit.Write write
                    ? new String(((FileEdit.Inline) write.content()).bytes(), UTF_8)
                    : null);
      }
    }

    /** A file without a conflict has the model's path, lines and mode, and no other file exists. */
    private void checkMergedFiles(ChangesetId draft, ModelTree expected, Set<Integer> reportedIds) {
      assertThat(
              queries
                  .listFiles(new Revision.Id(draft), RepositoryPath.ROOT, true, PageRequest.FIRST)
                  .entries())
          .filteredOn(entry -> !parseIds(readBlob(entry.id())).allMatch(reportedIds::contains))
          .map(entry -> entry.path() + " " + entry.mode() + " " + readBlob(entry.id()))
          .containsExactlyInAnyOrderElementsOf(
              expected.files().values().stream()
                  .filter(file -> !reportedIds.contains(file.id()))
                  .map(file -> file.path() + " " + file.getMode() + " " + file.formatText())
                  .toList());
    }

    private static Stream<Integer> parseIds(String text) {
      return text.lines()
          .filter(line -> Character.isDigit(line.charAt(0)))
          .map(line -> Integer.valueOf(line.substring(0, line.indexOf(' '))));
    }
  }
}
