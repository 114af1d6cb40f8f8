package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds where the files of a base went on the side onto which a change is applied. It follows
 * recorded renames through the path history index, so that the cost does not depend on how far main
 * has moved, and compares the two trees only for what remains. Not thread-safe.
 */
final class RenameFinder {
  private static final int MAX_QUERY_COUNT = 1024;
  private static final int MAX_CHANGESET_COUNT = 4096;
  private static final int PAGE_CHANGESET_COUNT = 64;

  private final Repository repository;
  private final long baseSequence;
  private final long ontoSequence;

  /** By changeset: each deleted path, with the path to which it moved or else itself. */
  private final Map<ChangesetId, Map<RepositoryPath, RepositoryPath>> deletionsByChangeset =
      new HashMap<>();

  private final Map<RepositoryPath, RepositoryPath> tracedPaths = new HashMap<>();
  private int queryCount;
  private int changesetCount;

  /** The sequences are those of each side's nearest landed ancestor. */
  RenameFinder(Repository repository, long baseSequence, long ontoSequence) {
    this.repository = repository;
    this.baseSequence = baseSequence;
    this.ontoSequence = ontoSequence;
  }

  /**
   * Returns the renames among a changeset's {@code files}, as new paths by old path: the deleted
   * files that are the source of exactly one copy.
   */
  static Map<RepositoryPath, RepositoryPath> findRecordedRenames(
      Repository repository, Changeset changeset, List<FileChange> files) {
    Map<RepositoryPath, List<RepositoryPath>> copies = new HashMap<>();
    for (FileChange file : files) {
      if (file.copySource() != null) {
        copies.computeIfAbsent(file.copySource().path(), _ -> new ArrayList<>()).add(file.path());
      }
    }
    List<RepositoryPath> deletedPaths =
        files.stream().filter(FileChange::isDeletion).map(FileChange::path).toList();
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    for (RepositoryPath path : deletedPaths) {
      List<RepositoryPath> targets = copies.getOrDefault(path, List.of());
      if (targets.size() == 1) {
        renames.put(path, targets.getFirst());
      }
    }
    removeCrossedRenames(repository, changeset, deletedPaths, renames);
    return renames;
  }

  /**
   * A client may record a guess between identical files. Where another of them has the target's
   * name, the record is left to detection.
   */
  private static void removeCrossedRenames(
      Repository repository,
      Changeset changeset,
      List<RepositoryPath> deletedPaths,
      Map<RepositoryPath, RepositoryPath> renames) {
    Map<String, List<RepositoryPath>> deletedByName =
        deletedPaths.stream().collect(groupingBy(RepositoryPath::getName));
    Map<RepositoryPath, RepositoryPath> suspects = new HashMap<>(renames);
    suspects
        .entrySet()
        .removeIf(rename ->
            rename.getKey().getName().equals(rename.getValue().getName())
                || !deletedByName.containsKey(rename.getValue().getName()));
    if (suspects.isEmpty()) {
      return;
    }
    PathValues parent = new PathValues(repository, Delta.readParentRoot(repository, changeset));
    parent.loadPaths(deletedPaths);
    Set<String> idsAndNames =
        deletedPaths.stream()
            .map(path -> FileMerge.formatId(parent.getFile(path)) + path.getName())
            .collect(Collectors.toSet());
    suspects.forEach((source, target) -> {
      if (idsAndNames.contains(FileMerge.formatId(parent.getFile(source)) + target.getName())) {
        renames.remove(source);
      }
    });
  }

  /** Returns the new paths of those {@code sources} that were renamed; {@code ours} lacks all. */
  Map<RepositoryPath, RepositoryPath> findRenames(
      Set<RepositoryPath> sources, PathValues base, PathValues ours, MergeContent content) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    sources.forEach(
        source -> renames.put(source, tracedPaths.computeIfAbsent(source, this::traceRenames)));
    base.loadPaths(renames.values());
    ours.loadPaths(renames.values());
    Map<RepositoryPath, Long> sourceCounts =
        renames.values().stream().collect(groupingBy(Function.identity(), Collectors.counting()));
    renames
        .values()
        .removeIf(target ->
            ours.getFile(target) == null
                || base.getFile(target) != null
                || requireNonNull(sourceCounts.get(target)) > 1);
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
        addDetectedRenames(content, differences, sources, renames);
      }
    }
    ours.loadPaths(renames.values());
    return renames;
  }

  /** Adds to {@code renames} those of {@code sources} that pair with a path not yet in it. */
  static void addDetectedRenames(
      MergeContent content,
      List<Difference> differences,
      Set<RepositoryPath> sources,
      Map<RepositoryPath, RepositoryPath> renames) {
    Set<RepositoryPath> paired = new HashSet<>(renames.keySet());
    paired.addAll(renames.values());
    TreeRenames.detectRenames(
            differences.stream().filter(change -> !paired.contains(change.path())).toList(),
            sources::contains,
            content::openReader)
        .forEach((target, source) -> {
          if (sources.contains(source)) {
            renames.put(source, target);
          }
        });
  }

  /**
   * Returns the path at which the recorded renames from {@code source} end, or {@code source} if
   * the file was deleted or the budget is spent. Only a path's first deletion concerns this file:
   * the path may be reused later.
   */
  private RepositoryPath traceRenames(RepositoryPath source) {
    RepositoryPath path = source;
    long sequence = baseSequence;
    while (sequence < ontoSequence) {
      if (queryCount++ >= MAX_QUERY_COUNT || changesetCount >= MAX_CHANGESET_COUNT) {
        return source;
      }
      List<HistoryEntry> entries =
          repository.readHistory(
              new HistoryQuery(List.of(path), sequence, ontoSequence, false, PAGE_CHANGESET_COUNT));
      sequence =
          entries.size() < PAGE_CHANGESET_COUNT ? ontoSequence : entries.getLast().sequence();
      for (HistoryEntry entry : entries) {
        RepositoryPath target = loadDeletions(entry.changeset()).get(path);
        if (path.equals(target)) {
          return source;
        }
        if (target != null) {
          path = target;
          sequence = entry.sequence();
          break;
        }
      }
    }
    return path;
  }

  private Map<RepositoryPath, RepositoryPath> loadDeletions(ChangesetId id) {
    if (!deletionsByChangeset.containsKey(id)
        && deletionsByChangeset.values().stream().mapToLong(Map::size).sum()
            > TreeMerge.MAX_FILE_COUNT) {
      deletionsByChangeset.clear();
    }
    return deletionsByChangeset.computeIfAbsent(
        id,
        _ -> {
          changesetCount++;
          Changeset changeset = repository.readChangeset(id);
          List<FileChange> files = Delta.readFiles(repository, changeset);
          Map<RepositoryPath, RepositoryPath> deletions =
              findRecordedRenames(repository, changeset, files);
          files.stream()
              .filter(FileChange::isDeletion)
              .forEach(file -> deletions.putIfAbsent(file.path(), file.path()));
          return deletions;
        });
  }
}
