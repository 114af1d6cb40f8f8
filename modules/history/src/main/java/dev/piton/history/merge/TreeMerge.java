package dev.piton.history.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.history.read.TreeScanner;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the change from a base to their tree onto our tree. It reads our tree only at the paths
 * of that change, unless one of them has disappeared. Not thread-safe.
 */
final class TreeMerge {
  static final int MAX_FILE_COUNT = 100_000;

  /**
   * The change to apply.
   *
   * @param recordedRenames new paths by old path
   * @param copySources old paths by new path, for copies to preserve
   */
  record Delta(
      TreeId baseRoot,
      TreeId theirRoot,
      Map<RepositoryPath, RepositoryPath> recordedRenames,
      Map<RepositoryPath, RepositoryPath> copySources) {}

  private final Repository repository;
  private final Delta delta;
  private final PathValues base;
  private final PathValues ours;
  private final MergeResult result;
  private final Map<RepositoryPath, Difference> changes = new LinkedHashMap<>();
  private final List<FileMerge> merges = new ArrayList<>();

  TreeMerge(Repository repository, Caller caller, Delta delta, TreeId ourRoot) {
    this.repository = repository;
    this.delta = delta;
    base = new PathValues(repository, delta.baseRoot);
    ours = new PathValues(repository, ourRoot);
    result = new MergeResult(repository, caller, ours);
  }

  /** Returns the edits to our tree, and the conflicts. */
  MergeResult mergeTrees(RenameFinder renameFinder) {
    List<Difference> differences =
        TreeScanner.compareRoots(
                repository,
                delta.baseRoot,
                delta.theirRoot,
                List.of(RepositoryPath.ROOT),
                RepositoryPath.ROOT)
            .readDifferences(MAX_FILE_COUNT + 1);
    Limits.checkLimit("merged files count", differences.size(), MAX_FILE_COUNT);
    differences.forEach(difference -> changes.put(difference.path(), difference));
    base.loadPaths(changes.keySet());
    ours.loadPaths(
        Stream.concat(changes.keySet().stream(), delta.copySources.values().stream()).toList());

    DirectoryRenames directoryRenames = new DirectoryRenames(repository, base, ours, differences);
    Set<RepositoryPath> missingPaths = new TreeSet<>(directoryRenames.getSampledFiles());
    differences.stream()
        .filter(change -> change.oldValue() != null && ours.getFile(change.path()) == null)
        .forEach(change -> missingPaths.add(change.path()));
    Map<RepositoryPath, RepositoryPath> ourRenames =
        renameFinder.findRenames(missingPaths, base, ours);
    Map<RepositoryPath, RepositoryPath> theirRenames = findTheirRenames(differences);

    Set<RepositoryPath> theirTargets = new HashSet<>(theirRenames.values());
    for (Difference change : differences) {
      RepositoryPath path = change.path();
      if (change.oldValue() != null) {
        planFile(
            change,
            ours.getFile(path) != null ? path : ourRenames.get(path),
            theirRenames.get(path));
      } else if (!theirTargets.contains(path)) {
        merges.add(
            new FileMerge(path, null, ours.getFile(path), change.newValue(), findCopySource(path)));
      }
    }
    result.mergeFiles(merges);
    result.checkDirectories();
    directoryRenames.checkTheirAdditions(ourRenames, result);
    directoryRenames.checkOurAdditions(
        theirRenames.keySet(), new PathValues(repository, delta.theirRoot), result);
    return result;
  }

  private Map<RepositoryPath, RepositoryPath> findTheirRenames(List<Difference> differences) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    delta.recordedRenames.forEach((source, target) -> {
      Difference deletion = changes.get(source);
      Difference addition = changes.get(target);
      if (deletion != null
          && deletion.newValue() == null
          && addition != null
          && addition.oldValue() == null) {
        renames.put(source, target);
      }
    });
    // Where our side left the directory alone, a rename merges as a deletion and an addition do.
    Set<RepositoryPath> sources = new HashSet<>();
    for (Difference change : differences) {
      RepositoryPath directory = change.path().getParent();
      if (change.newValue() == null
          && !Objects.equals(base.getDirectory(directory), ours.getDirectory(directory))) {
        sources.add(change.path());
      }
    }
    RenameFinder.addDetectedRenames(repository, differences, sources, renames);
    return renames;
  }

  /**
   * Plans a file of the base that their side modified, deleted or moved to {@code theirTarget}.
   * {@code ourPath} is where our side has it, or null if our side deleted it.
   */
  private void planFile(
      Difference change, @Nullable RepositoryPath ourPath, @Nullable RepositoryPath theirTarget) {
    RepositoryPath path = change.path();
    TreeValue baseValue = change.oldValue();
    TreeValue ourValue = ourPath == null ? null : ours.getFile(ourPath);
    TreeValue theirValue =
        theirTarget == null
            ? change.newValue()
            : requireNonNull(changes.get(theirTarget)).newValue();
    FileMerge atBasePath = new FileMerge(path, baseValue, ourValue, theirValue, null);
    if (theirValue == null) {
      if (path.equals(ourPath) && Objects.equals(ourValue, baseValue)) {
        result.deleteFile(path);
      } else if (ourPath != null) {
        result.addConflict(
            atBasePath,
            path.equals(ourPath) ? ConflictReason.MODIFY_DELETE : ConflictReason.RENAME_DELETE);
      }
    } else if (ourPath == null) {
      if (theirTarget == null) {
        result.addConflict(atBasePath, ConflictReason.MODIFY_DELETE);
      } else if (!theirValue.equals(ours.getFile(theirTarget))) {
        result.addConflict(
            new FileMerge(theirTarget, baseValue, null, theirValue, null),
            ConflictReason.RENAME_DELETE);
      }
    } else if (theirTarget == null || theirTarget.equals(ourPath)) {
      merges.add(new FileMerge(ourPath, baseValue, ourValue, theirValue, null));
    } else if (path.equals(ourPath)) {
      result.deleteFile(path);
      merges.add(new FileMerge(theirTarget, baseValue, ourValue, theirValue, path));
    } else {
      result.addConflict(
          new FileMerge(ourPath, baseValue, ourValue, theirValue, null),
          ConflictReason.RENAME_RENAME);
      result.addConflict(
          new FileMerge(theirTarget, baseValue, ourValue, theirValue, null),
          ConflictReason.RENAME_RENAME);
    }
  }

  private @Nullable RepositoryPath findCopySource(RepositoryPath path) {
    RepositoryPath source = delta.copySources.get(path);
    return source != null && ours.getFile(source) instanceof TreeValue.File ? source : null;
  }
}
