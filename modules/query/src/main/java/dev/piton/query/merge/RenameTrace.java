package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Repository;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.Ancestry.Step;
import dev.piton.query.read.Interruptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows files from one revision to another by their recorded renames alone: backward to the
 * common ancestor, and then forward. It reads only the changesets that touched the files, so its
 * cost does not depend on how far main has moved. Not thread-safe.
 */
final class RenameTrace {
  private static final int MIN_PAGE_CHANGESET_COUNT = 32;
  private static final int MAX_PAGE_CHANGESET_COUNT = 1024;

  private record RemovedFile(TreeValue value, List<RepositoryPath> origins) {}

  private final Repository repository;
  private final Ancestry from;
  private final Ancestry to;
  private final Map<Long, Long> counterparts;
  private final boolean followsCopies;

  /** The paths in {@link #from} of each traced file, by its current path. */
  private final Map<RepositoryPath, List<RepositoryPath>> files = new HashMap<>();

  /** By position in {@link #to}: the files whose forward trace starts there. */
  private final NavigableMap<Long, Map<RepositoryPath, List<RepositoryPath>>> starts =
      new TreeMap<>();

  /** The files that the forward trace saw deleted or replaced, which a revert may restore. */
  private final Map<RepositoryPath, RemovedFile> removedFiles = new HashMap<>();

  /** The paths in {@link #from} of the files that were deleted or replaced at another path. */
  private final Set<RepositoryPath> vacatedOrigins = new HashSet<>();

  private final FileLocations result = FileLocations.createEmpty();

  private RenameTrace(
      Ancestry from, Ancestry to, Map<Long, Long> counterparts, boolean followsCopies) {
    repository = from.repository();
    this.from = from;
    this.to = to;
    this.counterparts = counterparts;
    this.followsCopies = followsCopies;
  }

  /**
   * Returns where the files at {@code paths} of {@code from} are in {@code to}.
   *
   * @param counterparts the position in {@code to} of the same change, by position in {@code from}.
   *     A file that such a change put at its path continues from there
   * @param followsCopies whether a copy continues backward at its source
   */
  static FileLocations traceFiles(
      Set<RepositoryPath> paths,
      Ancestry from,
      Ancestry to,
      Map<Long, Long> counterparts,
      boolean followsCopies) {
    return new RenameTrace(from, to, counterparts, followsCopies).tracePaths(paths);
  }

  private FileLocations tracePaths(Set<RepositoryPath> paths) {
    paths.forEach(path -> files.put(path, List.of(path)));
    long position = from.findCommonPosition(to);
    if (position < from.getTop().position()) {
      visitSteps(from, position, from.getTop().position(), true);
      startFiles(Set.copyOf(files.keySet()), position);
      files.clear();
    }
    for (Map.Entry<Long, Map<RepositoryPath, List<RepositoryPath>>> start : starts.entrySet()) {
      visitSteps(to, position, start.getKey(), false);
      position = start.getKey();
      files.putAll(start.getValue());
    }
    visitSteps(to, position, to.getTop().position(), false);
    files.forEach((path, origins) -> origins.forEach(origin -> result.paths().put(origin, path)));
    markReusedOrigins();
    return result;
  }

  /** An unrelated file at the old path of a renamed and removed file must not be taken for it. */
  private void markReusedOrigins() {
    vacatedOrigins.removeIf(result.paths()::containsKey);
    if (vacatedOrigins.isEmpty()) {
      return;
    }
    PathValues oldTree = new PathValues(repository, from.getTop().changeset().root());
    PathValues newTree = new PathValues(repository, to.getTop().changeset().root());
    oldTree.loadPaths(vacatedOrigins);
    newTree.loadPaths(vacatedOrigins);
    vacatedOrigins.stream()
        .filter(path -> isUnrelated(oldTree.getFile(path), newTree.getFile(path)))
        .forEach(result.unknownPaths()::add);
  }

  /** Returns whether {@code other} is a file, and no version of {@code file} for the detector. */
  private boolean isUnrelated(@Nullable TreeValue file, @Nullable TreeValue other) {
    return other != null && !RenameFinder.isSimilar(new ScratchContent(repository), file, other);
  }

  private void visitSteps(Ancestry ancestry, long after, long through, boolean isBackward) {
    long low = after;
    long high = through;
    int limit = MIN_PAGE_CHANGESET_COUNT;
    List<Step> steps;
    do {
      Interruptions.yieldOrCancel("a trace of renames");
      Set<RepositoryPath> paths = new HashSet<>(files.keySet());
      paths.addAll(removedFiles.keySet());
      steps = ancestry.readSteps(paths, low, high, isBackward, limit);
      limit = Math.min(2 * limit, MAX_PAGE_CHANGESET_COUNT);
      for (Step step : steps) {
        if (isBackward) {
          high = step.position() - 1;
        } else {
          low = step.position();
        }
        RecordedRenames records =
            RecordedRenames.readRecords(repository, step.changeset(), files.keySet());
        if (isBackward ? undoStep(step, records) : applyStep(step, records)) {
          // The page was selected by the old paths.
          limit = MIN_PAGE_CHANGESET_COUNT;
          break;
        }
      }
    } while (!steps.isEmpty());
  }

