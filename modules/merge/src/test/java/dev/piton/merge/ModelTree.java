package dev.piton.merge;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.merge.Fixtures.createLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.FileEdit;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files that keep an id, which each of their lines names. The correct merge of two trees is
 * therefore known without a diff or rename detection.
 */
record ModelTree(Map<Integer, File> files) {
  static final int SLOT_COUNT = 4;
  private static final List<String> PATHS =
      List.of("a", "b", "c", "g", "a/x", "d", "d/x", "d/y", "d/e/x", "f/x", "f/y");

  /** Unchanged lines separate the slots, so only edits of the same slot conflict. */
  record File(int id, String path, List<String> slots, boolean isExecutable) {
    File withPath(String newPath) {
      return new File(id, newPath, slots, isExecutable);
    }

    File withSlot(int index, String value) {
      List<String> newSlots = new ArrayList<>(slots);
      newSlots.set(index, value);
      return new File(id, path, newSlots, isExecutable);
    }

    FileMode getMode() {
      return isExecutable ? FileMode.EXECUTABLE : FileMode.FILE;
    }

    String formatText() {
      return IntStream.range(0, SLOT_COUNT)
          .mapToObj(index ->
              id
                  + " slot "
                  + index
                  + " "
                  + slots.get(index)
                  + "\n"
                  + createLines(id + " after " + index, 4))
          .collect(Collectors.joining());
    }

    /** Inverts {@link #formatText}. */
    static File parseText(String path, String text, boolean isExecutable) {
      List<String> slots =
          text.lines()
              .filter(line -> line.contains(" slot "))
              .map(line -> line.replaceFirst("\\d+ slot \\d+ ", ""))
              .toList();
      return new File(Integer.parseInt(text, 0, text.indexOf(' '), 10), path, slots, isExecutable);
    }

    boolean collidesWith(File other) {
      return id != other.id
          && ((path + "/").startsWith(other.path + "/") || other.path.startsWith(path + "/"));
    }
  }

  /** Returns this tree after one random operation, which may leave two files at one path. */
  ModelTree mutateTree(Random random, int uniqueNumber, boolean editsOnlyLines) {
    Map<Integer, File> result = new TreeMap<>(files);
    String path = PATHS.get(random.nextInt(PATHS.size()));
    int operation = editsOnlyLines ? 7 + random.nextInt(6) : random.nextInt(16);
    if (files.size() < 3 || operation == 0) {
      result.put(
          uniqueNumber,
          new File(uniqueNumber, path, Collections.nCopies(SLOT_COUNT, "base"), false));
      return new ModelTree(result);
    }
    File file = List.copyOf(files.values()).get(random.nextInt(files.size()));
    File other = List.copyOf(files.values()).get(random.nextInt(files.size()));
    int slot = random.nextInt(SLOT_COUNT);
    switch (operation) {
      case 1 -> result.remove(file.id);
      case 2 -> result.put(file.id, new File(file.id, file.path, file.slots, !file.isExecutable));
      case 3, 4 -> result.put(file.id, file.withPath(path));
      case 5 -> {
        result.put(other.id, other.withPath(random.nextBoolean() ? file.path : path));
        result.put(file.id, file.withPath(other.path));
      }
      case 6 -> result.replaceAll((_, each) -> each.withPath(each.path.replace("d/", "f/")));
      case 7, 8 -> result.put(file.id, file.withSlot(slot, "base"));
      case 9, 10 -> result.put(file.id, file.withSlot(slot, "common"));
      default -> result.put(file.id, file.withSlot(slot, "edit " + uniqueNumber));
    }
    return new ModelTree(result);
  }

  /** Returns this tree after a file of {@code parent} is renamed over another, which it deletes. */
  ModelTree overwriteFile(Random random, ModelTree parent) {
    List<File> candidates = new ArrayList<>(files.values());
    Collections.shuffle(candidates, random);
    if (candidates.size() < 2 || !parent.files.containsKey(candidates.getFirst().id)) {
      return this;
    }
    File file = candidates.getFirst();
    File replaced = candidates.getLast();
    Map<Integer, File> result = new TreeMap<>(files);
    result.remove(replaced.id);
    result.put(file.id, file.withPath(replaced.path));
    return new ModelTree(result);
  }

