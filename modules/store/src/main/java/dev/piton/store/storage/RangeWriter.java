package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.Tree;
import dev.piton.pack.PackSet;
import dev.piton.pack.PackSetWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Writes the packs of one range: the trees and blobs that its changesets replaced or, off main,
 * added, less those of its last root. They depend on the history alone, so stores with equal heaps
 * and the same zstd write equal files. Not thread-safe.
 */
final class RangeWriter {
  /** Changesets, pages and manifests stay loose: they are small, and queries read them in order. */
  static final List<ObjectKind> SEALED_KINDS = List.of(ObjectKind.TREE, ObjectKind.BLOB);

  private final Storage storage;
  private final SealedRange.Bounds bounds;
  private final SealedRange.Entries entries;
  private final Path directory;
  private final Executor executor;
  private final Runnable stepListener;
  private final List<SealedRange.SetFiles> sets = new ArrayList<>();

  /** A range whose items exceed the buffer gets several sets of each kind. */
  private final PackItemBuffer items =
      new PackItemBuffer(PackItemBuffer.DEFAULT_MAX_BYTES, this::writeSets);

  RangeWriter(
      Storage storage,
      SealedRange.Bounds bounds,
      SealedRange.Entries entries,
      Path directory,
      Executor executor,
      Runnable stepListener) {
    this.storage = storage;
    this.bounds = bounds;
    this.entries = entries;
    this.directory = directory;
    this.executor = executor;
    this.stepListener = stepListener;
  }

  /** Returns once the files are synced, and have been read back. */
  SealedRange writeRange() {
    RootWalk walk = new RootWalk(storage, stepListener);
    Predicate<ObjectId> isInLastRoot =
        walk.collectPrefixes(Tree.EMPTY_ID, walk.readRoot(bounds.throughSequence()));
    for (long sequence = bounds.afterSequence() + 1;
        sequence <= bounds.throughSequence();
        sequence++) {
      walk.listObjects(
          walk.readRoot(sequence),
          walk.readRoot(sequence - 1),
          sequence,
          item -> {
            if (!isInLastRoot.test(item.id())) {
              items.addItem(item);
            }
          });
    }
    PackCatalog earlier = storage.getSealed().getCatalog().withoutRange(bounds.afterSequence());
    walk.streamOffMain(entries)
        .map(RootWalk.OffMainChangeset::changeset)
        .forEach(changeset ->
            walk.listObjects(
                storage.getObjects().readChangeset(requireNonNull(changeset.parent())).root(),
                changeset.root(),
                bounds.throughSequence(),
                item -> {
                  // A landed draft shares its blobs with main. Those that another range has are no
                  // longer loose.
                  if (!isInLastRoot.test(item.id())
                      && (storage.getObjects().findLoose(item.id()) != null
                          || !earlier.mayHaveObject(item.id()))) {
                    items.addItem(item);
                  }
                }));
    items.flush();
    return new SealedRange(bounds, entries, SealedRange.State.COPIED, List.copyOf(sets));
  }

  private void writeSets(List<ObjectId> sortedIds) {
    for (ObjectKind kind : SEALED_KINDS) {
      List<ObjectId> ids = sortedIds.stream().filter(id -> id.kind() == kind).toList();

      if (!ids.isEmpty()) {
        try {
          sets.add(writeSet(kind, ids));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private SealedRange.SetFiles writeSet(ObjectKind kind, List<ObjectId> ids) throws IOException {
    String name =
        "p"
            + bounds.afterSequence()
            + "-"
            + bounds.throughSequence()
            + "-"
            + entries.throughIndex()
            + "-"
            + sets.size();
    Path indexFile;
    try (var writer =
        new PackSetWriter(directory, name, PackSetWriter.DEFAULT_PACK_BYTES, executor)) {
      for (ObjectId id : ids) {
        stepListener.run();
        writer.addObject(storage.getObjects().readUnverified(id));
      }
      indexFile = writer.finish();
    } catch (CorruptDataException e) {
      throw storage.getDatabase().reportCorruption(e); // The writer verifies each object.
    }
    PackSet set = PackSet.open(indexFile, PackCatalog.FRAMES);
    Iterator<ObjectId> expectedIds = ids.iterator();
    set.verifyObjects((id, _) -> {
      stepListener.run();
      Findings.requireEqual("a new pack has object", id, expectedIds.next());
    });
    Decoder.check(!expectedIds.hasNext(), "a new pack lacks an object");
    List<SealedFile> packs = new ArrayList<>();
    for (String packName : set.listPackNames()) {
      packs.add(SealedFile.describeFile(directory.resolve(packName), _ -> {}));
    }
    return new SealedRange.SetFiles(kind, SealedFile.describeFile(indexFile, _ -> {}), packs);
  }
}