  /** Returns whether a file moved. */
  private boolean applyStep(Step step, RecordedRenames records) {
    Map<RepositoryPath, List<RepositoryPath>> moved = new HashMap<>();
    records.renames().forEach((source, target) -> moveFile(source, target, moved));
    for (RepositoryPath path : records.ambiguousPaths()) {
      result.unknownPaths().addAll(requireNonNullElse(files.remove(path), List.of()));
    }
    restoreFiles(step, records, moved);
    removeFiles(step, records, moved.keySet());
    files.putAll(moved);
    return !moved.isEmpty();
  }

  /** Also remembers an untraced file that a traced one replaces, at one of {@code targets}. */
  private void removeFiles(Step step, RecordedRenames records, Set<RepositoryPath> targets) {
    List<RepositoryPath> paths =
        Stream.concat(records.deletedPaths().stream(), records.renames().values().stream())
            .filter(path -> files.containsKey(path) || targets.contains(path))
            .toList();
    if (!paths.isEmpty()) {
      PathValues parent =
          new PathValues(repository, Delta.readParentRoot(repository, step.changeset()));
      parent.loadPaths(paths);
      for (RepositoryPath path : paths) {
        List<RepositoryPath> origins = requireNonNullElse(files.remove(path), List.of());
        origins.stream().filter(origin -> !origin.equals(path)).forEach(vacatedOrigins::add);
        TreeValue value = parent.getFile(path);
        if (value != null) {
          removedFiles.put(path, new RemovedFile(value, origins));
        }
      }
    }
  }

  /** Resumes the trace of each removed file whose path {@code step} gives its last value again. */
  private void restoreFiles(
      Step step, RecordedRenames records, Map<RepositoryPath, List<RepositoryPath>> moved) {
    if (removedFiles.isEmpty()) {
      return;
    }
    Set<RepositoryPath> paths = new HashSet<>();
    for (FileChange file :
        RecordedRenames.selectFiles(
            repository, step.changeset(), each -> removedFiles.containsKey(each.path()))) {
      RemovedFile removed = requireNonNull(removedFiles.get(file.path()));
      if (FileMerge.isSame(file.value(), removed.value)
          && records.findRenameSource(file.path()) == null) {
        paths.add(file.path());
        removedFiles.remove(file.path());
        moved.put(file.path(), new ArrayList<>(removed.origins));
      }
    }
    // The file that had replaced a restored one continues at its copy.
    paths.retainAll(files.keySet());
    if (!paths.isEmpty()) {
      Set<RepositoryPath> uncopiedPaths = new HashSet<>(paths);
      RecordedRenames.selectFiles(
              repository,
              step.changeset(),
              file -> file.copySource() != null && uncopiedPaths.remove(file.copySource().path()))
          .forEach(file -> moveFile(requireNonNull(file.copySource()).path(), file.path(), moved));
      paths.forEach(files::remove);
    }
  }

  /** Returns whether a file moved. */
  private boolean undoStep(Step step, RecordedRenames records) {
    // A file at a path that this changeset deleted was added later.
    records.deletedPaths().forEach(files::remove);
    Long counterpart = counterparts.get(step.position());
    if (counterpart != null) {
      startNewFiles(step, records, counterpart);
    }
    Map<RepositoryPath, List<RepositoryPath>> moved = new HashMap<>();
    records
        .copySources()
        .forEach((target, source) -> {
          if (followsCopies || records.findRenameSource(target) != null) {
            moveFile(target, source, moved);
          }
        });
    records.renames().keySet().forEach(files::remove);
    for (RepositoryPath path : List.copyOf(moved.keySet())) {
      moveFile(path, path, moved);
    }
    files.putAll(moved);
    return !moved.isEmpty();
  }

  /** Returns the traced paths that {@code step} added, or to which it renamed a file. */
  private Set<RepositoryPath> findNewPaths(Step step, RecordedRenames records) {
    Set<RepositoryPath> paths = new HashSet<>();
    RecordedRenames.selectFiles(
            repository, step.changeset(), file -> files.containsKey(file.path()))
        .stream()
        .map(FileChange::path)
        .forEach(paths::add);
    PathValues parent =
        new PathValues(repository, Delta.readParentRoot(repository, step.changeset()));
    parent.loadPaths(paths);
    paths.removeIf(path ->
        parent.getFile(path) != null
            && records.findRenameSource(path) == null
            && !records.renames().containsKey(path));
    return paths;
  }

