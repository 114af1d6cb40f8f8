package dev.piton.query.merge;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.copyFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.PageRequest;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
  @CsvSource({"FILES, 75, 4", "LINES, 90, 0", "OVERWRITES, 75, 20"})
  void everyRebasedDraftHasTheEditsOfBothSides(
      Workload workload, int maxConflictPercent, int maxRefusalsPer10000) {
    int seedCount = Integer.getInteger("piton.stack.seedCount", 2000);
    List<String> failures = new ArrayList<>();
    int conflictCount = 0;
    int refusalCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Scenario scenario = new Scenario(seed, workload);
      try {
        conflictCount += scenario.checkRebase() ? 1 : 0;
        refusalCount += scenario.isRefused ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        failures.add("seed=" + seed + scenario.transcript + "\n" + e);
      }
    }
    assertThat(failures.stream().min(Comparator.comparingInt(String::length)))
        .as("shortest of %d failures", failures.size())
        .isEmpty();
    assertThat(conflictCount).isBetween(seedCount / 4, maxConflictPercent * seedCount / 100);
    assertThat(refusalCount).isLessThanOrEqualTo(maxRefusalsPer10000 * seedCount / 10_000);
  }

  /** In these cases, one resolution takes the only free path of another file in a lower draft. */
  @ParameterizedTest
  @ValueSource(ints = {26882, 69194, 75177})
  void fileStaysAtItsPathUntilTheResolvedOneIsFree(int seed) {
    checkAcceptedResolution(Workload.FILES, seed);
  }

  /**
   * In these cases, a file that only lower drafts have conflicts at the path of another conflict.
   */
  @ParameterizedTest
  @ValueSource(
      ints = {36006, 37152, 39848, 51808, 59317, 69300, 71381, 81099, 88838, 91014, 103277, 132569})
  void twoConflictsShareAPath(int seed) {
    checkAcceptedResolution(Workload.FILES, seed);
  }

  /**
   * In these cases, a file that shares a resolution is in the way of another, or no longer
   * conflicts in a middle draft. In the last, a new file collides with one that main moved.
   */
  @ParameterizedTest
  @CsvSource({
    "FILES, 133344",
    "OVERWRITES, 126712",
    "OVERWRITES, 158567",
    "OVERWRITES, 105250",
    "OVERWRITES, 57882"
  })
  void fileWithASharedResolutionIsInEveryDraft(Workload workload, int seed) {
    checkAcceptedResolution(workload, seed);
  }

  private static void checkAcceptedResolution(Workload workload, int seed) {
    Scenario scenario = new Scenario(seed, workload);
    assertThat(scenario.checkRebase()).isTrue();
    assertThat(scenario.isRefused).isFalse();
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
    private boolean isRefused;

    Scenario(int seed, Workload workload) {
      this.workload = workload;
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      sideChoice = 1 + random.nextInt(3);
    }

    /** Returns whether the rebase had a conflict. */
    boolean checkRebase() {
      createStack();
      ChangesetId onto = advanceMain();
      Set<Integer> conflictIds = new HashSet<>();
      Set<Integer> collidingIds = new HashSet<>();
      boolean mayConflict = false;
      List<ModelTree> expectedTrees = new ArrayList<>();
      ModelTree tree = mainTrees.getLast();
      for (int index : appliedIndexes) {
        ModelTree base = stackTrees.get(index - 1);
        ModelTree theirs = stackTrees.get(index);
        mayConflict |=
            theirs.addsToRemovedDirectory(base, tree) || tree.addsToRemovedDirectory(base, theirs);
        tree = tree.mergeChange(base, theirs, conflictIds);
        collidingIds.addAll(tree.findCollisions());
        collidingIds.addAll(listBlockedIds(tree, theirs, conflictIds));
        expectedTrees.add(tree);
      }

      List<ConflictException.Conflict> conflicts = List.of();
      ChangesetId top;
      try {
        top = rebaseOnto(stackIds.getLast(), onto);
      } catch (ConflictException e) {
        conflicts = e.getConflicts();
        FileEdit[] resolutions =
            conflicts.stream().flatMap(this::createResolutions).toArray(FileEdit[]::new);
        assertThat(mayConflict || !conflictIds.isEmpty() || !collidingIds.isEmpty())
            .as("the model has a conflict")
            .isTrue();
        try {
          top = rebaseOnto(stackIds.getLast(), onto, resolutions);
        } catch (PitonException refusal) {
          checkRefusal(refusal, expectedTrees, conflicts, conflictIds);
          return true;
        }
        assertThat(readFiles(rebaseOnto(stackIds.getLast(), onto, resolutions)))
            .as("the repeated resolution")
            .isEqualTo(readFiles(top));
        checkResolutions(top, resolutions);
        checkMainEditsAreVisible(top, conflicts);
      }
      Set<Integer> reportedIds =
          conflicts.stream()
              .flatMap(conflict ->
                  Stream.of(conflict.base(), conflict.ours(), conflict.theirs(), conflict.merged()))
              .filter(Objects::nonNull)
              .flatMap(blob -> parseIds(readBlob(blob)))
              .collect(Collectors.toCollection(HashSet::new));
      List<ChangesetId> drafts = new ArrayList<>();
      for (ChangesetId draft = top; !draft.equals(onto); draft = getParent(draft)) {
        drafts.addFirst(draft);
      }
      drafts.forEach(this::recordDraft);
      // A conflict also concerns main's file at its path, and the files that are in its way.
      for (ConflictException.Conflict conflict : conflicts) {
        ModelTree.File probe = new ModelTree.File(-1, conflict.path().toString(), List.of(), false);
        Stream.concat(Stream.of(mainTrees.getLast()), expectedTrees.stream())
            .flatMap(each -> each.files().values().stream())
            .filter(file ->
                probe.collidesWith(file)
                    && (conflictIds.contains(file.id())
                        || collidingIds.contains(file.id())
                        || !conflict.reason().equals("content")))
            .forEach(file -> reportedIds.add(file.id()));
      }
      List<String> conflictPaths = conflicts.stream().map(each -> each.path().toString()).toList();
      assertThat(drafts).hasSameSizeAs(appliedIndexes);
      for (int id : listDeletedIds()) {
        if (conflictPaths.contains(findLastPath(id))
            && !reportedIds.contains(id)
            && (conflictIds.contains(id)
                || (workload == Workload.OVERWRITES
                    && (mayConflict || collidingIds.contains(id))))) {
          checkDeletedFromFirstConflict(drafts, expectedTrees, id);
          reportedIds.add(id);
        }
      }
      assertThat(conflictIds).isSubsetOf(reportedIds);
      for (int index = 0; index < drafts.size(); index++) {
        checkMergedFiles(drafts.get(index), expectedTrees.get(index), reportedIds);
      }
      boolean hasOnlyContentConflicts =
          conflicts.stream().allMatch(conflict -> conflict.reason().equals("content"));
      checkPrefixes(drafts, hasOnlyContentConflicts);
      checkNoDuplicates(drafts);
      if (hasOnlyContentConflicts) {
        conflictIds.forEach(id -> checkMergedSlots(drafts, id));
      }
      return !conflicts.isEmpty();
    }

    private void recordDraft(ChangesetId draft) {
      transcript.append("\nresult");
      new TreeMap<>(readFiles(draft))
          .forEach((path, text) -> {
            if (!path.startsWith(MARKER_PREFIX)) {
              transcript.append(" " + path + "=" + parseIds(text).distinct().toList());
            }
          });
    }

    /**
     * Returns the files at main's path of a file that conflicts. {@code tree} omits that file,
     * although it is still there unless the stack has deleted it, or alone has moved it.
     */
    private List<Integer> listBlockedIds(
        ModelTree tree, ModelTree theirs, Set<Integer> conflictIds) {
      return mainTrees.getLast().files().values().stream()
          .filter(file -> conflictIds.contains(file.id()) && theirs.files().containsKey(file.id()))
          .filter(file ->
              findPath(theirs, file.id()).equals(findPath(stackTrees.getFirst(), file.id()))
                  || (workload == Workload.OVERWRITES
                      && !findPath(stackTrees.getFirst(), file.id())
                          .equals(Optional.of(file.path()))))
          .flatMap(file -> tree.files().values().stream().filter(file::collidesWith))
          .map(ModelTree.File::id)
          .toList();
    }

    /** Returns the stack's files that both sides lack in the end. No reported blob names them. */
    private Set<Integer> listDeletedIds() {
      return stackTrees.stream()
          .flatMap(tree -> tree.files().keySet().stream())
          .filter(id -> !mainTrees.getLast().files().containsKey(id))
          .filter(id -> !stackTrees.getLast().files().containsKey(id))
          .collect(Collectors.toSet());
    }

    /** The file is as in the model up to a draft, and absent from there on. */
    private void checkDeletedFromFirstConflict(
        List<ChangesetId> drafts, List<ModelTree> expectedTrees, int id) {
      boolean isDeleted = false;
      for (int index = 0; index < drafts.size(); index++) {
        ModelTree.File file = expectedTrees.get(index).files().get(id);
        Map<String, String> files = new HashMap<>(readFiles(drafts.get(index)));
        files.values().removeIf(text -> parseIds(text).noneMatch(each -> each == id));
        isDeleted |= file != null && files.isEmpty();
        assertThat(files)
            .as("file %d in draft %d", id, index)
            .isEqualTo(
                isDeleted || file == null ? Map.of() : Map.of(file.path(), file.formatText()));
      }
    }

    private String findLastPath(int id) {
      return stackTrees.reversed().stream()
          .flatMap(tree -> findPath(tree, id).stream())
          .findFirst()
          .orElseThrow();
    }

    private static Optional<String> findPath(ModelTree tree, int id) {
      return Optional.ofNullable(tree.files().get(id)).map(ModelTree.File::path);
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

    /** May move the resolved file, or one of two that were added, to a new path. */
    private Stream<FileEdit> createResolutions(ConflictException.Conflict conflict) {
      FileEdit edit = resolveConflict(conflict);
      if (workload != Workload.OVERWRITES
          || !(edit instanceof FileEdit.Write write)
          || random.nextInt(3) > 0) {
        return Stream.of(edit);
      }
      String path = conflict.path().toString();
      String text = new String(((FileEdit.Inline) write.content()).bytes(), UTF_8);
      FileEdit remainder = new FileEdit.Delete(conflict.path());
      if (conflict.base() == null && conflict.ours() != null && conflict.theirs() != null) {
        boolean movesOurs = random.nextBoolean();
        text = readBlob(movesOurs ? conflict.ours() : conflict.theirs());
        remainder = writeText(path, readBlob(movesOurs ? conflict.theirs() : conflict.ours()));
      }
      String target = "resolved" + uniqueNumber++;
      boolean isRecorded = random.nextBoolean();
      transcript.append(
          " to %s=%s%s"
              .formatted(
                  target, parseIds(text).distinct().toList(), isRecorded ? " with copy_from" : ""));
      return Stream.of(
          remainder, isRecorded ? copyFile(path, target, text) : writeText(target, text));
    }

    /**
     * The refusal names a lower draft. That has other files at every path of a file, or a conflict
     * that only the resolution of two files at one path decides.
     */
    private void checkRefusal(
        PitonException refusal,
        List<ModelTree> expectedTrees,
        List<ConflictException.Conflict> conflicts,
        Set<Integer> conflictIds) {
      Matcher matcher =
          Pattern.compile("holds another file in the lower draft=(\\w+);")
              .matcher(String.valueOf(refusal.getMessage()));
      if (!matcher.find()) {
        throw refusal;
      }
      int index = stackIds.indexOf(ChangesetId.parse(matcher.group(1)));
      assertThat(index).isIn(appliedIndexes).isNotEqualTo(appliedIndexes.getLast());
      ModelTree main = mainTrees.getLast();
      List<ModelTree.File> occupants =
          Stream.of(expectedTrees.get(appliedIndexes.indexOf(index)), main)
              .flatMap(tree -> tree.files().values().stream())
              .toList();
      boolean lacksPath =
          Stream.of(stackTrees.get(index), main)
              .flatMap(tree -> tree.files().keySet().stream())
              .anyMatch(id ->
                  Stream.concat(stackTrees.stream(), Stream.of(main))
                      .flatMap(tree -> Stream.ofNullable(tree.files().get(id)))
                      .allMatch(file -> occupants.stream().anyMatch(file::collidesWith)));
      boolean needsSharedResolution =
          conflicts.stream()
              .filter(conflict -> conflict.reason().equals("add_add"))
              .flatMap(conflict -> Stream.ofNullable(conflict.merged()))
              .flatMap(blob -> parseIds(readBlob(blob)))
              .anyMatch(conflictIds::contains);
      assertThat(lacksPath || needsSharedResolution).as("%s", refusal).isTrue();
      isRefused = true;
    }

    /** Takes the draft's lines, main's or both, or deletes the file. */
    private FileEdit resolveConflict(ConflictException.Conflict conflict) {
      int choice = conflict.merged() == null || random.nextInt(6) == 0 ? 0 : sideChoice;
      transcript.append(
          "\nresolve %s %s by %d".formatted(conflict.path(), conflict.reason(), choice));
      if (choice == 0) {
        return new FileEdit.Delete(conflict.path());
      }
      return writeText(
          conflict.path().toString(),
          readBlob(conflict.merged())
              .replaceAll(
                  "(?s)<{7} local\n(.*?)={7}\n(.*?)>{7} incoming\n",
                  List.of("$1$2", "$1", "$2").get(choice % 3)));
    }

    /**
     * Each edit of main is in the result or in a conflict, unless a resolution replaced its file.
     */
    private void checkMainEditsAreVisible(
        ChangesetId top, List<ConflictException.Conflict> conflicts) {
      Set<String> hiddenLines = new HashSet<>(mainTrees.getLast().collectLines());
      stackTrees.forEach(tree -> hiddenLines.removeAll(tree.collectLines()));
      hiddenLines.removeAll(readLines(top));
      conflicts.stream()
          .flatMap(conflict -> Stream.ofNullable(conflict.ours()))
          .flatMap(blob -> readBlob(blob).lines())
          .forEach(hiddenLines::remove);
      if (conflicts.stream().noneMatch(conflict -> conflict.reason().equals("file_directory"))) {
        assertThat(hiddenLines).as("hidden lines of main").isEmpty();
      }
    }

    private void checkResolutions(ChangesetId top, FileEdit[] resolutions) {
      Map<String, String> files = readFiles(top);
      for (FileEdit edit : resolutions) {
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

    /** A line of the top is in each lower draft if main has it, or if that draft had it. */
    private void checkPrefixes(List<ChangesetId> drafts, boolean hasOnlyContentConflicts) {
      Set<String> topLines = readLines(drafts.getLast());
      Set<String> mainLines = new HashSet<>(mainTrees.getLast().collectLines());
      mainLines.retainAll(topLines);
      Set<String> stackLines = new HashSet<>();
      Set<String> editedSlots = new HashSet<>();
      for (int index = 0; index < drafts.size(); index++) {
        Set<String> oldLines = stackTrees.get(appliedIndexes.get(index) - 1).collectLines();
        Set<String> newLines = stackTrees.get(appliedIndexes.get(index)).collectLines();
        mainLines.removeIf(line -> oldLines.contains(line) && !newLines.contains(line));
        Set<String> lines = readLines(drafts.get(index));
        assertThat(mainLines)
            .as("main's lines that draft %d lacks", index)
            .filteredOn(line -> !lines.contains(line))
            .isEmpty();
        newLines.stream()
            .filter(line -> !oldLines.contains(line))
            .forEach(line -> editedSlots.add(parseSlot(line)));
        Set<String> draftLines = new HashSet<>(topLines);
        draftLines.removeIf(oldLines::contains);
        appliedIndexes
            .subList(index, drafts.size())
            .forEach(upper -> draftLines.retainAll(stackTrees.get(upper).collectLines()));
        stackLines.addAll(draftLines);
        assertThat(stackLines)
            .as("the stack's lines that draft %d lacks", index)
            .filteredOn(line -> !lines.contains(line))
            .isEmpty();
        for (String line : topLines) {
          // A later edit of a slot that has conflicted moves down with the resolution.
          boolean mayMoveDown = !newLines.contains(line) && editedSlots.contains(parseSlot(line));
          if (hasOnlyContentConflicts
              && !mayMoveDown
              && line.contains("edit")
              && !mainTrees.getLast().collectLines().contains(line)) {
            assertThat(lines.contains(line))
                .as("draft %d has line=%s", index, line)
                .isEqualTo(newLines.contains(line));
          }
        }
      }
    }

    /** A lower draft has a file twice only if the resolutions do. */
    private void checkNoDuplicates(List<ChangesetId> drafts) {
      Map<Integer, Long> topCounts = countCopies(drafts.getLast());
      for (ChangesetId draft : drafts) {
        countCopies(draft)
            .forEach((id, count) ->
                assertThat(count)
                    .as("copies of file %d", id)
                    .isLessThanOrEqualTo(topCounts.getOrDefault(id, 1L)));
      }
    }

    private Map<Integer, Long> countCopies(ChangesetId draft) {
      return readFiles(draft).values().stream()
          .flatMap(text -> parseIds(text).distinct())
          .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    }

    /** In a file that conflicts, each slot without a conflict merges draft by draft. */
    private void checkMergedSlots(List<ChangesetId> drafts, int id) {
      if (!Stream.concat(stackTrees.stream(), Stream.of(mainTrees.getLast()))
          .allMatch(tree -> tree.files().containsKey(id))) {
        return;
      }
      List<Set<String>> draftLines = drafts.stream().map(this::readLines).toList();
      for (int slot = 0; slot < ModelTree.SLOT_COUNT; slot++) {
        String prefix = id + " slot " + slot + " ";
        AtomicBoolean hasConflict = new AtomicBoolean();
        List<String> expectedLines = new ArrayList<>();
        String value = mainTrees.getLast().getSlot(id, slot);
        for (int index : appliedIndexes) {
          value =
              ModelTree.selectChanged(
                  stackTrees.get(index - 1).getSlot(id, slot),
                  value,
                  stackTrees.get(index).getSlot(id, slot),
                  () -> hasConflict.set(true));
          expectedLines.add(prefix + value);
        }
        boolean isKept = draftLines.getLast().stream().anyMatch(line -> line.startsWith(prefix));
        for (int index = 0; isKept && !hasConflict.get() && index < drafts.size(); index++) {
          assertThat(draftLines.get(index))
              .as("draft %d", index)
              .filteredOn(line -> line.startsWith(prefix))
              .containsExactly(expectedLines.get(index));
        }
      }
    }

    private Set<String> readLines(ChangesetId draft) {
      return readFiles(draft).values().stream().flatMap(String::lines).collect(Collectors.toSet());
    }

    private static String parseSlot(String line) {
      return line.replaceFirst("( slot \\d+) .*", "$1");
    }

    private static Stream<Integer> parseIds(String text) {
      return text.lines()
          .filter(line -> Character.isDigit(line.charAt(0)))
          .map(line -> Integer.valueOf(line.substring(0, line.indexOf(' '))));
    }
  }
}
