package dev.piton.cache.feed;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The path history index of the changesets that the feed delivered last. It is complete for the
 * sequences in {@code (lowerBound, through]}, and serves only the queries that this range decides.
 * Thread-safe.
 */
public final class RecentHistory {
  private static final int ENTRY_BYTES = 200;

  private record Indexed(
      HistoryEntry entry, List<RepositoryPath> paths, List<RepositoryPath> writtenFiles) {}

  private final long maxEntryCount;
  private final Deque<Indexed> changesets = new ArrayDeque<>();

  /** Oldest first. Every touched file's ancestors are keys too, the root included. */
  private final Map<RepositoryPath, Deque<HistoryEntry>> entriesByPath = new HashMap<>();

  private long entryCount;
  private long lowerBound;
  private long through;

  public RecentHistory(long maxBytes) {
    maxEntryCount = maxBytes / ENTRY_BYTES;
  }

  /** Discards every record, and continues after {@code sequence}. */
  public synchronized void resetAt(long sequence) {
    changesets.clear();
    entriesByPath.clear();
    entryCount = 0;
    lowerBound = sequence;
    through = sequence;
  }

  public synchronized void addChangeset(HistoryEntry entry, List<FileChange> files) {
    if (entry.sequence() != through + 1) {
      resetAt(entry.sequence() - 1);
    }
    List<RepositoryPath> paths = new ArrayList<>();
    addPath(RepositoryPath.ROOT, entry, paths);
    for (FileChange file : files) {
      RepositoryPath path = file.path();
      while (addPath(path, entry, paths)) {
        path = path.getParent();
      }
    }
    changesets.addLast(
        new Indexed(
            entry,
            paths,
            files.stream()
                .filter(file -> file.value() instanceof TreeValue.File)
                .map(FileChange::path)
                .toList()));
    entryCount += paths.size();
    through = entry.sequence();
    while (entryCount > maxEntryCount) {
      evictOldest();
    }
  }

  /** Returns false if {@code path}, and so each of its ancestors, already has the entry. */
  private boolean addPath(RepositoryPath path, HistoryEntry entry, List<RepositoryPath> paths) {
    Deque<HistoryEntry> entries = entriesByPath.computeIfAbsent(path, _ -> new ArrayDeque<>(1));
    return !entry.equals(entries.peekLast()) && entries.add(entry) && paths.add(path);
  }

  private void evictOldest() {
    Indexed oldest = changesets.removeFirst();
    for (RepositoryPath path : oldest.paths()) {
      Deque<HistoryEntry> entries = requireNonNull(entriesByPath.get(path));
      entries.removeFirst();
      if (entries.isEmpty()) {
        entriesByPath.remove(path);
      }
    }
    entryCount -= oldest.paths().size();
    lowerBound = oldest.entry().sequence();
  }

  /** Returns the sequence after which every changeset is indexed. */
  public synchronized long getLowerBound() {
    return lowerBound;
  }

  /**
   * Returns the files that the changesets in {@code (afterSequence, throughSequence]} wrote, or
   * null if some of those are outside the range or the files are more than {@code maxCount}.
   */
  public synchronized @Nullable Set<RepositoryPath> findWrittenFiles(
      long afterSequence, long throughSequence, int maxCount) {
    if (afterSequence < lowerBound || throughSequence > through) {
      return null;
    }
    Set<RepositoryPath> files = new HashSet<>();
    for (Indexed changeset : changesets.reversed()) {
      if (changeset.entry().sequence() <= afterSequence || files.size() > maxCount) {
        break;
      }
      if (changeset.entry().sequence() <= throughSequence) {
        files.addAll(changeset.writtenFiles());
      }
    }
    return files.size() > maxCount ? null : files;
  }

  /** Returns the result, or null if it depends on changesets outside the range. */
  public synchronized @Nullable List<HistoryEntry> findHistory(HistoryQuery query) {
    boolean isCovered = query.afterSequence() >= lowerBound;
    if (query.throughSequence() > through || (!isCovered && !query.isNewestFirst())) {
      return null;
    }
    NavigableSet<HistoryEntry> matches =
        new TreeSet<>(Comparator.comparingLong(HistoryEntry::sequence));
    for (RepositoryPath path : query.paths()) {
      Deque<HistoryEntry> entries = entriesByPath.get(path);
      if (entries != null) {
        entries.reversed().stream()
            .takeWhile(entry -> entry.sequence() > query.afterSequence())
            .filter(entry -> entry.sequence() <= query.throughSequence())
            .limit(query.isNewestFirst() ? query.limit() : Long.MAX_VALUE)
            .forEach(matches::add);
      }
    }
    if (!isCovered && matches.size() < query.limit()) {
      return null;
    }
    return (query.isNewestFirst() ? matches.reversed() : matches)
        .stream().limit(query.limit()).toList();
  }
}
