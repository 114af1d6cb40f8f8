package dev.piton.cache.blame;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blame;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.model.BlobId;
import dev.piton.model.RepositoryPath;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last few blames of each path, bounded by their heap size, each with the range of main in
 * which it is known to hold. Thread-safe.
 */
final class BlameVersions {
  static final int MAX_TOUCH_COUNT = 16;
  private static final int MAX_VERSION_COUNT = 4;

  /** The heap size of an entry, its key, the version and the empty blame. */
  private static final int OVERHEAD_BYTES = 600;

  /** One blame. It holds from its last change through {@code throughSequence}, which only grows. */
  static final class Version {
    final Blame blame;

    /** The content that was blamed, if that is known and is one object. */
    final @Nullable BlobId blob;

    private final AtomicLong throughSequence;

    Version(Blame blame, @Nullable BlobId blob, long throughSequence) {
      this.blame = blame;
      this.blob = blob;
      this.throughSequence = new AtomicLong(throughSequence);
    }

    private long getFirstSequence() {
      return requireNonNull(blame.lastChange().sequence());
    }

    void extendThrough(long sequence) {
      throughSequence.accumulateAndGet(sequence, Math::max);
    }
  }

  private final RecentHistory history;

  /** Newest first. */
  private final Cache<RepositoryPath, List<Version>> versions;

  BlameVersions(RecentHistory history, long maxBytes) {
    this.history = history;
    versions =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<RepositoryPath, List<Version>>weigher((_, list) ->
                list.stream().mapToInt(version -> estimateHeapBytes(version.blame)).sum())
            .executor(Runnable::run)
            .build();
  }

  static int estimateHeapBytes(Blame blame) {
    return (int)
        Math.min(
            Integer.MAX_VALUE / MAX_VERSION_COUNT,
            OVERHEAD_BYTES + blame.ranges().estimateHeapBytes());
  }

  /** Returns the newest version that began at or before {@code sequence}. */
  @Nullable Version findVersion(RepositoryPath path, long sequence) {
    for (Version version :
        Objects.requireNonNullElse(versions.getIfPresent(path), List.<Version>of())) {
      if (version.getFirstSequence() <= sequence) {
        return version;
      }
    }
    return null;
  }

  /** Returns the blame at {@code sequence} if a version is known to hold there. */
  @Nullable Blame findBlame(RepositoryPath path, long sequence) {
    Version version = findVersion(path, sequence);
    return version != null && tryExtend(version, path, sequence) ? version.blame : null;
  }

  private boolean tryExtend(Version version, RepositoryPath path, long sequence) {
    List<HistoryEntry> touches = findTouches(version, path, sequence);
    if (touches == null || !touches.isEmpty()) {
      return false;
    }
    version.extendThrough(sequence);
    return true;
  }

  /**
   * Returns the touches after {@code version} through {@code sequence}, oldest first, or null if
   * they are unknown or more than {@link #MAX_TOUCH_COUNT}. For a null {@code version} they start
   * with the recent history.
   */
  @Nullable List<HistoryEntry> findTouches(
      @Nullable Version version, RepositoryPath path, long sequence) {
    long afterSequence = version == null ? history.getLowerBound() : version.throughSequence.get();
    if (sequence <= afterSequence) {
      return List.of();
    }
    List<HistoryEntry> touches =
        history.findHistory(
            new HistoryQuery(List.of(path), afterSequence, sequence, false, MAX_TOUCH_COUNT + 1));
    return touches == null || touches.size() > MAX_TOUCH_COUNT ? null : touches;
  }

  void addVersion(RepositoryPath path, Version added) {
    versions
        .asMap()
        .merge(
            path,
            List.of(added),
            (list, _) -> {
              NavigableMap<Long, Version> byFirstSequence =
                  new TreeMap<>(Comparator.reverseOrder());
              list.forEach(version -> byFirstSequence.put(version.getFirstSequence(), version));
              Version existing = byFirstSequence.putIfAbsent(added.getFirstSequence(), added);
              if (existing != null) {
                existing.extendThrough(added.throughSequence.get());
              }
              return byFirstSequence.values().stream().limit(MAX_VERSION_COUNT).toList();
            });
  }

  /**
   * Extends every version that still holds through {@code sequence}, before the recent history
   * evicts the changesets that prove it. Drops those that ended before {@code minSequence}.
   */
  void extendVersions(long sequence, long minSequence) {
    Predicate<Version> isRetained = version -> version.throughSequence.get() >= minSequence;
    versions
        .asMap()
        .forEach((path, list) -> {
          if (list.getFirst().getFirstSequence() <= sequence) {
            tryExtend(list.getFirst(), path, sequence);
          }
          if (!list.stream().allMatch(isRetained)) {
            versions
                .asMap()
                .computeIfPresent(
                    path,
                    (_, current) -> {
                      List<Version> retained = current.stream().filter(isRetained).toList();
                      return retained.isEmpty() ? null : retained;
                    });
          }
        });
  }
}
