package dev.piton.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a draft changes in an older version of its change, which {@code onto} has. It includes the
 * edits that the draft withdraws, and omits those that both have.
 *
 * @param base the draft's parent with the edits of the older version
 */
record Amendment(Ancestry base, Delta delta) {
  /** Differs from both sides, so that a file with it as its base conflicts unless they agree. */
  private static final String UNKNOWN_BASE_TEXT =
      "The landed version of this file conflicts with the draft's parent.\n";

  /** Each file in which {@code older} conflicts with {@code parent} has an unknown base. */
  static Amendment stageAmendment(
      DraftContent content, Ancestry parent, Changeset draft, Changeset older) {

    Repository repository = parent.repository();
    MergeResult result =
        new TreeMerge(
                content,
                Delta.readChange(repository, older),
                Ancestry.readAncestry(repository, requireNonNull(older.parent())),
                parent)
            .mergeTrees(parent.getTop().changeset().root(), false);
    Set<TrackedFile> conflicts = findUnknownFiles(result);
    Map<RepositoryPath, MergedFile> files = new HashMap<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      if (file.ours != null) {
        files.putIfAbsent(file.ours.path(), MergedFile.of(file.ours.path(), null, null));
      }
      if (!conflicts.contains(file)) {
        result
            .listPaths(file)
            .forEach(path -> files.put(path, requireNonNull(result.getFiles().get(path))));
      }
    }
    for (TrackedFile file : conflicts) {
      if (file.ours != null) {
        TreeValue value =
            new TreeValue.File(
                FileMode.FILE, content.storeContent(UNKNOWN_BASE_TEXT.getBytes(UTF_8)));
        files.put(file.ours.path(), MergedFile.of(file.ours.path(), value, null));
      }
    }
    MergedTree tree = new MergedTree(repository, result.getOurs(), files);
    // The older version would have deleted what is in the way of its new file, had main not done
    // so.
    for (MergedFile file : result.listConflicts()) {
      if (file.conflict() == ConflictReason.FILE_DIRECTORY && file.inputs().base() == null) {
        tree.replaceFiles(Map.of(file.inputs().path(), file));
      }
    }
    Map<RepositoryPath, FileEdit> edits = tree.listEdits();
    Delta own = Delta.readChange(repository, draft);
    if (edits.isEmpty()) {
      return new Amendment(parent, own);
    }
    Ancestry base =
        parent.appendDraft(
            content.stageDraft(
                Change.of(
                    parent.getTop().id(),
                    older.description().author(),
                    "The base of an amendment",
                    List.copyOf(edits.values()))));

