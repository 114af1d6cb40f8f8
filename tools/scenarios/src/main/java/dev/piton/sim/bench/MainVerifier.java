package dev.piton.sim.bench;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.sim.run.Tasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Reads a range of main back. Each changeset must follow the previous one, its root must equal the
 * previous root with its files applied, and every tree that it creates must be readable.
 */
final class MainVerifier {
  private static final int PAGE_CHANGESET_COUNT = 1000;
  private static final int FETCH_TREE_COUNT = 4096;

  /** Receives each verified changeset, on several threads and in no order. */
  interface Visitor {
    void visitChangeset(ChangesetId id, Changeset changeset, List<FileChange> files);
  }

  private record Step(ChangesetId id, Changeset changeset, List<FileChange> files) {}

  private MainVerifier() {}

  /**
   * Verifies the sequences after {@code afterSequence}, with one thread for each of {@code
   * readers}. Of the pages that {@code shard} does not own, it reads only the changesets.
   */
  static void verifyMain(
      List<? extends Repository> readers, long afterSequence, Shard shard, Visitor visitor)
      throws InterruptedException {
    long tipSequence = Tasks.retryTransient(readers.getFirst()::readMain).sequence();
    if (tipSequence == afterSequence) {
      return;
    }
    long endPage = Math.ceilDiv(tipSequence, PAGE_CHANGESET_COUNT);
    Tasks.runAll(
        LongStream.range(afterSequence / PAGE_CHANGESET_COUNT, endPage).boxed().toList(),
        readers.size(),
        page -> {
          Repository reader = readers.get((int) (page % readers.size()));
          long start = Math.max(afterSequence, page * PAGE_CHANGESET_COUNT);
          long end = Math.min(tipSequence, (page + 1) * PAGE_CHANGESET_COUNT);
          Tasks.retryTransient(() ->
                  shard.ownsPage(page)
                      ? verifyPage(reader, start, end)
                      : readSteps(reader, start, end))
              .forEach(step -> visitor.visitChangeset(step.id(), step.changeset(), step.files()));
        });
  }

  private static List<Step> verifyPage(Repository reader, long start, long end) {
    ChangesetId parentId = reader.resolveSequence(start);
    TreeId root = reader.readChangeset(parentId).root();
    List<Step> steps = readSteps(reader, start, end);
    Map<TreeId, Tree> trees = fetchTrees(reader, root, steps);
    List<Want> newTrees = new ArrayList<>();
    long sequence = start;
    for (Step step : steps) {
      root =
          TreeEditor.applyChanges(
              id -> trees.computeIfAbsent(id, reader::readTree),
              root,
              step.files().iterator(),
              (object, tree) -> {
                trees.put((TreeId) object.id(), tree);
                newTrees.add(new Want.Single(object.id()));
              });
      Changeset changeset = step.changeset();
      if (changeset.getLandedSequence() != ++sequence
          || !parentId.equals(changeset.parent())
          || !root.equals(changeset.root())) {
        throw new IllegalStateException(
            "changeset=%s lacks the expected sequence=%d, parent=%s or root=%s"
                .formatted(step.id(), sequence, parentId, root));
      }
      parentId = step.id();
    }
    for (int index = 0; index < newTrees.size(); index += FETCH_TREE_COUNT) {
      reader.fetch(
          newTrees.subList(index, Math.min(newTrees.size(), index + FETCH_TREE_COUNT)),
          StoredObject::decode);
    }
    return steps;
  }

  private static List<Step> readSteps(Repository reader, long start, long end) {
    HistoryQuery query =
        new HistoryQuery(List.of(RepositoryPath.ROOT), start, end, false, PAGE_CHANGESET_COUNT);
    List<Step> steps = new ArrayList<>();
    for (StoredObject object :
        reader.readObjects(
            reader.readHistory(query).stream().map(HistoryEntry::changeset).toList())) {
      Changeset changeset = Changeset.decode(object);
      List<FileChange> files = new ArrayList<>();
      changeset.files().iterateFiles(reader::readObject).forEachRemaining(files::add);
      steps.add(new Step((ChangesetId) object.id(), changeset, files));
    }
    return steps;
  }

  private static Map<TreeId, Tree> fetchTrees(Repository reader, TreeId root, List<Step> steps) {
    List<RepositoryPath> paths =
        steps.stream()
            .flatMap(step -> step.files().stream().limit(PAGE_CHANGESET_COUNT / 10))
            .map(FileChange::path)
            .toList();
    Map<TreeId, Tree> trees = new HashMap<>();
    reader.fetch(
        List.of(new Want.Walk(root, PathSelection.of(paths), Want.Depth.PATH)),
        object -> trees.put((TreeId) object.id(), Tree.decode(object)));
    return trees;
  }
}
