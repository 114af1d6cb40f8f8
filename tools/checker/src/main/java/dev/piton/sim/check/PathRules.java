package dev.piton.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The model's own reading of the rules for paths. The root is the empty string. */
final class PathRules {
  private static final Set<String> RESERVED_NAMES = Set.of("", ".", "..", ".git", ".piton");
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_PATH_BYTES = 4096;

  private PathRules() {}

  static boolean isValid(String path) {
    for (String name : path.split("/", -1)) {
      if (RESERVED_NAMES.contains(name) || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
        return false;
      }
    }
    return path.indexOf('\0') < 0 && path.getBytes(UTF_8).length <= MAX_PATH_BYTES;
  }

  /** Returns the directories above {@code path}, from the root down. */
  static List<String> listAncestors(String path) {
    List<String> ancestors = new ArrayList<>();
    for (int end = path.isEmpty() ? -1 : 0; end >= 0; end = path.indexOf('/', end + 1)) {
      ancestors.add(path.substring(0, end));
    }
    return ancestors;
  }

  /** Removes duplicates, and paths that lie under another one. No path at all means the root. */
  static List<String> removeOverlaps(List<String> paths) {
    if (paths.size() <= 1) {
      return paths.isEmpty() ? List.of("") : paths;
    }
    Set<String> distinct = Set.copyOf(paths);
    return distinct.stream()
        .filter(path -> listAncestors(path).stream().noneMatch(distinct::contains))
        .toList();
  }

  static String joinPath(String directory, String name) {
    return directory.isEmpty() ? name : directory + "/" + name;
  }
}
