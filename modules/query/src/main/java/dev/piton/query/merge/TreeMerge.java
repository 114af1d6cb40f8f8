package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The three-way merge of a rebase, a revert and a workspace's update: it applies their change onto
 * our tree. It reads our tree only at the paths of that change, unless one of them has disappeared.
 * Not thread-safe.
 */
public final class TreeMerge {
  static final int MAX_FILE_COUNT = 100_000;

  private final Repository repository;
  private final MergeContent content;
  private final Delta delta;
  private final PathValues base;
  private final PathValues ours;
  private final MergeResult result;
  private final List<FileMerge> merges = new ArrayList<>();

  TreeMerge(Repository repository, MergeContent content, Delta delta, TreeId ourRoot) {
    this.repository = repository;
    this.content = content;
    this.delta = delta;
    base = new PathValues(repository, delta.baseRoot());
    ours = new PathValues(repository, ourRoot);
    result = new MergeResult(ours);
  }

  /**
   * Applies {@code changes}, whose old values are those of {@code base}, onto {@code onto}. Returns
   * the result at each path where it may differ from {@code onto}, or conflicts.
   */
  public static NavigableMap<RepositoryPath, MergedFile> mergeChanges(
      Repository repository,
      MergeContent content,
      ChangesetId base,
      List<Difference> changes,
      ChangesetId onto) {
    DraftStack baseStack = DraftStack.readStack(repository, base);
    DraftStack ontoStack = DraftStack.readStack(repository, onto);
    return new TreeMerge(
            repository,
            content,
            Delta.of(baseStack.getTop().root(), changes, Map.of(), Map.of()),
            ontoStack.getTop().root())
        .mergeTrees(
            new RenameFinder(repository, baseStack.getBaseSequence(), ontoStack.getBaseSequence()),
            true);
  }

  PathValues getOurs() {
    return ours;
  }

  /** Without {@code writesMarkers}, their lines stand for a conflict in text. */
  NavigableMap<RepositoryPath, MergedFile> mergeTrees(
      RenameFinder renameFinder, boolean writesMarkers) {
    List<Difference> differences = List.copyOf(delta.changes().values());
    base.loadPaths(delta.changes().keySet());
    ours.loadPaths(
        Stream.concat(delta.changes().keySet().stream(), delta.copySources().values().stream())
            .toList());

    DirectoryRenames directoryRenames = new DirectoryRenames(repository, base, ours, differences);
    Set<RepositoryPath> missingPaths = new TreeSet<>(directoryRenames.getSampledFiles());
    differences.stream()
        .filter(change -> change.oldValue() != null && ours.getFile(change.path()) == null)
        .forEach(change -> missingPaths.add(change.path()));
    Map<RepositoryPath, RepositoryPath> ourRenames =
        renameFinder.findRenames(missingPaths, base, ours, content);
    Map<RepositoryPath, RepositoryPath> theirRenames = findTheirRenames(differences);
    planFiles(new HashMap<>(ourRenames), new HashMap<>(theirRenames));

    FileMerger merger =
        new FileMerger(
            content, new MergeAttributes(content, ours, delta, merges), writesMarkers, merges);
    merges.forEach(merge -> result.putFile(merger.mergeFile(merge)));
    directoryRenames.checkTheirAdditions(ourRenames, result);
    directoryRenames.checkOurAdditions(theirRenames.keySet(), delta, result);
    result.checkDirectories();
    return result.getFiles();
  }

