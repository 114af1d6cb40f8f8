package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.SystemError;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.pack.PackSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The packs of one {@link Database}. A file is durable before a record lists it, and is deleted
 * only after the record that unlists it is. A crash keeps a prefix of the database's writes, so it
 * never keeps the deletion of a loose copy without the record of its pack.
 *
 * <p>Thread-safe, but only one thread may change the ranges.
 */
public final class SealedObjects {
  private final Database database;

  /** Keeps the ranges constant while a checkpoint links their files. */
  private final ReadWriteLock filesLock = new ReentrantReadWriteLock();

  private volatile @Nullable PackCatalog catalog;
  private volatile boolean expectsEvictions;
  private volatile EvictedPacks evictedPacks = EvictedPacks.NONE;

  SealedObjects(Database database) {
    this.database = database;
  }

  public void setEvictedPacks(EvictedPacks source) {
    evictedPacks = source;
  }

  /** Records that the other stores may have evicted what this one has only sealed. */
  public void expectEvictions() {
    expectsEvictions = true;
  }

  boolean expectsEvictions() {
    return expectsEvictions;
  }

  /** Returns whether {@link #mayNeedBucket} can hold for any object. It never blocks. */
  public boolean mayHaveEvictedSets() {
    PackCatalog current = getLastCatalog();
    return current.hasEvictedSets() || (expectsEvictions && !current.getRanges().isEmpty());
  }

  /** Returns whether this store or another may have the sealed {@code id} only in the bucket. */
  boolean mayNeedBucket(ObjectId id) {
    return expectsEvictions ? mayHaveObject(id) : mayBeEvicted(id);
  }

  public Path getDirectory() {
    return database.getPath();
  }

  public PackCatalog getCatalog() {
    PackCatalog current = catalog;
    return current != null && isCurrent(current) ? current : loadCatalog();
  }

  /**
   * Returns the catalog that was last read, without blocking. The storage must have been opened.
   */
  public PackCatalog getLastCatalog() {
    return requireNonNull(catalog);
  }

  private synchronized PackCatalog loadCatalog() {
    PackCatalog current = catalog;
    if (current == null || !isCurrent(current)) {
      long openCount = database.getOpenCount();
      current =
          new PackCatalog(
              database.getPath(),
              openCount,
              SealedRange.readRanges(database),
              (pack, offset, length) -> evictedPacks.readRange(pack, offset, length));
      catalog = current;
    }
    return current;
  }

  /** Returns false from before any file of {@code candidate} is deleted or replaced. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(PackCatalog candidate) {
    return candidate == catalog && database.isOpenAt(candidate.getOpenCount());
  }

  /** Returns null if {@code source} lacks the object, or is no longer current. */
  @Nullable StoredObject findObject(PackCatalog source, ObjectId id) {
    StoredObject object = searchSets(source, source.getLocalSets(), id, set -> set.findObject(id));
    // Several indexes can have the prefix. The bucket's time must not count as the disk's.
    Set<PackSet> triedSets = new HashSet<>();
    while (object == null) {
      PackSet candidate =
          searchSets(
              source,
              source.getEvictedSets(),
              id,
              set -> !triedSets.contains(set) && set.mayHaveObject(id) ? set : null);
      if (candidate == null) {
        return null;
      }
      triedSets.add(candidate);
      try {
        object = candidate.findObject(id);
      } catch (IOException | CorruptDataException e) {
        throw PitonException.unavailable(
            "cannot read the evicted " + id.describe() + " from the bucket: " + e.getMessage(), e);
      }
    }
    return object;
  }

  /** Returns whether an index lists the prefix of {@code id}. It decodes no frame. */
  boolean mayHaveObject(ObjectId id) {
    return hasPrefix(PackCatalog::getLocalSets, id) || mayBeEvicted(id);
  }

  boolean mayBeEvicted(ObjectId id) {
    return hasPrefix(PackCatalog::getEvictedSets, id);
  }

  private boolean hasPrefix(Function<PackCatalog, PackCatalog.Sets> sets, ObjectId id) {
    PackCatalog source = getCatalog();
    return searchSets(source, sets.apply(source), id, set -> set.mayHaveObject(id) ? id : null)
        != null;
  }

  private <T> @Nullable T searchSets(
      PackCatalog source, PackCatalog.Sets sets, ObjectId id, PackCatalog.SetLookup<T> lookup) {
    if (sets.getFiles().isEmpty()) {
      return null;
    }
    try {
      return database
          .runFileRead(() -> Optional.ofNullable(sets.searchSets(id.kind(), lookup)))
          .orElse(null);
    } catch (IOException | CorruptDataException e) {
      if (isCurrent(source)) {
        throw reportFailure(source, e);
      }
      return null;
    }
  }

