package dev.piton.store.land;

import dev.piton.api.ImportedCommit;
import dev.piton.api.Tip;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds and replicates the trees of a large land on its request's thread, and then follows main
 * with them. The sequencer and the replicas are left with the few files that landed after the last
 * round, whatever the land's size. Thread-safe.
 */
final class TreeStager {
  /**
   * Each round covers the lands that arrived during the previous one, and is several times shorter.
   */
  private static final int MAX_ROUND_COUNT = 6;

  /** Every replica applies the last gap on its serial path, at the cost of a diff and an edit. */
  private static final int MAX_FINAL_GAP_FILE_COUNT = 8;

  private final ObjectTable objects;
  private final MainTable main;
  private final Uploader uploader;

  TreeStager(Storage storage, Uploader uploader) {
    this.objects = storage.getObjects();
    this.main = storage.getMain();
    this.uploader = uploader;
  }

  /**
   * Returns {@code land} with staged trees and a recent checked tip, or null if it must be checked
   * again.
   *
   * @param nextTip maps the checked tip to the applied one, or to null if the land's key has been
   *     used
   */
  @Nullable PreparedLand stageTrees(PreparedLand land, Function<Tip, @Nullable Tip> nextTip) {
    PreparedLand staged = applyOwnFiles(land, land.checkedTip());
    long previousGapFileCount = Long.MAX_VALUE;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      Tip tip = nextTip.apply(staged.checkedTip());
      long gapFileCount = tip == null ? -1 : checkGap(staged, tip);
      if (tip == null || gapFileCount < 0) {
        return null;
      }
      // The rounds of a stack may stop getting shorter.
      if (gapFileCount <= MAX_FINAL_GAP_FILE_COUNT
          || (gapFileCount >= previousGapFileCount
              && gapFileCount <= PreparedLand.MAX_SMALL_FILE_COUNT)) {
        return staged;
      }
      previousGapFileCount = gapFileCount;
      staged =
          gapFileCount < land.computeWeight() ? applyGap(staged, tip) : applyOwnFiles(land, tip);
    }
    return staged;
  }

  /** Returns the number of files that landed after the checked tip, or -1 if one conflicts. */
  private long checkGap(PreparedLand land, Tip tip) {
    long fileCount = 0;
    for (long sequence = land.checkedTip().sequence() + 1; sequence <= tip.sequence(); sequence++) {
      FileList files = objects.readChangeset(main.readChangesetId(sequence)).files();
      for (Iterator<FileChange> iterator = files.iterateFiles(objects::readObject);
          iterator.hasNext();
          fileCount++) {
        if (SortedPaths.hasOverlap(land.paths(), iterator.next().path())) {
          return -1;
        }
      }
    }
    return fileCount;
  }

  private PreparedLand applyOwnFiles(PreparedLand land, Tip tip) {
    List<StagedEdit> edits = new ArrayList<>();
    Round round = new Round();
    for (ImportedCommit commit : land.commits()) {
      TreeId base = edits.isEmpty() ? tip.root() : edits.getLast().root();
      Iterator<FileChange> files =
          commit.files().iterateFiles(objects.createReader(land.objects()));
      edits.add(new StagedEdit(base, round.applyChanges(base, files)));
    }
    round.commitTrees();
    return land.withStagedEdits(tip, edits);
  }

  private PreparedLand applyGap(PreparedLand land, Tip tip) {
    List<FileChange> gap = DerivedTrees.listChanges(objects, land.checkedTip().root(), tip.root());
    List<StagedEdit> edits = new ArrayList<>();
    Round round = new Round();
    for (StagedEdit edit : land.stagedEdits()) {
      TreeId base = edits.isEmpty() ? tip.root() : edits.getLast().root();
      edits.add(new StagedEdit(base, round.applyChanges(edit.root(), gap.iterator())));
    }
    round.commitTrees();
    return land.withStagedEdits(tip, edits);
  }

  /** Stages the trees of consecutive edits, without a round trip to the other stores for each. */
  private final class Round {
    private static final long MAX_PENDING_BYTES = 4 << 20;

    private final Uploader.Staging staging = uploader.startStaging();
    private final Map<TreeId, Tree> pendingTrees = new HashMap<>();
    private long pendingBytes;

    TreeId applyChanges(TreeId base, Iterator<FileChange> files) {
      if (pendingBytes > MAX_PENDING_BYTES) {
        commitTrees();
      }
      TreeSource source =
          id -> {
            Tree tree = pendingTrees.get(id);
            return tree != null ? tree : objects.readTree(id);
          };
      return TreeEditor.applyChanges(
          source,
          base,
          files,
          (object, tree) -> {
            staging.accept(object);
            // Past the limit, the next edit begins with a commit, and reads the stored trees.
            if (pendingBytes <= MAX_PENDING_BYTES) {
              pendingTrees.put((TreeId) object.id(), tree);
              pendingBytes += tree.estimateHeapBytes();
            }
          });
    }

    void commitTrees() {
      staging.commitAll();
      pendingTrees.clear();
      pendingBytes = 0;
    }
  }
}