  private Map<RepositoryPath, RepositoryPath> findTheirRenames(List<Difference> differences) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>(delta.recordedRenames());
    renames
        .entrySet()
        .removeIf(rename -> !delta.isDeleted(rename.getKey()) || !delta.isAdded(rename.getValue()));
    // Where our side left the directory alone, a rename merges as a deletion and an addition do.
    Set<RepositoryPath> sources = new HashSet<>();
    for (Difference change : differences) {
      RepositoryPath directory = change.path().getParent();
      if (change.newValue() == null
          && !Objects.equals(base.getDirectory(directory), ours.getDirectory(directory))) {
        sources.add(change.path());
      }
    }
    RenameFinder.addDetectedRenames(content, differences, sources, renames);
    return renames;
  }

  private void planFiles(
      Map<RepositoryPath, RepositoryPath> ourRenames,
      Map<RepositoryPath, RepositoryPath> theirRenames) {
    // A rename onto another file of the other side is a deletion and an addition. Each path then
    // holds one merge, and an edit of the source is reported at the source.
    Set<Map.Entry<RepositoryPath, RepositoryPath>> commonRenames =
        new HashSet<>(Map.copyOf(ourRenames).entrySet());
    commonRenames.retainAll(theirRenames.entrySet());
    theirRenames
        .entrySet()
        .removeIf(
            rename -> ours.getFile(rename.getValue()) != null && !commonRenames.contains(rename));
    ourRenames
        .entrySet()
        .removeIf(rename -> delta.isAdded(rename.getValue()) && !commonRenames.contains(rename));
    Set<RepositoryPath> theirTargets = new HashSet<>(theirRenames.values());
    for (Difference change : delta.changes().values()) {
      RepositoryPath path = change.path();
      if (change.oldValue() != null) {
        planFile(
            change,
            ours.getFile(path) != null ? path : ourRenames.get(path),
            theirRenames.getOrDefault(path, path));
      } else if (!theirTargets.contains(path)) {
        merges.add(
            new FileMerge(
                path, null, ours.getFile(path), change.newValue(), path, findCopySource(path)));
      }
    }
  }

  /**
   * Plans a file of the base that their side deleted, or has at {@code theirPath}. {@code ourPath}
   * is where our side has it, or null if our side deleted it.
   */
  private void planFile(
      Difference change, @Nullable RepositoryPath ourPath, RepositoryPath theirPath) {
    RepositoryPath path = change.path();
    TreeValue baseValue = change.oldValue();
    TreeValue ourValue = ourPath == null ? null : ours.getFile(ourPath);
    TreeValue theirValue = requireNonNull(delta.changes().get(theirPath)).newValue();
    FileMerge atTheirPath = FileMerge.of(theirPath, baseValue, ourValue, theirValue);
    if (ourPath == null) {
      if (theirValue != null) {
        result.putFile(
            new MergedFile(
                atTheirPath,
                theirValue,
                theirPath.equals(path)
                    ? ConflictReason.MODIFY_DELETE
                    : ConflictReason.RENAME_DELETE));
      }
      return;
    }
    FileMerge atOurPath = new FileMerge(ourPath, baseValue, ourValue, theirValue, theirPath, null);
    if (theirValue == null) {
      result.putFile(
          new MergedFile(
              atOurPath,
              null,
              !ourPath.equals(path)
                  ? ConflictReason.RENAME_DELETE
                  : FileMerge.isSame(ourValue, baseValue) ? null : ConflictReason.MODIFY_DELETE));
    } else if (theirPath.equals(path) || theirPath.equals(ourPath)) {
      merges.add(atOurPath);
    } else if (ourPath.equals(path)) {
      result.putFile(new MergedFile(FileMerge.of(path, baseValue, ourValue, null), null, null));
      merges.add(new FileMerge(theirPath, baseValue, ourValue, theirValue, theirPath, path));
    } else {
      result.putFile(new MergedFile(atOurPath, ourValue, ConflictReason.RENAME_RENAME));
      result.putFile(new MergedFile(atTheirPath, theirValue, ConflictReason.RENAME_RENAME));
    }
  }

  private @Nullable RepositoryPath findCopySource(RepositoryPath path) {
    RepositoryPath source = delta.copySources().get(path);
    return source != null && ours.getFile(source) instanceof TreeValue.File ? source : null;
  }
}