  /** Reports damage as the database's, unless the files of {@code source} have been replaced. */
  PitonException reportFailure(PackCatalog source, Exception failure) {
    return isDamage(source, failure)
        ? database.reportCorruption(failure)
        : PitonException.unavailable("cannot read a pack: " + failure.getMessage(), failure);
  }

  private boolean isDamage(PackCatalog source, Exception failure) {
    boolean isDamage =
        failure instanceof CorruptDataException || SystemError.EIO.isCauseOf(failure);
    try {
      source.checkFiles();
    } catch (CorruptLogException _) {
      isDamage = true;
    }
    return isDamage && isCurrent(source);
  }

  /**
   * Reads {@code file} of {@code source}, and returns its damage, which is not reported. It returns
   * nothing if the file is intact, has been replaced, or cannot be read for another reason.
   */
  public Optional<Exception> findDamage(
      PackCatalog source, SealedFile file, IntConsumer progressSink) {
    try {
      file.verifyContent(database.getPath(), progressSink);
      return Optional.empty();
    } catch (IOException | CorruptDataException e) {
      return isDamage(source, e) ? Optional.of(e) : Optional.empty();
    }
  }

  /** Describes a listed file that is missing or has another size. It reports no damage. */
  public Optional<String> findMissingFile() {
    PackCatalog source = getCatalog();
    try {
      source.checkFiles();
      return Optional.empty();
    } catch (CorruptLogException e) {
      return isCurrent(source) ? Optional.ofNullable(e.getMessage()) : Optional.empty();
    }
  }

  /** Runs {@code saveRecords}, which creates {@code target}, and links the files that they list. */
  void saveCheckpoint(Path target, Runnable saveRecords) {
    filesLock.readLock().lock();
    try {
      saveRecords.run();
      linkFiles(getCatalog().listFiles(), database.getPath(), target);
    } catch (IOException e) {
      throw PitonException.unavailable("cannot link the packs into directory=" + target, e);
    } finally {
      filesLock.readLock().unlock();
    }
  }

  static void linkFiles(List<SealedFile> files, Path source, Path target) throws IOException {
    for (SealedFile file : files) {
      Files.createLink(target.resolve(file.name()), source.resolve(file.name()));
    }
    if (!files.isEmpty()) {
      FileOperations.syncPath(target);
    }
  }

  /** Runs {@code change} against the database of {@code expected}, or throws UNAVAILABLE. */
  void runIfCurrent(PackCatalog expected, Runnable change) {
    database.runWithoutReload(() -> {
      if (!isCurrent(expected)) {
        throw PitonException.unavailable("the store is stopping or has loaded a snapshot");
      }
      change.run();
      return expected;
    });
  }

  /** Runs {@code write} unless a snapshot or a new range has replaced {@code file}. */
  public void runIfListed(SealedFile file, Runnable write) {
    PackCatalog current = getCatalog();
    if (current.listFiles().contains(file)) {
      runIfCurrent(current, write);
    }
  }

  /** Links the synced files of {@code range} from {@code source}, and then records it. */
  PackCatalog addRange(PackCatalog expected, SealedRange range, Path source) {
    runIfCurrent(
        expected,
        () -> {
          try {
            linkFiles(range.streamFiles().toList(), source, database.getPath());
          } catch (IOException e) {
            throw PitonException.unavailable("cannot link new packs: " + e, e);
          }
        });
    return writeRange(expected, range);
  }

  /** Returns the new catalog. */
  PackCatalog writeRange(PackCatalog expected, SealedRange range) {
    PackCatalog updated = expected.withRange(range);
    WriteBuffer buffer = new WriteBuffer(database);
    range.addRecord(buffer);
    runIfCurrent(
        expected,
        () -> {
          filesLock.writeLock().lock();
          try {
            buffer.writeRecords();
            synchronized (this) {
              catalog = updated;
            }
          } finally {
            filesLock.writeLock().unlock();
          }
        });
    return updated;
  }

  /** Deletes the files of replaced ranges, and those that a crash or a failure left unrecorded. */
  void deleteUnlistedFiles() throws IOException {
    PackCatalog current = getCatalog();
    Set<String> listedNames =
        current.listFiles().stream().map(SealedFile::name).collect(Collectors.toSet());
    List<Path> files =
        FileOperations.listDirectory(database.getPath()).stream()
            .filter(file -> PackSet.isSetFile(file.getFileName().toString()))
            .filter(file -> !listedNames.contains(file.getFileName().toString()))
            .toList();
    if (!files.isEmpty()) {
      database.flushWrites();
      runIfCurrent(current, () -> files.forEach(file -> file.toFile().delete()));
    }
  }
}
