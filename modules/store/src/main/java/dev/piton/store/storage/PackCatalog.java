package dev.piton.store.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.model.ObjectKind;
import dev.piton.pack.FrameCache;
import dev.piton.pack.PackSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sealed ranges of a database at one time. Its sets are opened on first use. Thread-safe. */
public final class PackCatalog {
  /** Shared by the databases of a process, such as a store's and that of its verification. */
  static final FrameCache FRAMES = new FrameCache(Runtime.getRuntime().maxMemory() / 16);

  private final Path directory;
  private final long openCount;
  private final List<SealedRange> ranges;
  private final List<SealedRange.SetFiles> newestSetsFirst;
  private final Map<SealedFile, PackSet> setsByIndex = new ConcurrentHashMap<>();

  /** Consecutive reads mostly hit one set, and each other set costs a read of its index. */
  private final Map<ObjectKind, SealedRange.SetFiles> lastHits = new ConcurrentHashMap<>();

  PackCatalog(Path directory, long openCount, List<SealedRange> ranges) {
    this.directory = directory;
    this.openCount = openCount;
    this.ranges = ranges;
    this.newestSetsFirst =
        ranges.reversed().stream().flatMap(range -> range.sets().stream()).toList();
  }

  /** Returns the {@link Database#getOpenCount} that the ranges belong to. */
  long getOpenCount() {
    return openCount;
  }

  public List<SealedRange> getRanges() {
    return ranges;
  }

  List<SealedRange.SetFiles> getSets() {
    return newestSetsFirst;
  }

  public List<SealedFile> listFiles() {
    return ranges.stream().flatMap(SealedRange::streamFiles).toList();
  }

  /** Returns the last sequence through which the packs have all that main has replaced. */
  public long getSealedSequence() {
    return ranges.stream()
        .takeWhile(range -> range.state() != SealedRange.State.LOOSE)
        .mapToLong(range -> range.bounds().throughSequence())
        .max()
        .orElse(0);
  }

  /** Returns the first result of {@code lookup} that is not null, over the sets of {@code kind}. */
  <T> @Nullable T searchSets(ObjectKind kind, SetLookup<T> lookup) throws IOException {
    SealedRange.SetFiles lastHit = lastHits.get(kind);
    T result = lastHit == null ? null : lookup.findResult(openSet(lastHit));
    for (Iterator<SealedRange.SetFiles> sets = newestSetsFirst.iterator();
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

  /** A read of one set. */
  @FunctionalInterface
  interface SetLookup<T> {
    @Nullable T findResult(PackSet set) throws IOException;
  }

  PackSet openSet(SealedRange.SetFiles files) throws IOException {
    PackSet set = setsByIndex.get(files.index());
    if (set == null) {
      set = PackSet.open(directory.resolve(files.index().name()), FRAMES);
      setsByIndex.put(files.index(), set);
    }
    return set;
  }

  /** Returns the catalog in which {@code range} replaces any with the same start. */
  PackCatalog withRange(SealedRange range) {
    Map<Long, SealedRange> rangesByStart = new TreeMap<>();
    Stream.concat(ranges.stream(), Stream.of(range))
        .forEach(item -> rangesByStart.put(item.bounds().afterSequence(), item));
    PackCatalog catalog =
        new PackCatalog(directory, openCount, List.copyOf(rangesByStart.values()));
    catalog.setsByIndex.putAll(setsByIndex);
    catalog.setsByIndex.keySet().retainAll(Set.copyOf(catalog.listFiles()));
    return catalog;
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
}
