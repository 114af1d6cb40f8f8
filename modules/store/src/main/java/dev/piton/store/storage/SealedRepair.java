package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.pack.ObjectDiff;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Completes a merged database, whose records may come from stores that had sealed different ranges.
 * It keeps the ranges whose files are intact. For the others, it finds the missing objects by
 * walking main, and stores them loose; the store seals them again. Not thread-safe.
 */
final class SealedRepair {
  /** Stores each of {@code ids} loose. */
  @FunctionalInterface
  interface ObjectRestorer {
    void restoreObjects(Set<ObjectId> ids) throws IOException;
  }

  /** The files of a batch of changesets mostly share their frames at the source. */
  private static final int BATCH_CHANGESET_COUNT = 4096;

  private static final int MAX_REQUEST_ID_COUNT = 4096;

  private final Database database;
  private final ObjectTable objects;
  private final MainTable main;
  private final ObjectRestorer restorer;

  SealedRepair(Database database, ObjectRestorer restorer) {
    this.database = database;
    this.objects = new ObjectTable(database);
    this.main = new MainTable(database);
    this.restorer = restorer;
  }

  /**
   * @param files the directory of the damaged database
   * @param hasPeerRecords whether objects after the last range may be missing too
   */
  void repairRanges(Path files, boolean hasPeerRecords) throws IOException {
    SealedObjects sealed = database.getSealed();
    List<SealedRange.Bounds> lostRanges = new ArrayList<>();
    List<SealedRange.Entries> lostEntries = new ArrayList<>();
    long lastIndex = 0;
    long lastSequence = 0;
    for (SealedRange range : sealed.getCatalog().getRanges()) {
      if (range.state() != SealedRange.State.LOOSE && isIntact(range, files)) {
        SealedObjects.linkFiles(range.streamFiles().toList(), files, database.getPath());
      } else {
        sealed.writeRange(sealed.getCatalog(), range.withState(SealedRange.State.LOOSE));
        lostRanges.add(range.bounds());
        lostEntries.add(range.entries());
      }
      lastSequence = range.bounds().throughSequence();
      lastIndex = range.entries().throughIndex();
    }
    if (lostRanges.isEmpty() && !hasPeerRecords) {
      return;
    }
    // A land may have returned a sealed object to main, so every later root can need one.
    Tip tip = main.readTip();
    lostRanges.add(new SealedRange.Bounds(lastSequence, tip.sequence(), 0));
    restoreObjects(List.of(new Roots(Tree.EMPTY_ID, tip.root(), 0)));
    for (SealedRange.Bounds bounds : lostRanges) {
      for (long first = bounds.afterSequence() + 1;
          first <= bounds.throughSequence();
          first += BATCH_CHANGESET_COUNT) {
        restoreObjects(
            LongStream.rangeClosed(
                    first, Math.min(first + BATCH_CHANGESET_COUNT - 1, bounds.throughSequence()))
                .mapToObj(
                    sequence -> new Roots(readRoot(sequence), readRoot(sequence - 1), sequence))
                .toList());
      }
    }
    lostEntries.add(new SealedRange.Entries(lastIndex, main.readAppliedIndex()));
    for (SealedRange.Entries entries : lostEntries) {
      Iterator<List<Roots>> batches =
          RootWalk.streamOffMain(database, objects, entries)
              .map(RootWalk.OffMainChangeset::changeset)
              .map(changeset ->
                  new Roots(
                      objects.readChangeset(requireNonNull(changeset.parent())).root(),
                      changeset.root(),
                      0))
              .gather(Gatherers.windowFixed(BATCH_CHANGESET_COUNT))
              .iterator();
      while (batches.hasNext()) {
        restoreObjects(batches.next());
      }
    }
  }

  private static boolean isIntact(SealedRange range, Path files) {
    try {
      for (SealedFile file : range.streamFiles().toList()) {
        file.verifyContent(files, _ -> {});
      }
      return true;
    } catch (IOException | CorruptDataException _) {
      return false;
    }
  }

  private TreeId readRoot(long sequence) {
    return objects.readChangeset(main.readChangesetId(sequence)).root();
  }

  private record Roots(TreeId base, TreeId target, long sequence) {}

  /** Each round gets the next level of missing trees, for all of {@code comparisons} together. */
  private void restoreObjects(List<Roots> comparisons) throws IOException {
    PackItemBuffer missingBlobs =
        new PackItemBuffer(PackItemBuffer.DEFAULT_MAX_BYTES, this::restoreInBatches);
    try {
      List<Roots> pending = comparisons;
      while (!pending.isEmpty()) {
        Set<ObjectId> missingTrees = new LinkedHashSet<>();
        pending =
            pending.stream()
                .filter(roots -> !compareRoots(roots, missingTrees, missingBlobs))
                .toList();
        restoreInBatches(missingTrees);
      }
      missingBlobs.flush();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns false if a tree is missing. */
  private boolean compareRoots(
      Roots roots, Set<ObjectId> missingTrees, PackItemBuffer missingBlobs) {
    Set<ObjectId> trees =
        ObjectDiff.listReadableObjects(
            objects::findObject,
            roots.base(),
            roots.target(),
            roots.sequence(),
            item -> {
              if (item.id() instanceof BlobId
                  && objects.findLoose(item.id()) == null
                  && !database.getSealed().mayHaveObject(item.id())) {
                missingBlobs.addItem(item);
              }
            });
    missingTrees.addAll(trees);
    return trees.isEmpty();
  }

  private void restoreInBatches(Collection<ObjectId> ids) {
    try {
      for (List<ObjectId> batch :
          ids.stream().gather(Gatherers.windowFixed(MAX_REQUEST_ID_COUNT)).toList()) {
        restorer.restoreObjects(new LinkedHashSet<>(batch));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
