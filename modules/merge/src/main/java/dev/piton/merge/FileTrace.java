package dev.piton.merge;

import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows files from one revision to another by composing {@link PathMapping}s: their inverses down
 * to the common ancestor, and then the mappings up. So a trace inverts that of the opposite
 * direction. Not thread-safe.
 */
final class FileTrace {
  /**
   * Where the trace of a file ended.
   *
   * @param copySource the source that the changeset recorded for {@code path}
   * @param isSplit whether that changeset recorded several successors
   */
  record End(RepositoryPath path, @Nullable RepositoryPath copySource, boolean isSplit) {}

  private record RemovedFile(RepositoryPath origin, TreeValue value) {}

  /** The first path of each file that is still traced, by its current path. */
  private final Map<RepositoryPath, RepositoryPath> origins = new HashMap<>();

  /** A file resumes if the next one to be added at its last path has its last value. */
  private final Map<RepositoryPath, RemovedFile> removedFiles = new HashMap<>();

  private final Map<RepositoryPath, End> ends = new HashMap<>();

  private final Set<RepositoryPath> doubtfulOrigins = new HashSet<>();

  /** The last file that resumed at each path. */
  private final Map<RepositoryPath, RemovedFile> resumedFiles = new HashMap<>();

  private final Set<RepositoryPath> contestedOrigins = new HashSet<>();
  private final Set<RepositoryPath> ambiguousOrigins = new HashSet<>();

  private final Repository repository;

  private FileTrace(Repository repository) {
    this.repository = repository;
  }

  /** Traces the files at {@code paths} of {@code from}. */
  static FileTrace traceFiles(Set<RepositoryPath> paths, Ancestry from, Ancestry to) {
    FileTrace trace = new FileTrace(from.repository());
    paths.forEach(path -> trace.origins.put(path, path));
    Set<RepositoryPath> selectedPaths = new HashSet<>(paths);
    long position = from.findCommonPosition(to);
    FileHistory.visitEntries(
        from, position, true, selectedPaths, entry -> trace.applyEntry(entry, true));
    FileHistory.visitEntries(
        to, position, false, selectedPaths, entry -> trace.applyEntry(entry, false));
    return trace;
  }

  /** Returns the last path of each file that has one, by its first path. */
  Map<RepositoryPath, RepositoryPath> listPaths() {
    return RecordedRenames.invertPaths(origins);
  }

  /** Returns null if the file at {@code origin} has a last path. */
  @Nullable End findEnd(RepositoryPath origin) {
    return ends.get(origin);
  }

  /** Returns whether a changeset with a collision wrote the file, and so may have replaced it. */
  boolean isDoubtful(RepositoryPath origin) {
    return doubtfulOrigins.contains(origin);
  }

  /**
   * Returns whether that changeset also has a copy of either version, which may have been a rename.
   */
  boolean isContested(RepositoryPath origin) {
    return contestedOrigins.contains(origin);
  }

  /** Returns whether the file could as well have resumed as a later, equal addition. */
  boolean isAmbiguous(RepositoryPath origin) {
    return ambiguousOrigins.contains(origin);
  }

  private Set<RepositoryPath> applyEntry(FileHistory.Entry entry, boolean isBackward) {
    if (Lineage.hasCollision(entry.step().changeset())) {
      Set<RepositoryPath> copiedPaths = new HashSet<>(entry.records().copySources().values());
      copiedPaths.removeAll(entry.records().renames().keySet());
      Changeset changeset = entry.step().changeset();
      if (changeset.files().getFileCount() <= TreeMerge.MAX_FILE_COUNT
          && entry.changes().stream()
              .anyMatch(change ->
                  change.oldValue() != null
                      && change.newValue() != null
                      && origins.containsKey(change.path()))) {
        copiedPaths.addAll(Delta.readChange(repository, changeset).contestedPaths());
      }
      for (Difference change : entry.changes()) {
        RepositoryPath origin = origins.get(change.path());
        if (origin != null) {
          doubtfulOrigins.add(origin);
          if (copiedPaths.contains(change.path())) {
            contestedOrigins.add(origin);
          }
        }
      }
    }
    PathMapping mapping = PathMapping.of(entry.changes(), entry.records());
    return applyMapping(isBackward ? mapping.invertMapping() : mapping);
  }

  /** Returns the paths at which a file has arrived. */
  private Set<RepositoryPath> applyMapping(PathMapping mapping) {
    Map<RepositoryPath, RepositoryPath> arrivals = new HashMap<>();
    mapping
        .renames()
        .forEach((source, target) -> {
          RepositoryPath origin = origins.remove(source);
          if (origin != null) {
            arrivals.put(target, origin);
          }
        });
    RecordedRenames records = mapping.records();
    mapping
        .removals()
        .forEach((path, value) -> {
          removedFiles.remove(path);
          RepositoryPath origin = origins.remove(path);
          if (origin != null) {
            removedFiles.put(path, new RemovedFile(origin, value));
            ends.put(
                origin,
                new End(
                    path,
                    records.copySources().get(path),
                    records.ambiguousPaths().contains(path)));
          }
        });
    mapping
        .additions()
        .forEach((path, value) -> {
          RemovedFile removed = removedFiles.remove(path);
          RemovedFile resumed = resumedFiles.get(path);
          if (removed != null && FileMerge.isSame(removed.value, value)) {
            arrivals.put(path, removed.origin);
            ends.remove(removed.origin);
            resumedFiles.put(path, removed);
          } else if (resumed != null && FileMerge.isSame(resumed.value, value)) {
            ambiguousOrigins.add(resumed.origin);
          }
        });
    origins.putAll(arrivals);
    return arrivals.keySet();
  }
}
