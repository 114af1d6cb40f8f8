package dev.piton.api.query;

import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * The files that a search covers: those that {@code paths} or {@code pathspecs} include, or all if
 * neither includes any, less the excluded ones.
 *
 * @param pathspecs in Git's syntax, with the magic words exclude, glob, literal and top
 * @param globs in the syntax of Git's {@code :(glob)} pathspec; if there are any, a file must also
 *     match one
 */
public record FileSelection(
    List<RepositoryPath> paths,
    List<RepositoryPath> excludedPaths,
    List<String> pathspecs,
    List<String> globs) {
  public static final FileSelection ALL = ofPaths(List.of());

  public FileSelection {
    paths = List.copyOf(paths);
    excludedPaths = List.copyOf(excludedPaths);
    pathspecs = List.copyOf(pathspecs);
    globs = List.copyOf(globs);
  }

  public static FileSelection ofPaths(List<RepositoryPath> paths) {
    return new FileSelection(paths, List.of(), List.of(), List.of());
  }

  public static FileSelection ofGlobs(List<String> globs) {
    return new FileSelection(List.of(), List.of(), List.of(), globs);
  }
}
