package dev.piton.git;

import dev.piton.api.Repository;
import dev.piton.git.GitTreeDiff.Difference;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the files of a mirror commit the paths that they had before {@link ExportedPath}
 * substituted their names. The tip of {@code resumePoint} must have the files of the commit's
 * parent.
 */
record SubstitutedFiles(Repository repository, ResumePoint resumePoint) {
  /** Returns all differences in path order, or null if none has a substituted name. */
  @Nullable List<Difference> restorePaths(GitTreeDiff diff) throws IOException {
    List<Difference> differences = new ArrayList<>();
    diff.visitDifferences(difference -> addAmbiguousFiles(diff, difference, differences));
    if (differences.stream()
        .map(Difference::path)
        .allMatch(
            path -> ExportedPath.findOriginal(path, diff.source().getLongNames()).equals(path))) {
      return null;
    }
    diff.visitDifferences(differences::add);
    Map<RepositoryPath, GitFile> oldFiles = new HashMap<>();
    Map<RepositoryPath, GitFile> newFiles = new HashMap<>();
    for (Difference difference : differences) {
      RepositoryPath path = difference.path();
      RepositoryPath original = ExportedPath.findOriginal(path, diff.source().getLongNames());
      if (difference.oldFile() != null) {
        if (original.equals(path)
            || hasOwnSpelling(diff, path)
            || !(hasMainFile(original) || resumePoint.landedPaths().contains(original))) {
          // Release 0.2.0 left this spelling beside the substitute, or after a deletion.
          oldFiles.putIfAbsent(path, difference.oldFile());
        } else {
          oldFiles.put(original, difference.oldFile());
        }
      }
      if (difference.newFile() != null) {
        newFiles.put(original, difference.newFile());
      }
    }
    return Stream.concat(oldFiles.keySet().stream(), newFiles.keySet().stream())
        .distinct()
        .sorted()
        .map(path -> new Difference(path, oldFiles.get(path), newFiles.get(path)))
        .filter(difference -> !Objects.equals(difference.oldFile(), difference.newFile()))
        .toList();
  }

  /**
   * Adds {@code difference} if its path has another spelling. Also adds the substitute to which its
   * file may have moved: Git shows no difference if that had equal content.
   */
  private void addAmbiguousFiles(
      GitTreeDiff diff, Difference difference, List<Difference> differences) throws IOException {
    RepositoryPath path = difference.path();
    Set<RepositoryPath> aliases =
        new ExportedPath(path, new LongNames(repository, 0)).listAliases();
    if (!aliases.isEmpty()) {
      differences.add(difference);
    }
    for (RepositoryPath alias : aliases) {
      if (!alias.equals(path)
          && ExportedPath.findOriginal(alias, diff.source().getLongNames()).equals(path)) {
        GitFile oldFile = diff.findFile(diff.oldTree(), alias);
        if (oldFile != null && hasOwnSpelling(diff, path)) {
          addAmbiguousFiles(
              diff,
              new Difference(alias, oldFile, diff.findFile(diff.newTree(), alias)),
              differences);
        }
      }
    }
  }

  /**
   * Returns whether the parent commit's file at {@code path} is main's file at {@code path}, and
   * not a substitute. An export substitutes every name that it writes, but a file from Git has its
   * own.
   */
  private boolean hasOwnSpelling(GitTreeDiff diff, RepositoryPath path) throws IOException {
    RepositoryPath original = ExportedPath.findOriginal(path, diff.source().getLongNames());
    return diff.findFile(diff.oldTree(), path) != null
        && hasMainFile(path)
        && (original.equals(path) || !hasMainFile(original) || hasOwnSpelling(diff, original));
  }

  private boolean hasMainFile(RepositoryPath path) throws IOException {
    TreeValue value = resumePoint.readValues(repository, List.of(path)).get(path);
    return value != null && !(value instanceof TreeValue.Directory);
  }
}
