package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.merge.RenameDetector;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ignored files that are tracked files after a move, which would otherwise be committed
 * as deletions. A name only selects candidates, and content decides. An ignored file with the name
 * of a deleted one has moved if:
 *
 * <ul>
 *   <li>it has the same content, and a directory move leads to it or the old path was ignored too;
 *       or
 *   <li>it is in a new directory, to which every other file of the old directory was renamed.
 * </ul>
 *
 * <p>So neither a build's copy of a deleted source qualifies, nor a private file of the same name.
 * With partial evidence the file stays ignored, and the move is uncertain. Not thread-safe.
 */
final class IgnoredMoves implements AutoCloseable {
  /** A name with more pairs of a deletion and an addition suggests no particular move. */
  private static final int MAX_NAME_PAIR_COUNT = 64;

  private record Identity(String name, BlobId blob) {
    static Identity of(LocalChange deletion) {
      return new Identity(deletion.path().getName(), requireNonNull(deletion.base()).blob());
    }
  }

  private record DirectoryMove(RepositoryPath from, RepositoryPath to) {
    /** Returns the two paths without the names that both end with. */
    static DirectoryMove of(RepositoryPath oldPath, RepositoryPath newPath) {
      DirectoryMove move = new DirectoryMove(oldPath, newPath);
      while (move.keepsName()) {
        move = move.getParent();
      }
      return move;
    }

    boolean keepsName() {
      return !from.isRoot() && !to.isRoot() && from.getName().equals(to.getName());
    }

    DirectoryMove getParent() {
      return new DirectoryMove(from.getParent(), to.getParent());
    }

    /** Returns null if the result is too long. */
    @Nullable RepositoryPath mapPath(RepositoryPath path) {
      List<String> names = path.getComponents();
      RepositoryPath result = to;
      for (String name : names.subList(from.getComponents().size(), names.size())) {
        result = result == null ? null : Layout.resolveIfLegal(result, name);
      }
      return result;
    }
  }

  /** What the tracked files of a directory show about its move. */
  private enum Evidence {
    NONE,
    PARTIAL,
    COMPLETE
  }

  private final LockedWorkspace workspace;
  private final WorkspaceState state;
  private final Supplier<Repository> repository;
  private final IgnoreRules rules;
  private final IgnoredEntries entries;
  private final LocalFiles files;

  /** The new path of each deleted file that was paired by content. */
  private final Map<RepositoryPath, RepositoryPath> targets = new HashMap<>();

  /** The directory moves that content or a name suggests, by source. */
  private final Map<RepositoryPath, Set<DirectoryMove>> suggestedMoves = new HashMap<>();

  /** Those that content shows. */
  private final Set<DirectoryMove> confirmedMoves = new HashSet<>();

  private final Map<DirectoryMove, Evidence> evidenceByMove = new HashMap<>();
  private final Map<RepositoryPath, Identity> identities = new HashMap<>();
  private final Map<RepositoryPath, FileStatus> movedFiles = new TreeMap<>();
  private final Map<RepositoryPath, RepositoryPath> uncertainMoves = new TreeMap<>();

  IgnoredMoves(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      IgnoreRules rules,
      IgnoredEntries entries) {
    this.workspace = workspace;
    this.state = state;
    this.repository = repository;
    this.rules = rules;
    this.entries = entries;
    this.files = new LocalFiles(workspace.getRoot());
  }

  Map<RepositoryPath, FileStatus> getMovedFiles() {
    return movedFiles;
  }

  /** See {@link ScanResult#uncertainMoves}. */
  Map<RepositoryPath, RepositoryPath> getUncertainMoves() {
    return uncertainMoves;
  }

  /** Looks for the new paths of the deletions in {@code changes}, which is in path order. */
  void findMoves(List<LocalChange> changes) {
    List<LocalChange> deletions = new ArrayList<>(changes);
    deletions.removeIf(change -> change.mode() != null);
    if (entries.getPaths().isEmpty() || deletions.isEmpty() || !hasCandidates(deletions)) {
      return;
    }
    Map<RepositoryPath, LocalChange> renameSources =
        LocalRenames.detectRenames(changes, files, repository);
    renameSources.forEach((target, source) -> recordMove(source.path(), target));
    pairByName(
        deletions,
        changes.stream()
            .filter(change -> change.base() == null && !renameSources.containsKey(change.path()))
            .toList());
    // An equal ignored file takes precedence over a new file that is only similar.
    Set<LocalChange> remaining = new LinkedHashSet<>(deletions);
    for (LocalChange change : changes) {
      LocalChange source = renameSources.get(change.path());
      if (source != null
          && files.computeVersion(change).blob().equals(Identity.of(source).blob())) {
        remaining.remove(source);
      }
    }
    remaining.removeIf(this::followDirectory);
    followContent(remaining);
    // Following content reveals more directory moves.
    remaining.removeIf(this::followDirectory);
    remaining.removeIf(deletion -> targets.containsKey(deletion.path()));
    uncertainMoves.keySet().removeIf(targets::containsKey);
    followEditedFiles(remaining);
  }

