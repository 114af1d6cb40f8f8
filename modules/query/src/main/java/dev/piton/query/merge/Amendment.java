package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a draft changes in an older version of its change, which {@code onto} has. It includes the
 * edits that the draft withdraws, and omits those that both have.
 *
 * @param base the draft's parent with the edits of the older version
 */
record Amendment(Ancestry base, Delta delta) {
  /**
   * The base lacks each file in which {@code older} conflicts with {@code parent}, so that the
   * draft's version of it conflicts too.
   */
  static Amendment stageAmendment(
      DraftContent content,
      StackMerge.DraftSink sink,
      Ancestry parent,
      Changeset draft,
      Changeset older) {
    Repository repository = parent.repository();
    MergeResult result =
        TreeMerge.mergeDelta(
            content,
            Delta.readChange(repository, older),
            Ancestry.readAncestry(repository, requireNonNull(older.parent())),
            parent);
    DeferredFiles conflicts = new DeferredFiles();
    conflicts.addFiles(result);
    DraftMerge merge = DraftMerge.of(result, conflicts);
    Map<RepositoryPath, FileEdit> edits =
        new MergedTree(repository, merge.ours(), merge.cleanFiles()).listEdits();
    Delta own = Delta.readChange(repository, draft);
    if (edits.isEmpty()) {
      return new Amendment(parent, own);
    }
    content.flushBatch();
    ChangesetId baseId =
        sink.stageTemporaryDraft(parent.getTop().id(), List.copyOf(edits.values()));
    Ancestry base = Ancestry.readAncestry(repository, baseId);

    Set<RepositoryPath> paths = new HashSet<>(edits.keySet());
    paths.addAll(own.changes().keySet());
    PathValues oldTree = new PathValues(repository, base.getTop().changeset().root());
    PathValues newTree = new PathValues(repository, draft.root());
    oldTree.loadPaths(paths);
    newTree.loadPaths(paths);
    paths.removeIf(path -> FileMerge.isSame(oldTree.getFile(path), newTree.getFile(path)));
    // The draft's records refer to its parent, so they hold only where the base has the same file.
    Predicate<RepositoryPath> isSameFile =
        path ->
            !edits.containsKey(path)
                || (edits.get(path) instanceof FileEdit.Write write
                    && write.copyFrom() == null
                    && merge.ours().getFile(path) != null);
    return new Amendment(
        base,
        Delta.of(
            paths.stream()
                .map(path -> new Difference(path, oldTree.getFile(path), newTree.getFile(path)))
                .toList(),
            selectRecords(own.records(), isSameFile, isSameFile.and(paths::contains))));
  }

  private static RecordedRenames selectRecords(
      RecordedRenames records,
      Predicate<RepositoryPath> isSameFile,
      Predicate<RepositoryPath> isChanged) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>(records.renames());
    renames
        .entrySet()
        .removeIf(each -> !isChanged.test(each.getKey()) || !isChanged.test(each.getValue()));
    Map<RepositoryPath, RepositoryPath> sources = new HashMap<>(records.copySources());
    sources
        .entrySet()
        .removeIf(each -> !isChanged.test(each.getKey()) || !isSameFile.test(each.getValue()));
    return new RecordedRenames(
        renames,
        sources,
        records.deletedPaths().stream().filter(isChanged).collect(Collectors.toSet()),
        records.ambiguousPaths().stream().filter(isChanged).collect(Collectors.toSet()));
  }
}