    Set<RepositoryPath> paths = new HashSet<>(edits.keySet());
    paths.addAll(own.changes().keySet());
    PathValues oldTree = new PathValues(repository, base.getTop().changeset().root());
    PathValues newTree = new PathValues(repository, draft.root());
    oldTree.loadPaths(paths);
    newTree.loadPaths(paths);
    paths.removeIf(path -> FileMerge.isSame(oldTree.getFile(path), newTree.getFile(path)));
    Map<RepositoryPath, Optional<RepositoryPath>> basePaths = new HashMap<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      if (file.ours != null && !conflicts.contains(file)) {
        basePaths.put(file.ours.path(), result.listPaths(file).stream().findFirst());
      }
    }
    Delta delta =
        Delta.of(
            paths.stream()
                .map(path -> new Difference(path, oldTree.getFile(path), newTree.getFile(path)))
                .toList(),
            composeRecords(
                own.records(),
                basePaths,
                locateFiles(content, own, basePaths, oldTree, newTree),
                paths));
    addDetectedRenames(content, delta);
    return new Amendment(base, delta);
  }

  /** Returns the files that conflict. They stay at their paths, and so do those that move there. */
  private static Set<TrackedFile> findUnknownFiles(MergeResult result) {
    Deque<TrackedFile> queue = new ArrayDeque<>();
    Map<RepositoryPath, TrackedFile> filesByPath = new HashMap<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      if (result.hasConflict(file)) {
        queue.add(file);
      } else {
        result.listPaths(file).forEach(path -> filesByPath.put(path, file));
      }
    }
    Set<TrackedFile> files = new HashSet<>();
    while (!queue.isEmpty()) {
      TrackedFile file = queue.removeFirst();
      if (files.add(file) && file.ours != null) {
        Stream.ofNullable(filesByPath.get(file.ours.path())).forEach(queue::add);
      }
    }
    return files;
  }

  /**
   * No record of the draft can name a file that the older version added. Its rebase must, so that
   * later merges follow the file.
   */
  private static void addDetectedRenames(MergeContent content, Delta delta) {
    RecordedRenames records = delta.records();
    Set<RepositoryPath> sources = new HashSet<>(delta.changes().keySet());
    sources.removeIf(path ->
        !delta.isDeleted(path)
            || records.renames().containsKey(path)
            || records.ambiguousPaths().contains(path));
    FileLocator.detectRenames(
            content, List.copyOf(delta.changes().values()), sources, records.copySources())
        .paths()
        .forEach((source, target) -> {
          records.renames().put(source, target);
          records.copySources().put(target, source);
        });
  }

  /** Returns the draft's path of each file of the parent that either version may have moved. */
  private static Map<RepositoryPath, RepositoryPath> locateFiles(
      MergeContent content,
      Delta own,
      Map<RepositoryPath, Optional<RepositoryPath>> basePaths,
      PathValues baseTree,
      PathValues draftTree) {
    RecordedRenames records = own.records();
    Map<RepositoryPath, RepositoryPath> draftPaths = new HashMap<>(records.renames());
    for (RepositoryPath path : basePaths.keySet()) {
      if (!records.deletedPaths().contains(path)
          && !records.ambiguousPaths().contains(path)
          && records.findRenameSource(path) == null) {
        draftPaths.putIfAbsent(path, path);
      }
    }
    // No record shows that the draft withdraws a rename, so the content must: the file is at its
    // old path, and no longer at the new one.
    Set<RepositoryPath> takenPaths = new HashSet<>(draftPaths.values());
    basePaths.forEach((path, basePath) ->
        basePath
            .filter(target -> !target.equals(path) && path.equals(draftPaths.get(path)))
            .ifPresent(target -> {
              TreeValue file = baseTree.getFile(target);
              if ((own.changes().containsKey(path)
                      && !FileLocator.isSimilar(content, file, draftTree.getFile(path)))
                  || (!takenPaths.contains(target)
                      && FileLocator.isSimilar(content, file, draftTree.getFile(target)))) {
                draftPaths.remove(path);
              }
            }));
    return draftPaths;
  }

  /**
   * Returns the draft's {@code records}, which refer to its parent, as records from the base.
   *
   * @param basePaths the path in the base of each file of the parent that the older version touches
   * @param draftPaths the result of {@link #locateFiles}
   */
  private static RecordedRenames composeRecords(
      RecordedRenames records,
      Map<RepositoryPath, Optional<RepositoryPath>> basePaths,
      Map<RepositoryPath, RepositoryPath> draftPaths,
      Set<RepositoryPath> changedPaths) {
    Function<RepositoryPath, Optional<RepositoryPath>> locator =
        path -> basePaths.getOrDefault(path, Optional.of(path));
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    Map<RepositoryPath, RepositoryPath> sources = new HashMap<>();
    records
        .copySources()
        .forEach((target, source) ->
            locator
                .apply(source)
                .filter(path -> !path.equals(target) && changedPaths.contains(target))
                .ifPresent(path -> sources.put(target, path)));
    draftPaths.forEach((path, target) ->
        locator
            .apply(path)
            .filter(source ->
                !source.equals(target) && changedPaths.containsAll(List.of(source, target)))
            .ifPresent(source -> {
              renames.put(source, target);
              sources.put(target, source);
            }));
    return new RecordedRenames(
        renames,
        sources,
        records.deletedPaths().stream().filter(changedPaths::contains).collect(Collectors.toSet()),
        records.ambiguousPaths().stream()
            .flatMap(path -> locator.apply(path).stream())
            .filter(changedPaths::contains)
            .collect(Collectors.toSet()));
  }
}