  private boolean hasCandidates(List<LocalChange> deletions) {
    Set<String> names = new HashSet<>();
    deletions.forEach(deletion -> names.addAll(deletion.path().getComponents()));
    return entries.getPaths().stream().anyMatch(path -> names.contains(path.getName()))
        || deletions.stream().anyMatch(deletion -> isIgnored(deletion.path()));
  }

  private boolean isIgnored(RepositoryPath path) {
    return rules.isIgnored(path.getParent(), path.getName(), false);
  }

  private void pairByName(List<LocalChange> deletions, List<LocalChange> additions) {
    Map<String, List<RepositoryPath>> added = groupByName(additions);
    groupByName(deletions)
        .forEach((name, oldPaths) -> {
          List<RepositoryPath> newPaths = added.getOrDefault(name, List.of());
          if ((long) oldPaths.size() * newPaths.size() <= MAX_NAME_PAIR_COUNT) {
            oldPaths.forEach(oldPath ->
                newPaths.forEach(newPath -> suggestMove(DirectoryMove.of(oldPath, newPath))));
          }
        });
  }

  private static Map<String, List<RepositoryPath>> groupByName(List<LocalChange> changes) {
    return changes.stream()
        .map(LocalChange::path)
        .collect(Collectors.groupingBy(RepositoryPath::getName));
  }

  private void suggestMove(DirectoryMove move) {
    if (entries.overlapsPath(move.to())) {
      suggestedMoves.computeIfAbsent(move.from(), _ -> new LinkedHashSet<>()).add(move);
    }
  }

  private void recordMove(RepositoryPath oldPath, RepositoryPath newPath) {
    targets.put(oldPath, newPath);
    if (oldPath.getName().equals(newPath.getName())) {
      DirectoryMove move = DirectoryMove.of(oldPath, newPath);
      suggestMove(move);
      confirmedMoves.add(move);
    }
  }

  private void claimEqualFile(RepositoryPath oldPath, IgnoredEntries.File file) {
    movedFiles.put(file.getPath(), file.status());
    if (file.status().sizeBytes() > 0) {
      recordMove(oldPath, file.getPath());
    } else {
      // Empty files are all alike, and show no directory move.
      targets.put(oldPath, file.getPath());
    }
  }

  /** Returns the unclaimed ignored files to which a suggested move leads from {@code oldPath}. */
  private List<IgnoredEntries.File> listCandidates(RepositoryPath oldPath) {
    List<IgnoredEntries.File> candidates = new ArrayList<>();
    for (RepositoryPath from = oldPath; !from.isRoot(); ) {
      WorkspaceException.checkNotInterrupted();
      from = from.getParent();
      for (DirectoryMove move : suggestedMoves.getOrDefault(from, Set.of())) {
        RepositoryPath path = move.mapPath(oldPath);
        IgnoredEntries.File file =
            path == null || movedFiles.containsKey(path) ? null : entries.findFile(files, path);
        if (file != null) {
          candidates.add(file);
        }
      }
    }
    return candidates;
  }

  private boolean isConfirmed(LocalChange deletion, IgnoredEntries.File file) {
    return confirmedMoves.contains(DirectoryMove.of(deletion.path(), file.getPath()));
  }

  /** Hashes each file at most once. */
  private Identity getIdentity(IgnoredEntries.File file) {
    return identities.computeIfAbsent(
        file.getPath(),
        path -> {
          LocalChange change =
              new LocalChange(
                  path, null, file.status().getFileMode(), file.status().sizeBytes(), 0);
          return new Identity(path.getName(), files.computeVersion(change).blob());
        });
  }

  private boolean hasEqualContent(LocalChange deletion, IgnoredEntries.File file) {
    return file.status().sizeBytes() == requireNonNull(deletion.base()).sizeBytes()
        && getIdentity(file).equals(Identity.of(deletion));
  }

  private boolean followDirectory(LocalChange deletion) {
    long sizeBytes = requireNonNull(deletion.base()).sizeBytes();
    List<IgnoredEntries.File> equalFiles =
        listCandidates(deletion.path()).stream()
            .filter(file ->
                file.entry().mayHaveMoved()
                    && (sizeBytes > 0 || isConfirmed(deletion, file))
                    && hasEqualContent(deletion, file))
            .toList();
    if (equalFiles.size() == 1) {
      claimEqualFile(deletion.path(), equalFiles.getFirst());
    }
    return equalFiles.size() == 1;
  }

