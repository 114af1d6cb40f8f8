package dev.piton.history.merge;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.history.read.FileLists;
import dev.piton.history.read.TreeScanner;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds where the files of a base went on the side onto which a change is applied. It follows
 * recorded renames through the path history index, so that the cost does not depend on how far main
 * has moved, and compares the two trees only for what remains. Not thread-safe.
 */
final class RenameFinder {
  private static final int MAX_HOP_COUNT = 1024;

  private final Repository repository;
  private final long baseSequence;
  private final long ontoSequence;
  private final Map<ChangesetId, Map<RepositoryPath, RepositoryPath>> renamesByChangeset =
      new HashMap<>();
  private int hopCount;

  /** The sequences are those of each side's nearest landed ancestor. */
  RenameFinder(Repository repository, long baseSequence, long ontoSequence) {
    this.repository = repository;
    this.baseSequence = baseSequence;
    this.ontoSequence = ontoSequence;
  }

  /**
   * Returns a changeset's renames, as new paths by old path: the deleted files that are the source
   * of exactly one copy.
   */
  static Map<RepositoryPath, RepositoryPath> readRecordedRenames(
      Repository repository, Changeset changeset) {
    List<FileChange> files =
        FileLists.readFiles(
            repository, changeset.files(), RepositoryPath.ROOT, TreeMerge.MAX_FILE_COUNT);
    Map<RepositoryPath, List<RepositoryPath>> copies = new HashMap<>();
    for (FileChange file : files) {
      if (file.copySource() != null) {
        copies.computeIfAbsent(file.copySource().path(), _ -> new ArrayList<>()).add(file.path());
      }
    }
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    for (FileChange file : files) {
      List<RepositoryPath> targets = copies.getOrDefault(file.path(), List.of());
      if (file.isDeletion() && targets.size() == 1) {
        renames.put(file.path(), targets.getFirst());
      }
    }
    return renames;
  }

  /** Returns the new paths of those {@code sources} that were renamed; {@code ours} lacks all. */
  Map<RepositoryPath, RepositoryPath> findRenames(
      Set<RepositoryPath> sources, PathValues base, PathValues ours) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    sources.forEach(source -> renames.put(source, traceRenames(source)));
    base.loadPaths(renames.values());
    ours.loadPaths(renames.values());
    renames
        .values()
        .removeIf(target -> ours.getFile(target) == null || base.getFile(target) != null);
    if (renames.size() < sources.size()) {
      List<Difference> differences =
          TreeScanner.compareRoots(
                  repository,
                  base.getRoot(),
                  ours.getRoot(),
                  List.of(RepositoryPath.ROOT),
                  RepositoryPath.ROOT)
              .readDifferences(TreeMerge.MAX_FILE_COUNT + 1);
      // In a partial comparison, the best candidate may be missing.
      if (differences.size() <= TreeMerge.MAX_FILE_COUNT) {
        addDetectedRenames(repository, differences, sources, renames);
      }
    }
    ours.loadPaths(renames.values());
    return renames;
  }

  /** Adds to {@code renames} those of {@code sources} that pair with a path not yet in it. */
  static void addDetectedRenames(
      Repository repository,
      List<Difference> differences,
      Set<RepositoryPath> sources,
      Map<RepositoryPath, RepositoryPath> renames) {
    Set<RepositoryPath> paired = new HashSet<>(renames.keySet());
    paired.addAll(renames.values());
    RenameDetector.detectRenames(
            repository,
            differences.stream().filter(difference -> !paired.contains(difference.path())).toList(),
            sources)
        .forEach((source, target) -> {
          if (sources.contains(source)) {
            renames.put(source, target);
          }
        });
  }

  /** Returns the path at which the chain of recorded renames from {@code source} ends. */
  private RepositoryPath traceRenames(RepositoryPath source) {
    RepositoryPath path = source;
    long sequence = baseSequence;
    while (sequence < ontoSequence && hopCount++ < MAX_HOP_COUNT) {
      List<HistoryEntry> lastChange =
          repository.readHistory(new HistoryQuery(List.of(path), sequence, ontoSequence, true, 1));
      RepositoryPath target =
          lastChange.isEmpty() ? null : loadRenames(lastChange.getFirst().changeset()).get(path);
      if (target == null) {
        break;
      }
      path = target;
      sequence = lastChange.getFirst().sequence();
    }
    return path;
  }

  private Map<RepositoryPath, RepositoryPath> loadRenames(ChangesetId id) {
    if (!renamesByChangeset.containsKey(id)
        && renamesByChangeset.values().stream().mapToLong(Map::size).sum()
            > TreeMerge.MAX_FILE_COUNT) {
      renamesByChangeset.clear();
    }
    return renamesByChangeset.computeIfAbsent(
        id, _ -> readRecordedRenames(repository, repository.readChangeset(id)));
  }
}
