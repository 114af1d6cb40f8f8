package dev.piton.store.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.pack.FrameCache;
import dev.piton.pack.PackSet;
import dev.piton.pack.RangeSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sealed ranges of a database at one time. Its sets are opened on first use. Thread-safe. */
public final class PackCatalog {
  /** Shared by the databases of a process, such as a store's and that of its verification. */
  static final FrameCache FRAMES = new FrameCache(Runtime.getRuntime().maxMemory() / 16);

  /**
   * Separate, since a load blocks others of its cache, and no local read may wait for the bucket.
   */
  private static final FrameCache EVICTED_FRAMES =
      new FrameCache(Runtime.getRuntime().maxMemory() / 32);

  /** A read of one set. */
  @FunctionalInterface
  interface SetLookup<T> {
    @Nullable T findResult(PackSet set) throws IOException;
  }

  private final Path directory;
  private final long openCount;
  private final List<SealedRange> ranges;
  private final EvictedPacks evictedPacks;
  private final Sets localSets;
  private final Sets evictedSets;

  PackCatalog(Path directory, long openCount, List<SealedRange> ranges, EvictedPacks evictedPacks) {
    this.directory = directory;
    this.openCount = openCount;
    this.ranges = ranges;
    this.evictedPacks = evictedPacks;
    this.localSets = new Sets(false);
    this.evictedSets = new Sets(true);
  }

  /** Returns the {@link Database#getOpenCount} that the ranges belong to. */
  long getOpenCount() {
    return openCount;
  }

  public List<SealedRange> getRanges() {
    return ranges;
  }

  Sets getLocalSets() {
    return localSets;
  }

  /** Returns the sets of which the directory has only the index. */
  Sets getEvictedSets() {
    return evictedSets;
  }

  public boolean hasEvictedSets() {
    return !evictedSets.getFiles().isEmpty();
  }

  /** Returns the files in the directory. */
  public List<SealedFile> listFiles() {
    return ranges.stream().flatMap(SealedRange::streamFiles).toList();
  }

  public List<SealedFile> listEvictedFiles() {
    return evictedSets.getFiles().stream().flatMap(set -> set.packs().stream()).toList();
  }

  /** Returns the last sequence through which the packs have all that main has replaced. */
  public long getSealedSequence() {
    return ranges.stream()
        .takeWhile(range -> range.state() != SealedRange.State.LOOSE)
        .mapToLong(range -> range.bounds().throughSequence())
        .max()
        .orElse(0);
  }

  /** Returns the catalog in which {@code range} replaces any with the same start. */
  PackCatalog withRange(SealedRange range) {
    Map<Long, SealedRange> rangesByStart = new TreeMap<>();
    Stream.concat(ranges.stream(), Stream.of(range))
        .forEach(item -> rangesByStart.put(item.bounds().afterSequence(), item));
    PackCatalog catalog =
        new PackCatalog(directory, openCount, List.copyOf(rangesByStart.values()), evictedPacks);
    catalog.localSets.adoptOpenSets(localSets);
    catalog.evictedSets.adoptOpenSets(evictedSets);
    return catalog;
  }

  /** Returns the catalog without the range that starts after {@code afterSequence}. */
  PackCatalog withoutRange(long afterSequence) {
    return new PackCatalog(
        directory,
        openCount,
        ranges.stream().filter(range -> range.bounds().afterSequence() != afterSequence).toList(),
        evictedPacks);
  }

  /** Returns whether an index lists the prefix of {@code id}. It reports no damage. */
  boolean mayHaveObject(ObjectId id) {
    SetLookup<ObjectId> lookup = set -> set.mayHaveObject(id) ? id : null;
    try {
      return localSets.searchSets(id.kind(), lookup) != null
          || evictedSets.searchSets(id.kind(), lookup) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws unless each file exists with its size. */
  void checkFiles() throws CorruptLogException {
    for (SealedFile file : listFiles()) {
      Path path = directory.resolve(file.name());
      if (path.toFile().length() != file.sizeBytes()) {
        throw new CorruptLogException(
            "database file=%s is missing or does not have size_bytes=%d"
                .formatted(path, file.sizeBytes()));
      }
    }
  }

  /** The local or the evicted sets, newest first. */
  final class Sets {
    private final boolean isEvicted;
    private final List<SealedRange.SetFiles> files;
    private final Map<SealedFile, PackSet> setsByIndex = new ConcurrentHashMap<>();

    /** Consecutive reads mostly hit one set, and each other set costs a read of its index. */
    private final Map<ObjectKind, SealedRange.SetFiles> lastHits = new ConcurrentHashMap<>();

    private Sets(boolean isEvicted) {
      this.isEvicted = isEvicted;
      this.files =
          ranges.reversed().stream()
              .flatMap(
                  range -> range.sets().stream().filter(set -> range.isEvicted(set) == isEvicted))
              .toList();
    }

    List<SealedRange.SetFiles> getFiles() {
      return files;
    }

    /**
     * Returns the first result of {@code lookup} that is not null, over the sets of {@code kind}.
     */
    <T> @Nullable T searchSets(ObjectKind kind, SetLookup<T> lookup) throws IOException {
      SealedRange.SetFiles lastHit = lastHits.get(kind);
      T result = lastHit == null ? null : lookup.findResult(openSet(lastHit));
      for (Iterator<SealedRange.SetFiles> sets = files.iterator();
          result == null && sets.hasNext(); ) {
        SealedRange.SetFiles set = sets.next();
        if (set.kind() == kind && !set.equals(lastHit)) {
          result = lookup.findResult(openSet(set));
          if (result != null) {
            lastHits.put(kind, set);
          }
        }
      }
      return result;
    }

    PackSet openSet(SealedRange.SetFiles set) throws IOException {
      PackSet open = setsByIndex.get(set.index());
      if (open != null) {
        return open;
      }
      Path indexFile = directory.resolve(set.index().name());
      PackSet opened =
          isEvicted
              ? PackSet.open(
                  indexFile,
                  EVICTED_FRAMES,
                  name -> new EvictedPack(set.getPack(name), evictedPacks))
              : PackSet.open(indexFile, FRAMES);
      return setsByIndex.computeIfAbsent(set.index(), _ -> opened);
    }

    private void adoptOpenSets(Sets earlier) {
      for (SealedRange.SetFiles set : files) {
        setsByIndex.compute(set.index(), (index, _) -> earlier.setsByIndex.get(index));
      }
    }
  }

  private record EvictedPack(SealedFile file, EvictedPacks source) implements RangeSource {
    @Override
    public long readSize() {
      return file.sizeBytes();
    }

    @Override
    public byte[] readRange(long offset, int length) throws IOException {
      return source.readRange(file, offset, length);
    }

    @Override
    public String toString() {
      return file.name() + " with sha256=" + file.sha256();
    }
  }
}
