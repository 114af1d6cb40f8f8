package dev.piton.search;

import dev.piton.api.FileEdit;
import dev.piton.api.query.FileSelection;
import dev.piton.model.RepositoryPath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random files, patterns and globs over one small vocabulary, so that they often match. */
public final class RandomSources {
  private static final List<String> NAMES =
      List.of(
          "src", "main", "Main.java", "BUILD", "pom.xml", "a*b", "k.txt", "été", "test", "Tester");
  private static final List<String> WORDS =
      List.of(
          "alpha",
          "Alpha",
          "BETA",
          "kelvin",
          "\u212aelvin",
          "te\u017ft",
          "test",
          "été",
          "ÉTÉ",
          "x",
          "42",
          " ",
          " ",
          "(",
          ".",
          "\n",
          "\n",
          "\r\n",
          "\ufeff");
  private static final List<String> PATTERN_PARTS =
      List.of(
          "alpha",
          "Alpha",
          "beta",
          "BETA",
          "kelvin",
          "test",
          "été",
          "x",
          "42",
          " ",
          "\\(",
          "\\.",
          ".",
          ".*",
          "\\w+",
          "[ab]",
          "[A-C]",
          "[^a]",
          "(?i)",
          "|",
          "^",
          "$",
          "\\b",
          "(alpha|BETA)",
          "(?:x42)?",
          "(?:test)+",
          "(?:ph){0,2}",
          "\\C",
          "\\x{feff}",
          "\\s");
  private static final List<String> GLOB_PARTS =
      List.of(
          "**",
          "**",
          "*",
          "src",
          "main",
          "*.java",
          "BUILD",
          "pom.???",
          "[a-m]*",
          "*est*",
          "été",
          "src**",
          "a*b",
          "[Tt]est*",
          "k\\.txt");

  private final Random random;

  public RandomSources(Random random) {
    this.random = random;
  }

  private String joinRandomly(List<String> parts, int maxCount, String separator) {
    return random
        .ints(1 + random.nextInt(maxCount), 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining(separator));
  }

  public String createPattern() {
    return joinRandomly(PATTERN_PARTS, 4, "");
  }

  public FileSelection createSelection() {
    List<String> globs =
        random.nextInt(3) == 0
            ? List.of()
            : Stream.generate(this::createGlob).limit(1 + random.nextInt(2)).toList();
    return switch (random.nextInt(6)) {
      case 0 ->
          new FileSelection(
              List.of(RepositoryPath.of("src")), List.of(), List.of(createGlob()), List.of());
      case 1 ->
          new FileSelection(
              List.of(), List.of(RepositoryPath.of("test")), List.of(":!" + createGlob()), globs);
      default -> FileSelection.ofGlobs(globs);
    };
  }

  private String createGlob() {
    return joinRandomly(GLOB_PARTS, 3, "/");
  }

  /** Adds, changes and deletes some of {@code paths}, which it updates. */
  public List<FileEdit> createEdits(int count, NavigableSet<String> paths) {
    Map<String, FileEdit> edits = new HashMap<>();
    while (edits.size() < count) {
      String path =
          random.nextInt(4) == 0
              ? "src/wide/Main" + random.nextInt(300) + ".java"
              : joinRandomly(NAMES, 4, "/");
      // Deleted paths stay in the set, so no file ever replaces a directory.
      if (paths.stream()
              .anyMatch(other -> other.startsWith(path + "/") || path.startsWith(other + "/"))
          || path.equals("src")
          || edits.containsKey(path)) {
        continue;
      }
      if (paths.contains(path) && random.nextInt(4) == 0 && paths.add(path + "\0deleted")) {
        edits.put(path, FileEdit.deleteFile(path));
      } else {
        paths.add(path);
        paths.remove(path + "\0deleted");
        edits.put(
            path,
            FileEdit.writeText(
                path,
                joinRandomly(WORDS, 1 << random.nextInt(9), "")
                    + (random.nextInt(20) == 0 ? "\0" : "")));
      }
    }
    return List.copyOf(edits.values());
  }
}
