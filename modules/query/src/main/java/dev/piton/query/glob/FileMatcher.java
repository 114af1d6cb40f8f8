package dev.piton.query.glob;

import dev.piton.api.query.FileSelection;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.narrow.TextCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A compiled {@link FileSelection}. Immutable. */
public final class FileMatcher {
  private static final int MAX_PATTERN_COUNT = 256;

  private final NavigableSet<RepositoryPath> paths = new TreeSet<>();
  private final List<RepositoryPath> excludedPaths = new ArrayList<>();
  private final List<Pathspec> inclusions = new ArrayList<>();
  private final List<Pathspec> exclusions = new ArrayList<>();
  private final List<Pathspec> globs;
  private final PathSelection selectedPaths;
  private final PathSelection excludedSelection;

  /** Throws INVALID_REQUEST or TOO_LARGE for its globs and pathspecs. */
  public FileMatcher(FileSelection files) {
    Limits.checkLimit(
        "glob count", files.globs().size() + files.pathspecs().size(), MAX_PATTERN_COUNT);
    paths.addAll(files.paths());
    excludedPaths.addAll(files.excludedPaths());
    for (String text : files.pathspecs()) {
      Pathspec pathspec = Pathspec.parsePathspec(text);
      RepositoryPath path = pathspec.findLiteralPath();
      if (path != null) {
        (pathspec.isExclusion() ? excludedPaths : paths).add(path);
      } else {
        (pathspec.isExclusion() ? exclusions : inclusions).add(pathspec);
      }
    }
    if (paths.isEmpty() && inclusions.isEmpty()) {
      paths.add(RepositoryPath.ROOT);
    }
    globs = files.globs().stream().map(Pathspec::parseGlob).toList();
    selectedPaths = PathSelection.of(paths);
    excludedSelection = PathSelection.of(excludedPaths);
  }

  /** Returns paths at or beneath which all matches are. */
  public List<RepositoryPath> getScannedPaths() {
    return inclusions.isEmpty() ? List.copyOf(paths) : List.of(RepositoryPath.ROOT);
  }

  public List<RepositoryPath> getExcludedPaths() {
    return Collections.unmodifiableList(excludedPaths);
  }

  public boolean matchesFile(RepositoryPath file) {
    return !excludedSelection.contains(file)
        && (!inclusions.isEmpty() || selectedPaths.contains(file))
        && matchesScannedFile(file);
  }

  /** As {@link #matchesFile}, for a file within the scanned paths and outside the excluded ones. */
  public boolean matchesScannedFile(RepositoryPath file) {
    if (globs.isEmpty() && inclusions.isEmpty() && exclusions.isEmpty()) {
      return true;
    }
    String text = Pathspec.toByteText(file);
    return (globs.isEmpty() || matchesAny(globs, text))
        && (inclusions.isEmpty() || matchesAny(inclusions, text) || selectedPaths.contains(file))
        && !matchesAny(exclusions, text);
  }

  private static boolean matchesAny(List<Pathspec> pathspecs, String file) {
    for (Pathspec pathspec : pathspecs) {
      if (pathspec.matchesFile(file)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a test that is false only for a tree without a match, or null if it never would be. */
  public @Nullable BiPredicate<RepositoryPath, TreeId> createTreeFilter(
      SearchAccelerator accelerator) {
    BiPredicate<RepositoryPath, TreeId> globFilter = createFilter(globs, accelerator);
    BiPredicate<RepositoryPath, TreeId> inclusionFilter = createFilter(inclusions, accelerator);
    if (inclusionFilter == null) {
      return globFilter;
    }
    inclusionFilter = inclusionFilter.or((directory, _) -> overlapsPaths(directory));
    return globFilter == null ? inclusionFilter : globFilter.and(inclusionFilter);
  }

  private boolean overlapsPaths(RepositoryPath directory) {
    RepositoryPath next = paths.ceiling(directory);
    return (next != null && next.isWithin(directory)) || selectedPaths.contains(directory);
  }

  private static @Nullable BiPredicate<RepositoryPath, TreeId> createFilter(
      List<Pathspec> pathspecs, SearchAccelerator accelerator) {
    if (pathspecs.isEmpty()) {
      return null;
    }
    TextCondition condition =
        TextCondition.requireAny(pathspecs.stream().map(Pathspec::getNameCondition).toList());
    Predicate<ObjectId> names =
        condition.equals(TextCondition.ALWAYS) ? null : accelerator.findNameCandidates(condition);
    if (names == null && pathspecs.stream().anyMatch(Pathspec::mayMatchAnywhere)) {
      return null;
    }
    return (directory, tree) -> {
      String text = Pathspec.toDirectoryText(directory);
      boolean mayHaveName = names == null || names.test(tree);
      for (Pathspec pathspec : pathspecs) {
        if (pathspec.mayMatchBelow(text) && (mayHaveName || !pathspec.requiresName(text))) {
          return true;
        }
      }
      return false;
    };
  }
}
