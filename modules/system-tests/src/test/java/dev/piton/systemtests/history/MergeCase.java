package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random edits, moves and mode changes on two sides. Every file keeps an identity, so the correct
 * merge is known without a diff or rename detection. Each state maps identities to files.
 */
final class MergeCase {
  private static final int SLOT_COUNT = 24;
  private static final int BASE_FILE_COUNT = 8;

  /** The first files have equal content, so only their names tell them apart. */
  private static final int TWIN_COUNT = 2;

  record File(String content, boolean isExecutable) {}

  /** A slot starts as one line, and is edited as a unit. */
  private record Version(String path, List<String> slots, boolean isExecutable) {
    Version withPath(String newPath) {
      return new Version(newPath, slots, isExecutable);
    }

    File toFile() {
      return new File(String.join("", slots), isExecutable);
    }
  }

  private static final class ConflictingChangesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ConflictingChangesException(String message) {
      super(message);
    }
  }

  private final String directory;
  private final Random random;
  private final Map<Integer, Version> base = new TreeMap<>();
  private final List<Map<Integer, Version>> mainStates = new ArrayList<>();
  private final List<Map<Integer, Version>> draftStates = new ArrayList<>();
  private int nextId = BASE_FILE_COUNT;

  MergeCase(String directory, long seed) {
    this.directory = directory;
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    for (int id = 0; id < BASE_FILE_COUNT; id++) {
      base.put(id, createVersion(id, id < TWIN_COUNT ? 0 : id));
    }
    for (List<Map<Integer, Version>> states : List.of(mainStates, draftStates)) {
      Map<Integer, Version> state = base;
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        state = mutateState(state);
        states.add(state);
      }
    }
  }

  Map<String, File> getBase() {
    return toFiles(base);
  }

  List<Map<String, File>> getMainSteps() {
    return mainStates.stream().map(MergeCase::toFiles).toList();
  }

  List<Map<String, File>> getDraftSteps() {
    return draftStates.stream().map(MergeCase::toFiles).toList();
  }

  private Version createVersion(int id, int contentId) {
    return new Version(
        pickDirectory() + "/f" + id,
        IntStream.range(0, SLOT_COUNT)
            .mapToObj(index -> directory + " file " + contentId + " line " + index + "\n")
            .toList(),
        random.nextInt(4) == 0);
  }

  private String pickDirectory() {
    return directory + "/d" + random.nextInt(3);
  }

  private Map<Integer, Version> mutateState(Map<Integer, Version> previous) {
    Map<Integer, Version> state = new TreeMap<>(previous);
    for (int count = 1 + random.nextInt(5); count > 0; count--) {
      int id = random.nextInt(BASE_FILE_COUNT);
      Version file = state.get(id);
      if (file == null) {
        continue;
      }
      switch (random.nextInt(16)) {
        case 0 -> state.remove(id);
        case 1, 2 -> state.put(id, new Version(file.path, file.slots, !file.isExecutable));
        case 3, 4 -> state.put(id, editSlot(file.withPath(pickDirectory() + "/f" + id)));
        case 5, 6 ->
            state.put(
                id, file.withPath(pickDirectory() + "/f" + id + (id < TWIN_COUNT ? "" : "-moved")));
        case 7 -> {
          String prefix = pickDirectory() + "/";
          String newPrefix = directory + "/m" + random.nextInt(2) + "/";
          state.replaceAll((_, other) -> other.withPath(other.path.replace(prefix, newPrefix)));
        }
        default -> state.put(id, editSlot(file));
      }
    }
    int id = nextId++;
    Version added = createVersion(id, id);
    state.put(id, random.nextBoolean() ? added : added.withPath(directory + "/f" + id));
    return state;
  }

  private Version editSlot(Version file) {
    List<String> slots = new ArrayList<>(file.slots);
    int index = random.nextInt(random.nextBoolean() ? 4 : SLOT_COUNT);
    String line = directory + " edit " + nextId++ + "\n";
    slots.set(
        index,
        switch (random.nextInt(4)) {
          case 0 -> "";
          case 1 -> slots.get(index) + line;
          default -> line;
        });
    return new Version(file.path, slots, file.isExecutable);
  }

  private static Map<String, File> toFiles(Map<Integer, Version> state) {
    Map<String, File> files = new TreeMap<>();
    state.forEach((_, file) -> files.put(file.path, file.toFile()));
    return files;
  }

  /**
   * Checks a merge in which each conflict kept both sides' lines. A file with no conflict at any of
   * its paths has every edit of both sides, and even one with a conflict has all of their new lines
   * if its contents were merged.
   */
  void checkNoEditVanished(Map<String, File> result, Set<String> conflictPaths, boolean isStack) {
    Map<Integer, Version> main = mainStates.getLast();
    Map<Integer, Version> draft = draftStates.getLast();
    Set<Integer> ids = new TreeSet<>(base.keySet());
    ids.addAll(main.keySet());
    ids.addAll(draft.keySet());
    Map<String, File> unexplained = new TreeMap<>(result);
    for (int id : ids) {
      Version original = base.get(id);
      Version ours = main.get(id);
      Version theirs = draft.get(id);
      // A stack is rebased draft by draft, so a conflict may be at any path that the file had.
      List<String> paths =
          Stream.concat(Stream.of(base, main), draftStates.stream())
              .map(state -> state.get(id))
              .filter(Objects::nonNull)
              .map(Version::path)
              .toList();
      if (paths.stream().anyMatch(conflictPaths::contains)) {
        if (original != null && ours != null && theirs != null) {
          checkNewLines(original, ours, theirs, paths, result);
        }
        paths.forEach(unexplained.keySet()::remove);
        continue;
      }
      Version lower = draftStates.getFirst().get(id);
      // An upper draft may change again what main and the lower draft changed alike. Draft by draft
      // that merges, in Git too.
      Version expected =
          isStack
              ? mergeVersions(lower, mergeVersions(original, ours, lower), theirs)
              : mergeVersions(original, ours, theirs);
      if (expected != null) {
        assertThat(unexplained.remove(expected.path))
            .as("path=%s", expected.path)
            .isEqualTo(expected.toFile());
      }
    }
    assertThat(unexplained).as("files that no side has").isEmpty();
  }

  private static void checkNewLines(
      Version original,
      Version ours,
      Version theirs,
      List<String> paths,
      Map<String, File> result) {
    List<String> lines =
        paths.stream()
            .map(result::get)
            .filter(Objects::nonNull)
            .flatMap(file -> file.content.lines())
            .toList();
    Stream.of(ours, theirs)
        .flatMap(version -> String.join("", version.slots).lines())
        .filter(line -> !original.slots.contains(line + "\n"))
        .forEach(line -> assertThat(lines).as("paths=%s", paths).contains(line));
  }

  private static @Nullable Version mergeVersions(
      @Nullable Version original, @Nullable Version ours, @Nullable Version theirs) {
    if (original == null || ours == null || theirs == null) {
      return selectChanged(original, ours, theirs);
    }
    Function<Function<Version, Object>, Object> merge =
        field ->
            Objects.requireNonNull(
                selectChanged(field.apply(original), field.apply(ours), field.apply(theirs)));
    return new Version(
        (String) merge.apply(Version::path),
        IntStream.range(0, SLOT_COUNT)
            .mapToObj(index -> (String) merge.apply(version -> version.slots.get(index)))
            .toList(),
        (Boolean) merge.apply(Version::isExecutable));
  }

  private static <T> @Nullable T selectChanged(
      @Nullable T original, @Nullable T ours, @Nullable T theirs) {
    if (Objects.equals(original, ours) || Objects.equals(ours, theirs)) {
      return theirs;
    }
    if (!Objects.equals(original, theirs)) {
      throw new ConflictingChangesException("ours=" + ours + " conflicts with theirs=" + theirs);
    }
    return ours;
  }
}