  /** A new file that overwrites another, or has a deleted one's path, is that file to a merge. */
  boolean takesOverIdentity(List<ModelTree> history) {
    ModelTree parent = history.getLast();
    if (files.values().stream()
        .anyMatch(file ->
            !parent.files.containsKey(file.id) && parent.listPaths("").contains(file.path))) {
      return true;
    }
    return history.stream()
        .flatMap(old -> old.files.values().stream())
        .anyMatch(file -> !files.containsKey(file.id) && listPaths("").contains(file.path));
  }

  /** Returns the files that share a path with another, or are above or below one. */
  Set<Integer> findCollisions() {
    return files.values().stream()
        .filter(file -> files.values().stream().anyMatch(file::collidesWith))
        .map(File::id)
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether a file is new at a path whose directory {@code other} removed from the base.
   */
  boolean addsToRemovedDirectory(ModelTree base, ModelTree other) {
    return Stream.of("a/", "d/", "d/e/", "f/", "f/e/")
        .anyMatch(directory ->
            !base.listPaths(directory).isEmpty()
                && other.listPaths(directory).isEmpty()
                && !base.listPaths(directory).containsAll(listPaths(directory)));
  }

  List<String> listPaths(String prefix) {
    return files.values().stream().map(File::path).filter(path -> path.startsWith(prefix)).toList();
  }

  String getSlot(int id, int index) {
    return requireNonNull(files.get(id)).slots.get(index);
  }

  Set<String> collectLines() {
    return files.values().stream()
        .flatMap(file -> file.formatText().lines())
        .collect(Collectors.toSet());
  }

  /** Returns the edits from {@code parent} to this tree, with every rename recorded. */
  List<FileEdit> listEdits(ModelTree parent) {
    List<FileEdit> edits = new ArrayList<>();
    parent.listPaths("").stream()
        .filter(path -> !listPaths("").contains(path))
        .forEach(path -> edits.add(deleteFile(path)));
    for (File file : files.values()) {
      File old = parent.files.get(file.id);
      if (!file.equals(old)) {
        edits.add(
            new FileEdit.Write(
                RepositoryPath.of(file.path),
                new FileEdit.Inline(file.formatText().getBytes(UTF_8)),
                file.getMode(),
                old == null || old.path.equals(file.path) ? null : RepositoryPath.of(old.path)));
      }
    }
    return edits;
  }

  /** Applies a change onto this tree. A file that conflicts is left out, and added to the set. */
  ModelTree mergeChange(ModelTree base, ModelTree theirs, Set<Integer> conflictIds) {
    Map<Integer, File> result = new TreeMap<>();
    Stream.of(this, base, theirs)
        .flatMap(tree -> tree.files.keySet().stream())
        .forEach(id -> {
          File file =
              mergeFile(
                  base.files.get(id),
                  files.get(id),
                  theirs.files.get(id),
                  () -> conflictIds.add(id));
          if (file != null && !conflictIds.contains(id)) {
            result.put(id, file);
          }
        });
    return new ModelTree(result);
  }

  private static @Nullable File mergeFile(
      @Nullable File base, @Nullable File ours, @Nullable File theirs, Runnable onConflict) {
    if (base == null || ours == null || theirs == null) {
      return selectChanged(
              Optional.ofNullable(base),
              Optional.ofNullable(ours),
              Optional.ofNullable(theirs),
              onConflict)
          .orElse(null);
    }
    return new File(
        base.id,
        selectChanged(base.path, ours.path, theirs.path, onConflict),
        IntStream.range(0, SLOT_COUNT)
            .mapToObj(index ->
                selectChanged(
                    base.slots.get(index),
                    ours.slots.get(index),
                    theirs.slots.get(index),
                    onConflict))
            .toList(),
        selectChanged(base.isExecutable, ours.isExecutable, theirs.isExecutable, onConflict));
  }

  static <T> T selectChanged(T base, T ours, T theirs, Runnable onConflict) {
    if (!base.equals(ours) && !base.equals(theirs) && !ours.equals(theirs)) {
      onConflict.run();
    }
    return base.equals(ours) ? theirs : ours;
  }
}