  /**
   * Searches every ignored file for those of {@code deletions} that were ignored, and removes them.
   */
  private void followContent(Set<LocalChange> deletions) {
    List<LocalChange> sources =
        deletions.stream().filter(deletion -> isIgnored(deletion.path())).toList();
    if (sources.isEmpty()) {
      return;
    }
    Map<String, Set<Long>> sizesByName = new HashMap<>();
    for (LocalChange source : sources) {
      sizesByName
          .computeIfAbsent(source.path().getName(), _ -> new HashSet<>())
          .add(requireNonNull(source.base()).sizeBytes());
    }
    Map<RepositoryPath, IgnoredEntries.File> candidates = new TreeMap<>();
    for (IgnoredEntries.File file : entries.listFiles(workspace.getRoot(), sizesByName.keySet())) {
      if (!movedFiles.containsKey(file.getPath())
          && sizesByName
              .getOrDefault(file.getPath().getName(), Set.of())
              .contains(file.status().sizeBytes())) {
        candidates.put(file.getPath(), file);
      }
    }
    Map<RepositoryPath, RepositoryPath> pairs =
        RenameDetector.detectRenames(
            sources.stream()
                .map(source -> toExactFile(source.path(), Identity.of(source)))
                .toList(),
            candidates.values().stream()
                .filter(file -> file.entry().mayHaveMoved())
                .map(file -> toExactFile(file.getPath(), getIdentity(file)))
                .toList(),
            _ -> false,
            _ -> {
              throw new IllegalStateException("pairing equal files reads no content");
            });
    pairs.forEach(
        (newPath, oldPath) -> claimEqualFile(oldPath, requireNonNull(candidates.remove(newPath))));
    Set<RepositoryPath> pairedPaths = new HashSet<>(pairs.values());
    deletions.removeIf(deletion -> pairedPaths.contains(deletion.path()));
    Map<Identity, RepositoryPath> unpaired = new HashMap<>();
    candidates.forEach((path, file) -> unpaired.putIfAbsent(getIdentity(file), path));
    for (LocalChange source : sources) {
      RepositoryPath path = unpaired.get(Identity.of(source));
      if (path != null) {
        uncertainMoves.put(source.path(), path);
      }
    }
  }

  /** The detector skips empty files, but here the name is part of the identity. */
  private static RenameDetector.File toExactFile(RepositoryPath path, Identity identity) {
    return new RenameDetector.File(path, identity, 1, false);
  }

  private void followEditedFiles(Set<LocalChange> deletions) {
    Map<LocalChange, List<IgnoredEntries.File>> candidates = new LinkedHashMap<>();
    Set<RepositoryPath> directories = new HashSet<>();
    for (LocalChange deletion : deletions) {
      for (IgnoredEntries.File file : listCandidates(deletion.path())) {
        if (isConfirmed(deletion, file)) {
          candidates.computeIfAbsent(deletion, _ -> new ArrayList<>()).add(file);
          directories.add(DirectoryMove.of(deletion.path(), file.getPath()).from());
        }
      }
    }
    if (candidates.isEmpty()) {
      return;
    }
    NavigableSet<RepositoryPath> trackedPaths = listNonemptyFiles(PathSelection.of(directories));
    candidates.forEach((deletion, found) -> {
      RepositoryPath oldPath = deletion.path();
      for (IgnoredEntries.File file : found) {
        boolean isComplete = hasMovedWithAllSiblings(oldPath, file.getPath(), trackedPaths);
        if (isComplete && file.entry().isInNewDirectory() && found.size() == 1) {
          movedFiles.put(file.getPath(), file.status());
          uncertainMoves.remove(oldPath);
        } else if (isComplete
            || file.entry().isInNewDirectory()
            || hasEqualContent(deletion, file)) {
          uncertainMoves.put(oldPath, file.getPath());
        }
      }
    });
  }

  private NavigableSet<RepositoryPath> listNonemptyFiles(PathSelection selection) {
    NavigableSet<RepositoryPath> paths = new TreeSet<>();
    try (IndexReader index = workspace.openIndex(state, repository)) {
      for (IndexEntry entry; (entry = index.readEntry()) != null; ) {
        if (entry.version().sizeBytes() > 0 && selection.contains(entry.path())) {
          paths.add(entry.path());
        }
      }
    }
    return paths;
  }

  /** The siblings are the files of the innermost directory that has any evidence. */
  private boolean hasMovedWithAllSiblings(
      RepositoryPath oldPath, RepositoryPath newPath, NavigableSet<RepositoryPath> trackedPaths) {
    Evidence evidence = Evidence.NONE;
    for (DirectoryMove move = new DirectoryMove(oldPath, newPath);
        evidence == Evidence.NONE && move.keepsName(); ) {
      move = move.getParent();
      evidence = evidenceByMove.computeIfAbsent(move, key -> collectEvidence(key, trackedPaths));
    }
    return evidence == Evidence.COMPLETE;
  }

  private Evidence collectEvidence(DirectoryMove move, NavigableSet<RepositoryPath> trackedPaths) {
    Evidence evidence = Evidence.NONE;
    for (RepositoryPath path : trackedPaths.tailSet(move.from(), false)) {
      if (!path.isBelow(move.from())) {
        break;
      }
      RepositoryPath target = targets.get(path);
      RepositoryPath expected = move.mapPath(path);
      if (target != null && target.isBelow(move.to())) {
        evidence = Evidence.COMPLETE;
      } else if (expected == null
          || files.hasFile(path)
          || (entries.findFile(files, expected) == null && !isIgnored(expected))) {
        return Evidence.PARTIAL;
      }
    }
    return evidence;
  }

  @Override
  public void close() {
    files.close();
  }
}
