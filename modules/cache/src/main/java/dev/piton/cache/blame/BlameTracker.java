package dev.piton.cache.blame;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blame;
import dev.piton.api.Blobs;
import dev.piton.api.Deadline;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.cache.upstream.Upstream;
import dev.piton.history.blame.BlameDerivation;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves blames of landed changesets at a central or region cache while main moves. A blame stays
 * valid until its path is touched, which the recent history shows; after a touch it is derived here
 * from the previous blame and one diff. So a new tip, or a stampede on a changed file, sends no
 * request upstream. Thread-safe.
 */
public final class BlameTracker {
  private static final int MAX_VERSION_COUNT = 4;
  private static final int MAX_DERIVED_COUNT = 16;

  /** {@code blame} holds from its last change through {@code throughSequence}. */
  private record Version(Blame blame, long throughSequence) {
    long getFirstSequence() {
      return requireNonNull(blame.lastChange().sequence());
    }
  }

  private final Repository repository;
  private final Upstream upstream;
  private final RecentHistory history;
  private final TipTracker tips;

  /** Newest first. */
  private final Cache<RepositoryPath, List<Version>> versions;

  private final Map<RepositoryPath, CompletableFuture<Boolean>> loads = new ConcurrentHashMap<>();

  /** {@code repository} is the cache itself. */
  public BlameTracker(
      Repository repository,
      Upstream upstream,
      RecentHistory history,
      TipTracker tips,
      long maxBytes) {
    this.repository = repository;
    this.upstream = upstream;
    this.history = history;
    this.tips = tips;
    this.versions =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<RepositoryPath, List<Version>>weigher((_, list) ->
                list.stream().mapToInt(version -> estimateHeapBytes(version.blame())).sum())
            .executor(Runnable::run)
            .build();
  }

  public static int estimateHeapBytes(Blame blame) {
    return (int)
        Math.min(Integer.MAX_VALUE / MAX_VERSION_COUNT, 500 + blame.ranges().estimateHeapBytes());
  }

  public Blame readBlame(ChangesetId changeset, long sequence, RepositoryPath path) {
    tips.awaitFeed(sequence);

    CompletableFuture<Boolean> load = new CompletableFuture<>();
    // One load per path at a time: even at another sequence, its result usually answers this
    // request.
    for (int joinCount = 0; ; joinCount++) {
      Version version = findVersion(path, sequence);
      if (version != null && isUnchanged(version, path, sequence)) {
        return version.blame();
      }
      Deadline deadline = SharedLoads.beginLoad();
      CompletableFuture<Boolean> running = loads.putIfAbsent(path, load);
      if (running == null || joinCount == 2) {
        break;
      }
      SharedLoads.joinLoad(running, deadline, "a blame");
    }
    try {
      return loadBlame(changeset, sequence, path);
    } catch (RuntimeException e) {
      SharedLoads.shareFailure(load, e);
      throw e;
    } finally {
      loads.remove(path, load);
      load.complete(true);
    }
  }

  private Blame loadBlame(ChangesetId changeset, long sequence, RepositoryPath path) {
    Version version = findVersion(path, sequence);
    List<HistoryEntry> touches = version == null ? null : findTouches(version, path, sequence);
    Blame blame =
        version == null || touches == null || touches.size() > MAX_DERIVED_COUNT
            ? null
            : version.blame();
    for (int index = 0; blame != null && index < requireNonNull(touches).size(); index++) {
      blame = deriveNext(blame, path, touches.get(index));
    }
    if (blame == null) {
      checkFileExists(changeset, path);
      blame = upstream.beginRequest().readBlame(changeset, path);
    }
    addVersion(path, new Version(blame, sequence));
    return blame;
  }

  /** The trees are here, so a stampede on a deleted file need not go upstream. */
  private void checkFileExists(ChangesetId changeset, RepositoryPath path) {
    if (tips.hasFeed()) {
      PrefetchedTrees.fetchPaths(repository, changeset, List.of(path))
          .requireValue(changeset, path);
    }
  }

  /**
   * Returns null unless the touch is a plain edit of a small file; the stores decide every other
   * case.
   */
  private @Nullable Blame deriveNext(Blame previous, RepositoryPath path, HistoryEntry touch) {
    Changeset changeset = repository.readChangeset(touch.changeset());
    FileChange change = changeset.files().findFile(repository::readObject, path);
    FileChange previousChange =
        repository
            .readChangeset(previous.lastChange().changeset())
            .files()
            .findFile(repository::readObject, path);
    if (change == null
        || change.copySource() != null
        || !(change.value() instanceof TreeValue.File newFile)
        || newFile.blob().manifest() != null
        || previousChange == null
        || !(previousChange.value() instanceof TreeValue.File oldFile)) {
      return null;
    }
    try {
      Blame blame =
          BlameDerivation.deriveBlame(
              previous,
              Blobs.readBytes(repository, oldFile.blob()),
              Blobs.readBytes(repository, newFile.blob()),
              Blame.Origin.of(touch.changeset(), changeset));
      addVersion(path, new Version(blame, touch.sequence()));
      return blame;
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null;
    }
  }

  private boolean isUnchanged(Version version, RepositoryPath path, long sequence) {
    List<HistoryEntry> touches = findTouches(version, path, sequence);
    if (touches == null || !touches.isEmpty()) {
      return false;
    }
    // Extending the range keeps it within the recent history, which evicts its oldest changesets.
    if (sequence > version.throughSequence()) {
      addVersion(path, new Version(version.blame(), sequence));
    }
    return true;
  }

  /**
   * Returns the touches after {@code version} through {@code sequence}, oldest first, or null if
   * they are unknown.
   */
  private @Nullable List<HistoryEntry> findTouches(
      Version version, RepositoryPath path, long sequence) {
    return sequence <= version.throughSequence()
        ? List.of()
        : history.findHistory(
            new HistoryQuery(
                List.of(path), version.throughSequence(), sequence, false, MAX_DERIVED_COUNT + 1));
  }

  /** Returns the newest version that began at or before {@code sequence}. */
  private @Nullable Version findVersion(RepositoryPath path, long sequence) {
    List<Version> list = versions.getIfPresent(path);
    return list == null
        ? null
        : list.stream()
            .filter(version -> version.getFirstSequence() <= sequence)
            .findFirst()
            .orElse(null);
  }

  private void addVersion(RepositoryPath path, Version added) {
    versions
        .asMap()
        .merge(
            path,
            List.of(added),
            (list, _) -> {
              NavigableMap<Long, Version> byFirstSequence =
                  new TreeMap<>(Comparator.reverseOrder());
              list.forEach(version -> byFirstSequence.put(version.getFirstSequence(), version));
              byFirstSequence.merge(
                  added.getFirstSequence(),
                  added,
                  (left, right) ->
                      left.throughSequence() >= right.throughSequence() ? left : right);
              return byFirstSequence.values().stream().limit(MAX_VERSION_COUNT).toList();
            });
  }
}