  /**
   * Ends the backward trace of the files that {@code step} put at their paths, where its
   * counterpart at {@code position} did so too. An earlier land of the change may have done that
   * instead, or the path may hold a file of main.
   */
  private void startNewFiles(Step step, RecordedRenames records, long position) {
    Set<RepositoryPath> paths = findNewPaths(step, records);
    if (paths.isEmpty()) {
      return;
    }
    Step counterpart = to.readStep(position);
    PathValues ownTree = new PathValues(repository, step.changeset().root());
    PathValues tree = new PathValues(repository, counterpart.changeset().root());
    ownTree.loadPaths(paths);
    tree.loadPaths(paths);
    Set<RepositoryPath> otherPaths = new HashSet<>(paths);
    otherPaths.removeIf(path -> FileMerge.isSame(tree.getFile(path), ownTree.getFile(path)));
    if (!otherPaths.isEmpty()) {
      RecordedRenames counterpartRecords =
          RecordedRenames.readRecords(repository, counterpart.changeset(), otherPaths);
      for (RepositoryPath path : findNewPaths(counterpart, counterpartRecords)) {
        if (tree.getFile(path) != null && counterpartRecords.findRenameSource(path) == null) {
          otherPaths.remove(path);
        }
      }
    }
    paths.removeAll(otherPaths);
    startFiles(paths, position);
    if (!otherPaths.isEmpty()) {
      Set<RepositoryPath> replacedPaths = startMovedFiles(otherPaths, ownTree, counterpart);
      replacedPaths.removeIf(path -> !isUnrelated(ownTree.getFile(path), tree.getFile(path)));
      replacedPaths.forEach(
          path -> result.unknownPaths().addAll(files.getOrDefault(path, List.of())));
      // A renamed file continues at its source.
      otherPaths.removeIf(
          path -> !files.containsKey(path) || records.findRenameSource(path) != null);
      startAddedFiles(otherPaths, step, position);
      otherPaths.removeAll(replacedPaths);
      startFiles(otherPaths, position);
    }
  }

  /**
   * Ends the backward trace of those {@code paths} of {@code ownTree} that {@code counterpart}
   * leaves alone, and whose file it adds elsewhere. The resolution of a collision does so. Returns
   * the other paths that it leaves alone.
   */
  private Set<RepositoryPath> startMovedFiles(
      Set<RepositoryPath> paths, PathValues ownTree, Step counterpart) {
    Delta delta = Delta.readChange(repository, counterpart.changeset());
    Set<RepositoryPath> sources = new HashSet<>(paths);
    sources.removeIf(path -> {
      Difference change = delta.changes().get(path);
      return change != null && !FileMerge.isSame(change.oldValue(), change.newValue());
    });
    List<Difference> differences = new ArrayList<>(delta.changes().values());
    ownTree.loadPaths(delta.changes().keySet());
    differences.removeIf(
        change -> change.oldValue() != null || ownTree.getFile(change.path()) != null);
    sources.forEach(path -> differences.add(new Difference(path, ownTree.getFile(path), null)));
    RenameFinder.detectRenames(new ScratchContent(repository), differences, sources, Map.of())
        .paths()
        .forEach((source, target) ->
            moveFile(
                source,
                target,
                starts.computeIfAbsent(counterpart.position(), _ -> new HashMap<>())));
    sources.retainAll(files.keySet());
    return sources;
  }

  /**
   * Ends the backward trace of {@code paths}, which {@code step} added, at the latest earlier land
   * of its change before {@code position} that added each.
   */
  private void startAddedFiles(Set<RepositoryPath> paths, Step step, long position) {
    if (!paths.isEmpty() && step.changeset().isDraft()) {
      long after = from.findCommonPosition(to);
      long through = Math.min(position - 1, to.stack().getBaseSequence());
      repository.getDrafts().readStatuses(List.of(step.id())).stream()
          .flatMap(status -> status.landings().reversed().stream())
          .filter(landing -> landing.sequence() > after && landing.sequence() <= through)
          .forEach(landing -> {
            Step land = to.readStep(landing.sequence());
            Set<RepositoryPath> newPaths =
                findNewPaths(
                    land, RecordedRenames.readRecords(repository, land.changeset(), paths));
            newPaths.retainAll(paths);
            startFiles(newPaths, land.position());
          });
    }
  }

  /** Ends the backward trace of those {@code paths} that {@link #to} has at {@code position}. */
  private void startFiles(Set<RepositoryPath> paths, long position) {
    if (paths.isEmpty()) {
      return;
    }
    PathValues tree = new PathValues(repository, to.readStep(position).changeset().root());
    tree.loadPaths(paths);
    for (RepositoryPath path : paths) {
      if (tree.getFile(path) != null) {
        moveFile(path, path, starts.computeIfAbsent(position, _ -> new HashMap<>()));
      }
    }
  }

  private void moveFile(
      RepositoryPath path,
      RepositoryPath newPath,
      Map<RepositoryPath, List<RepositoryPath>> destination) {
    List<RepositoryPath> origins = files.remove(path);
    if (origins != null) {
      destination.computeIfAbsent(newPath, _ -> new ArrayList<>()).addAll(origins);
    }
  }
}
