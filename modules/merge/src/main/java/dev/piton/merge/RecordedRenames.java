package dev.piton.merge;

import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.FileLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one changeset records about the identity of files. A path is vacated if it is deleted, or
 * written with another copy source. A revert copies only what it renames, so it also vacates each
 * path that it writes. A rename is a vacated path with exactly one copy.
 *
 * @param renames new paths by old path
 * @param copySources old paths by new path, those of renames included
 * @param ambiguousPaths vacated paths with several copies, or with a record that is not trusted
 */
record RecordedRenames(
    Map<RepositoryPath, RepositoryPath> renames,
    Map<RepositoryPath, RepositoryPath> copySources,
    Set<RepositoryPath> deletedPaths,
    Set<RepositoryPath> ambiguousPaths) {
  static final RecordedRenames NONE = new RecordedRenames(Map.of(), Map.of(), Set.of(), Set.of());

  private static final int PAGE_FILE_COUNT = 10_000;
  private static final int MAX_LOOKUP_PATH_COUNT = 8;

  /** Returns the records that consist of {@code renames}, which are new paths by old path. */
  static RecordedRenames ofRenames(Map<RepositoryPath, RepositoryPath> renames) {
    return new RecordedRenames(renames, invertPaths(renames), Set.of(), Set.of());
  }

  /** Returns the files of {@code changeset} at {@code paths}, from a file list of any size. */
  static List<FileChange> findFiles(
      Repository repository, Changeset changeset, Set<RepositoryPath> paths) {
    return paths.size() <= MAX_LOOKUP_PATH_COUNT
        ? paths.stream()
            .flatMap(
                path -> Stream.ofNullable(changeset.files().findFile(repository::readObject, path)))
            .toList()
        : selectFiles(repository, changeset, file -> paths.contains(file.path()));
  }

  /** Returns the records that concern {@code files}, which are some of {@code changeset}. */
  static RecordedRenames readRecords(
      Repository repository, Changeset changeset, List<FileChange> files) {
    boolean mayVacateWrites =
        Lineage.findReverted(changeset) != null || Lineage.hasCollision(changeset);
    Set<RepositoryPath> sources = new HashSet<>();
    for (FileChange file : files) {
      if (file.copySource() != null) {
        sources.add(file.copySource().path());
      }
      if (mayVacateWrites || file.isDeletion() || file.copySource() != null) {
        sources.add(file.path());
      }
    }
    return sources.isEmpty()
        ? NONE
        : readRecordsOfSources(repository, changeset, sources::contains);
  }

  static RecordedRenames readAllRecords(Repository repository, Changeset changeset) {
    return readRecordsOfSources(repository, changeset, _ -> true);
  }

  private static RecordedRenames readRecordsOfSources(
      Repository repository, Changeset changeset, Predicate<RepositoryPath> isSource) {
    RecordedRenames records =
        new RecordedRenames(new HashMap<>(), new HashMap<>(), new HashSet<>(), new HashSet<>());
    // Two copies make a source ambiguous, so further ones are not held.
    Map<RepositoryPath, Integer> copyCounts = new HashMap<>();
    Predicate<FileChange> isRelevant =
        file ->
            isSource.test(file.path())
                || (file.copySource() != null
                    && isSource.test(file.copySource().path())
                    && copyCounts.merge(file.copySource().path(), 1, Integer::sum) <= 2);
    boolean isRevert = Lineage.findReverted(changeset) != null;
    Set<RepositoryPath> vacatedPaths = new HashSet<>();
    for (FileChange file : selectFiles(repository, changeset, isRelevant)) {
      if (file.isDeletion()) {
        records.deletedPaths.add(file.path());
      } else if (file.copySource() != null && !file.copySource().path().equals(file.path())) {
        records.copySources.put(file.path(), file.copySource().path());
      }
      if (isRevert || file.isDeletion() || records.copySources.containsKey(file.path())) {
        vacatedPaths.add(file.path());
      }
    }
    records.copySources.forEach((target, source) -> {
      if (vacatedPaths.contains(source)
          && isSource.test(source)
          && records.renames.put(source, target) != null) {
        records.ambiguousPaths.add(source);
      }
    });
    records.renames.keySet().removeAll(records.ambiguousPaths);
    records.removeCrossedRenames(repository, changeset);
    return records;
  }

  /**
   * A client may record a guess between identical files. Where another of them has the target's
   * name, the record is left to detection.
   */
  private void removeCrossedRenames(Repository repository, Changeset changeset) {
    Map<RepositoryPath, RepositoryPath> suspects = new HashMap<>(renames);
    suspects
        .entrySet()
        .removeIf(rename -> rename.getKey().getName().equals(rename.getValue().getName()));
    Set<String> names =
        suspects.values().stream().map(RepositoryPath::getName).collect(Collectors.toSet());
    if (names.isEmpty()) {
      return;
    }
    Set<String> idsAndNames = new HashSet<>();
    Set<String> suspectIdsAndNames = new HashSet<>();
    PathValues parent = new PathValues(repository, Delta.readParentRoot(repository, changeset));
    visitPages(
        repository,
        changeset,
        page -> {
          List<RepositoryPath> candidates =
              page.stream()
                  .filter(file -> file.isDeletion() && names.contains(file.path().getName()))
                  .map(FileChange::path)
                  .toList();
          if (!candidates.isEmpty() && suspectIdsAndNames.isEmpty()) {
            parent.loadPaths(suspects.keySet());
            suspects.forEach((source, target) ->
                suspectIdsAndNames.add(formatIdAndName(parent, source, target)));
          }
          PathValues tree = new PathValues(repository, parent.getRoot());
          tree.loadPaths(candidates);
          candidates.stream()
              .map(path -> formatIdAndName(tree, path, path))
              .filter(suspectIdsAndNames::contains)
              .forEach(idsAndNames::add);
        });
    suspects.forEach((source, target) -> {
      if (!idsAndNames.isEmpty() && idsAndNames.contains(formatIdAndName(parent, source, target))) {
        renames.remove(source);
        copySources.remove(target);
        ambiguousPaths.add(source);
      }
    });
  }

  private static String formatIdAndName(
      PathValues tree, RepositoryPath source, RepositoryPath target) {
    return FileMerge.formatId(tree.getFile(source)) + target.getName();
  }

  /** Returns the path that was renamed to {@code target}, or null. */
  @Nullable RepositoryPath findRenameSource(RepositoryPath target) {
    RepositoryPath source = copySources.get(target);
    return source != null && target.equals(renames.get(source)) ? source : null;
  }

  RecordedRenames invertRenames() {
    return ofRenames(invertPaths(renames));
  }

  static Map<RepositoryPath, RepositoryPath> invertPaths(
      Map<RepositoryPath, RepositoryPath> paths) {
    Map<RepositoryPath, RepositoryPath> inverse = new HashMap<>();
    paths.forEach((key, value) -> inverse.put(value, key));
    return inverse;
  }

  /** Reads the whole file list, and holds only one page besides the result. */
  private static List<FileChange> selectFiles(
      Repository repository, Changeset changeset, Predicate<FileChange> isSelected) {
    List<FileChange> files = new ArrayList<>();
    visitPages(repository, changeset, page -> page.stream().filter(isSelected).forEach(files::add));
    return files;
  }

  private static void visitPages(
      Repository repository, Changeset changeset, Consumer<List<FileChange>> visitor) {
    RepositoryPath after = RepositoryPath.ROOT;
    while (changeset.files().getFileCount() > 0 && !FileLists.endsWith(changeset.files(), after)) {
      List<FileChange> page =
          FileLists.readPage(repository, changeset.files(), after, PAGE_FILE_COUNT);
      visitor.accept(page);
      after = page.getLast().path();
    }
  }
}
