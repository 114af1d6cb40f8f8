package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.GitPathRule;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Moves the objects of a range from RocksDB into packs. No log entry is involved, since the set of
 * readable objects never changes. After a crash or a failure at any step, {@link #finishRanges}
 * completes or discards the work. One thread at a time may use a database's sealers.
 *
 * @param executor compresses frames
 * @param stepListener runs often, and may throw to end the work
 */
public record RangeSealer(Storage storage, Executor executor, Runnable stepListener) {
  /**
   * Seals {@code bounds}, which follows the last range, or starts where that one does.
   *
   * @param includesAllDrafts false to stop at the first changeset off main that is newer than the
   *     range
   */
  public void sealRange(SealedRange.Bounds bounds, boolean includesAllDrafts) throws IOException {
    PackCatalog catalog = storage.getSealed().getCatalog();
    SealedRange last = catalog.getRanges().isEmpty() ? null : catalog.getRanges().getLast();
    boolean isExtension =
        last != null
            && last.state() != SealedRange.State.EVICTED
            && bounds.afterSequence() == last.bounds().afterSequence()
            && bounds.throughSequence() >= last.bounds().throughSequence();
    if (!isExtension
        && bounds.afterSequence() != (last == null ? 0 : last.bounds().throughSequence())) {
      throw PitonException.unavailable("the store has loaded a snapshot with other ranges");
    }
    long sealedIndex = last == null ? 0 : last.entries().throughIndex();
    long afterIndex = isExtension ? requireNonNull(last).entries().afterIndex() : sealedIndex;
    OffsetDateTime endTime =
        storage
            .getObjects()
            .readChangeset(storage.getMain().readChangesetId(bounds.throughSequence()))
            .description()
            .time();
    long throughIndex =
        new RootWalk(storage, stepListener)
            .streamOffMain(
                new SealedRange.Entries(sealedIndex, storage.getMain().readAppliedIndex()))
            .takeWhile(item ->
                includesAllDrafts || !item.changeset().description().time().isAfter(endTime))
            .mapToLong(RootWalk.OffMainChangeset::index)
            .max()
            .orElse(sealedIndex);
    sealRange(catalog, bounds, new SealedRange.Entries(afterIndex, throughIndex));
  }

  /** Writes the last range again if changesets off main have followed it, unless it is evicted. */
  public void sealRemainingDrafts() throws IOException {
    List<SealedRange> ranges = storage.getSealed().getCatalog().getRanges();
    if (!ranges.isEmpty()
        && ranges.getLast().state() == SealedRange.State.SEALED
        && new RootWalk(storage, stepListener)
            .streamOffMain(
                new SealedRange.Entries(
                    ranges.getLast().entries().throughIndex(),
                    storage.getMain().readAppliedIndex()))
            .findAny()
            .isPresent()) {
      sealRange(ranges.getLast().bounds(), true);
    }
  }

  private void sealRange(
      PackCatalog catalog, SealedRange.Bounds bounds, SealedRange.Entries entries)
      throws IOException {
    SealedObjects sealed = storage.getSealed();
    Path workDirectory = storage.getDatabase().getSealingDirectory();
    FileOperations.deleteRecursively(workDirectory);
    Files.createDirectory(workDirectory);
    try {
      SealedRange range =
          new RangeWriter(storage, bounds, entries, workDirectory, executor, stepListener)
              .writeRange();
      loosenObjects(catalog, range, workDirectory);
      stepListener.run();
      PackCatalog updated = sealed.addRange(catalog, range, workDirectory);
      stepListener.run();
      deleteLooseCopies(updated, range);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      FileOperations.deleteRecursively(workDirectory);
    }
    sealed.deleteUnlistedFiles();
    stepListener.run();
  }

  /** Completes what a crash, a failure, a snapshot or a repair has left unfinished. */
  public void finishRanges() throws IOException {
    SealedObjects sealed = storage.getSealed();
    FileOperations.deleteRecursively(storage.getDatabase().getSealingDirectory());
    sealed.deleteUnlistedFiles();
    for (SealedRange range : sealed.getCatalog().getRanges()) {
      PackCatalog catalog = sealed.getCatalog();
      if (!catalog.getRanges().contains(range)) {
        throw PitonException.unavailable("the store has loaded a snapshot");
      }
      switch (range.state()) {
        case LOOSE -> sealRange(catalog, range.bounds(), range.entries());
        case COPIED -> deleteLooseCopies(catalog, range);
        case SEALED, EVICTED -> {}
      }
    }
  }

  /**
   * Copies sealed objects back into RocksDB: those that the range has returned to main, as a revert
   * does, and any that the range's earlier packs have and its new ones lack.
   */
  private void loosenObjects(PackCatalog catalog, SealedRange range, Path workDirectory)
      throws IOException {
    WriteBuffer buffer = storage.createBuffer();
    Consumer<ObjectId> loosen = id -> storage.getObjects().loosenObject(buffer, id);
    SealedRange.Bounds bounds = range.bounds();
    RootWalk walk = new RootWalk(storage, stepListener);
    if (!catalog.getRanges().isEmpty()) {
      walk.listObjects(
          walk.readRoot(bounds.afterSequence()),
          walk.readRoot(bounds.throughSequence()),
          0,
          item -> loosen.accept(item.id()));
    }
    PackCatalog replacement = new PackCatalog(workDirectory, 0, List.of(range), EvictedPacks.NONE);
    for (SealedRange replaced : catalog.getRanges()) {
      if (replaced.bounds().afterSequence() == bounds.afterSequence()) {
        visitObjects(
            catalog,
            replaced,
            id -> {
              if (!hasObject(replacement, id)) {
                loosen.accept(id);
              }
            });
      }
    }
    buffer.writeRecords();
  }

  private static boolean hasObject(PackCatalog catalog, ObjectId id) {
    try {
      return catalog.getLocalSets().searchSets(id.kind(), set -> set.findContent(id)) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes only ids that it has just computed from the content of a recorded pack. */
  private void deleteLooseCopies(PackCatalog catalog, SealedRange range) {
    SealedObjects sealed = storage.getSealed();
    RootWalk walk = new RootWalk(storage, stepListener);
    Predicate<ObjectId> isInTip =
        walk.collectPrefixes(
            walk.readRoot(range.bounds().throughSequence()), storage.getMain().readTip().root());
    WriteBuffer buffer = storage.createBuffer();
    visitObjects(
        catalog,
        range,
        id -> {
          if (!isInTip.test(id)) {
            if (id instanceof TreeId tree && !(sealed.expectsEvictions() && hasCheckedFile(tree))) {
              storage.getGit().deleteIdList(buffer, tree);
            }
            storage.getObjects().deleteObject(buffer, id);
          }
          if (buffer.isLarge()) {
            sealed.runIfCurrent(catalog, buffer::writeRecords);
          }
        });
    sealed.runIfCurrent(catalog, buffer::writeRecords);
    stepListener.run();
    sealed.writeRange(catalog, range.withState(SealedRange.State.SEALED));
  }

  /** The id list of such a tree depends on that file's content, which may be evicted. */
  private boolean hasCheckedFile(TreeId id) {
    return storage.getObjects().readTreeOnce(id).members().stream()
        .anyMatch(member ->
            member instanceof Tree.Entry entry
                && (GitPathRule.isAttributesName(entry.name())
                    || GitPathRule.isModulesName(entry.name())));
  }

  private void visitObjects(PackCatalog catalog, SealedRange range, Consumer<ObjectId> visitor) {
    try {
      for (SealedRange.SetFiles set : range.sets()) {
        catalog
            .getLocalSets()
            .openSet(set)
            .verifyObjects((id, _) -> {
              stepListener.run();
              visitor.accept(id);
            });
      }
    } catch (IOException | CorruptDataException e) {
      throw storage.getSealed().reportFailure(catalog, e);
    }
  }
}
