package dev.piton.sim.generate;

import dev.piton.sim.GitRepositories;
import dev.piton.sim.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/** The paths at the tip of a Git repository from which traces draw. Immutable. */
public final class PathCatalog {
  /** Three directories of this size make the mean checkout about 300 files. */
  private static final int MIN_JOB_DIRECTORY_FILES = 45;

  private static final int MAX_JOB_DIRECTORY_FILES = 220;
  private static final int DEEP_FILE_COUNT = 5000;

  private final List<String> files = new ArrayList<>();
  private final Map<String, Integer> fileCounts = new HashMap<>();
  private final List<String> jobDirectories;
  private final List<String> deepFiles;

  /** Lists the regular files, other than {@code .bin} files, at the tip of a repository. */
  public PathCatalog(Path gitDirectory) throws IOException {
    try (Repository repository = GitRepositories.open(gitDirectory);
        RevWalk commits = new RevWalk(repository);
        TreeWalk walk = new TreeWalk(repository)) {
      walk.addTree(commits.parseTree(GitRepositories.resolveTip(repository)));
      walk.setRecursive(true);
      while (walk.next()) {
        if ((walk.getRawMode(0) & FileMode.TYPE_MASK) == FileMode.TYPE_FILE
            && !walk.getPathString().endsWith(".bin")) {
          files.add(walk.getPathString());
        }
      }
    }
    if (files.isEmpty()) {
      throw new InvalidInputException(
          "repository=" + gitDirectory + " has no text file at its tip");
    }
    for (String file : files) {
      for (String parent = getParent(file); !parent.isEmpty(); parent = getParent(parent)) {
        fileCounts.merge(parent, 1, Integer::sum);
      }
    }
    int minFiles = Math.min(MIN_JOB_DIRECTORY_FILES, files.size() / 20);
    List<String> directories =
        fileCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= minFiles)
            .filter(entry -> entry.getValue() <= MAX_JOB_DIRECTORY_FILES)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    jobDirectories = directories.isEmpty() ? files : directories;
    Map<String, Long> depths = new HashMap<>();
    fileCounts
        .keySet()
        .forEach(path -> depths.put(path, path.chars().filter(c -> c == '/').count()));
    deepFiles =
        files.stream()
            .map(file -> Map.entry(file, depths.getOrDefault(getParent(file), -1L)))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(Math.clamp(files.size() / 100, 1, DEEP_FILE_COUNT))
            .map(Map.Entry::getKey)
            .toList();
  }

  /** Returns the number of listed files at or under {@code path}, which must exist. */
  public int getFileCount(String path) {
    return fileCounts.getOrDefault(path, 1);
  }

  /** Returns the files in tree order, so that neighbors share a module. */
  public List<String> getFiles() {
    return files;
  }

  public List<String> getJobDirectories() {
    return jobDirectories;
  }

  /**
   * Returns the largest directories that have at most {@code maxFileCount} files and a tenth of the
   * repository, without those below a thirtieth of that limit. They are disjoint.
   */
  List<String> listModules(int maxFileCount) {
    int limit = Math.min(maxFileCount, files.size() / 10);
    List<String> modules =
        fileCounts.keySet().stream()
            .filter(path -> getFileCount(path) <= limit && getFileCount(path) >= limit / 30)
            .filter(path -> fileCounts.getOrDefault(getParent(path), Integer.MAX_VALUE) > limit)
            .sorted()
            .toList();
    return modules.isEmpty() ? List.of(findJobPath(files.getFirst())) : modules;
  }

  /** Returns the deepest 1% of the files. */
  List<String> getDeepFiles() {
    return deepFiles;
  }

  /** Returns the largest job-sized directory around {@code file}, or the file if there is none. */
  String findJobPath(String file) {
    String path = file;
    while (fileCounts.getOrDefault(getParent(path), Integer.MAX_VALUE) <= MAX_JOB_DIRECTORY_FILES) {
      path = getParent(path);
    }
    return path;
  }

  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
