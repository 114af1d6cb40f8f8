package dev.piton.sim.bench;

import dev.piton.model.PitonException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The files at the tip according to Git, and how many each directory has beneath it. */
record FileCatalog(List<String> files, Map<String, Integer> fileCountByDirectory) {
  static FileCatalog read(GitOrigin origin) throws IOException, InterruptedException {
    List<String> files =
        splitFields(origin.runGit("ls-tree", "-rz", "--name-only", GitOrigin.MAIN));
    Map<String, Integer> fileCountByDirectory = new TreeMap<>();
    for (String file : files) {
      for (int end = file.indexOf('/'); end >= 0; end = file.indexOf('/', end + 1)) {
        fileCountByDirectory.merge(file.substring(0, end), 1, Integer::sum);
      }
    }
    if (fileCountByDirectory.isEmpty()) {
      throw PitonException.invalidRequest("the repository has no directory to query");
    }
    return new FileCatalog(files, fileCountByDirectory);
  }

  /** Splits the output of a Git command with {@code -z}. */
  static List<String> splitFields(String text) {
    return Stream.of(text.split("\0", -1)).filter(field -> !field.isEmpty()).toList();
  }

  /** Returns disjoint directories with at most {@code fileCount} files, largest first. */
  List<String> selectDirectories(int fileCount) {
    List<String> paths = new ArrayList<>();
    int remainingCount = fileCount;
    for (Map.Entry<String, Integer> entry :
        fileCountByDirectory.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList()) {
      if (entry.getValue() <= remainingCount
          && paths.stream().noneMatch(path -> entry.getKey().startsWith(path + "/"))) {
        paths.add(entry.getKey());
        remainingCount -= entry.getValue();
      }
    }
    return paths;
  }
}
