package dev.piton.query.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.Snapshot;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the files of a change's base are on the side onto which it is applied. A recorded
 * rename comes first, then the same path, and the two trees are compared only for what remains.
 *
 * @param counterparts the position in {@code onto} of the same change, by position of a draft in
 *     {@code base}
 * @param knownPaths our paths by path in the base, for files that a lower draft's merge has placed
 */
record RenameFinder(
    Ancestry base,
    Ancestry onto,
    Map<Long, Long> counterparts,
    Map<RepositoryPath, RepositoryPath> knownPaths) {
  static RenameFinder between(Ancestry base, Ancestry onto) {
    return new RenameFinder(base, onto, Counterparts.readPositions(base, onto), Map.of());
  }

  /**
   * Returns where our side has the files at {@code sources}. No two share a path.
   *
   * @param omittedFiles further files of our side, which {@code ours} lacks
   */
  FileLocations locateFiles(
      Set<RepositoryPath> sources,
      PathValues baseTree,
      PathValues ours,
      Map<RepositoryPath, TrackedFile> omittedFiles,
      MergeContent content) {
    Set<RepositoryPath> remaining = new TreeSet<>(sources);
    remaining.removeIf(knownPaths::containsKey);
    FileLocations locations = RenameTrace.traceFiles(remaining, base, onto, counterparts, false);
    Set<RepositoryPath> takenPaths = new HashSet<>(knownPaths.values());
    List<RepositoryPath> paths = new ArrayList<>(sources);
    paths.addAll(locations.paths().values());
    baseTree.loadPaths(paths);
    sources.forEach(source -> paths.add(knownPaths.getOrDefault(source, source)));
    ours.loadPaths(paths);
    Predicate<RepositoryPath> isUnchanged =
        path -> FileMerge.isSame(baseTree.getFile(path), ours.getFile(path));
    for (RepositoryPath source : sources) {
      RepositoryPath target = locations.paths().remove(source);
      if (knownPaths.containsKey(source)) {
        locations.paths().put(source, knownPaths.get(source));
      } else if (target != null && !target.equals(source) && isUnchanged.test(target)) {
        // The trees show no such rename: it replaced an equal file, or was undone without a record.
        locations.unknownPaths().add(source);
      } else if (target != null && takenPaths.add(target)) {
        locations.paths().put(source, target);
      }
    }
    locations
        .paths()
        .values()
        .removeIf(path -> ours.getFile(path) == null && !omittedFiles.containsKey(path));
    remaining.removeIf(locations.paths()::containsKey);

    Set<RepositoryPath> reusedPaths = new HashSet<>(remaining);
    reusedPaths.removeIf(path ->
        ours.getFile(path) == null
            || takenPaths.contains(path)
            || (!isUnchanged.test(path)
                && (locations.unknownPaths().contains(path)
                    || !isSimilar(content, baseTree.getFile(path), ours.getFile(path)))));
    Map<RepositoryPath, RepositoryPath> origins = findOrigins(reusedPaths, false);
    for (RepositoryPath path : reusedPaths) {
      if (origins.getOrDefault(path, path).equals(path)) {
        locations.paths().put(path, path);
        locations.unknownPaths().remove(path);
        remaining.remove(path);
      }
    }
    if (!remaining.isEmpty()) {
      takenPaths.addAll(knownPaths.keySet());
      takenPaths.addAll(locations.paths().keySet());
      locations.addAll(compareTrees(remaining, takenPaths, baseTree, ours, omittedFiles, content));
    }
    return locations;
  }

  /**
   * Returns up to one more than {@link TreeMerge#MAX_FILE_COUNT} differences under {@code paths}.
   */
  List<Difference> readDifferences(
      PathValues baseTree, PathValues ours, List<RepositoryPath> paths, boolean isTracked) {
    TreeScanner scanner =
        TreeScanner.compareRevisions(
            base.repository(),
            new Snapshot(base.getTop().id(), null, baseTree.getRoot()),
            new Snapshot(onto.getTop().id(), null, ours.getRoot()),
            paths,
            RepositoryPath.ROOT);
    return MergeMemory.getCurrent()
        .readDifferences(scanner, TreeMerge.MAX_FILE_COUNT + 1, isTracked);
  }

  private FileLocations compareTrees(
      Set<RepositoryPath> sources,
      Set<RepositoryPath> pairedPaths,
      PathValues baseTree,
      PathValues ours,
      Map<RepositoryPath, TrackedFile> omittedFiles,
      MergeContent content) {
    List<Difference> differences =
        new ArrayList<>(readDifferences(baseTree, ours, List.of(RepositoryPath.ROOT), false));
    if (differences.size() > TreeMerge.MAX_FILE_COUNT) {
      // In a partial comparison, the best candidate may be missing.
      return new FileLocations(Map.of(), sources);
    }
    omittedFiles.forEach((path, file) ->
        differences.add(new Difference(path, null, TrackedFile.Version.getValue(file.ours))));
    differences.removeIf(
        change -> pairedPaths.contains(change.path()) || sources.contains(change.path()));
    Set<RepositoryPath> addedPaths =
        differences.stream()
            .filter(change -> change.oldValue() == null)
            .map(Difference::path)
            .collect(Collectors.toSet());
    sources.forEach(
        source -> differences.add(new Difference(source, baseTree.getFile(source), null)));
    FileLocations locations =
        detectRenames(content, differences, sources, findOrigins(addedPaths, true));
    ours.loadPaths(locations.paths().values());
    return locations;
  }

  /** Returns the paths in the base from which the records derive our files at {@code paths}. */
  private Map<RepositoryPath, RepositoryPath> findOrigins(
      Set<RepositoryPath> paths, boolean followsCopies) {
    Map<Long, Long> inverse = new HashMap<>();
    counterparts.forEach((position, counterpart) -> inverse.put(counterpart, position));
    long topPosition = base.getTop().position();
    inverse.values().removeIf(position -> position > topPosition);
    return RenameTrace.traceFiles(paths, onto, base, inverse, followsCopies).paths();
  }

  /** Returns whether the detector takes {@code other} for a version of {@code file}. */
  static boolean isSimilar(
      MergeContent content, @Nullable TreeValue file, @Nullable TreeValue other) {
    RepositoryPath source = RepositoryPath.of("source");
    return file != null
        && other != null
        && !detectRenames(
                content,
                List.of(
                    new Difference(source, file, null),
                    new Difference(RepositoryPath.of("target"), null, other)),
                Set.of(source),
                Map.of())
            .paths()
            .isEmpty();
  }

  /**
   * Pairs the deleted {@code sources} with added files by content. An added file with a recorded
   * origin pairs with no other source.
   */
  static FileLocations detectRenames(
      MergeContent content,
      List<Difference> differences,
      Set<RepositoryPath> sources,
      Map<RepositoryPath, RepositoryPath> origins) {
    if (sources.isEmpty()) {
      return FileLocations.createEmpty();
    }
    Map<RepositoryPath, RepositoryPath> otherOrigins = new HashMap<>(origins);
    otherOrigins.values().removeIf(sources::contains);
    Set<RepositoryPath> otherSources = new HashSet<>(otherOrigins.values());
    FileLocations locations =
        TreeRenames.locateFiles(
            differences.stream()
                .filter(change ->
                    !(change.oldValue() == null ? otherOrigins.keySet() : otherSources)
                        .contains(change.path()))
                .toList(),
            sources::contains,
            content::openReader);
    locations.paths().keySet().retainAll(sources);
    locations.unknownPaths().retainAll(sources);
    locations
        .paths()
        .forEach((source, target) -> {
          RepositoryPath origin = origins.getOrDefault(target, source);
          if (!origin.equals(source)) {
            locations.unknownPaths().addAll(List.of(source, origin));
          }
        });
    locations.paths().keySet().removeAll(locations.unknownPaths());
    return locations;
  }
}
