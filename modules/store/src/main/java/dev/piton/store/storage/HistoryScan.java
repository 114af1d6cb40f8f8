package dev.piton.store.storage;

import dev.piton.api.HistoryQuery;
import dev.piton.model.RepositoryPath;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads the records of {@link PathHistory} through an iterator. */
final class HistoryScan {
  /** The next sequence of one path. */
  private record Cursor(RepositoryPath path, long sequence) {}

  private HistoryScan() {}

  /**
   * Merges the paths on one iterator, which steps while one path supplies the result and seeks
   * otherwise.
   */
  static LongStream mergeSequences(RocksIterator iterator, HistoryQuery query, Runnable onStep)
      throws RocksDBException {
    Comparator<Cursor> oldestFirst = Comparator.comparingLong(Cursor::sequence);
    Queue<Cursor> cursors =
        new PriorityQueue<>(query.isNewestFirst() ? oldestFirst.reversed() : oldestFirst);
    long startSequence =
        query.isNewestFirst() ? query.throughSequence() : query.afterSequence() + 1;
    RepositoryPath iteratorPath = RepositoryPath.ROOT;
    for (RepositoryPath path : new LinkedHashSet<>(query.paths())) {
      advanceCursor(iterator, query, new Cursor(path, startSequence), false, cursors);
      iteratorPath = path;
      onStep.run();
    }
    Set<Long> sequences = new LinkedHashSet<>();
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      if (sequences.add(cursor.sequence()) && sequences.size() == query.limit()) {
        break;
      }
      Cursor start =
          new Cursor(cursor.path(), cursor.sequence() + (query.isNewestFirst() ? -1 : 1));
      advanceCursor(iterator, query, start, cursor.path().equals(iteratorPath), cursors);
      iteratorPath = cursor.path();
      onStep.run();
    }
    return sequences.stream().mapToLong(Long::longValue);
  }

  /** Adds the path's first record from {@code start} on, if the query's range has one. */
  private static void advanceCursor(
      RocksIterator iterator,
      HistoryQuery query,
      Cursor start,
      boolean isAtPrevious,
      Queue<Cursor> cursors)
      throws RocksDBException {
    byte[] key = Keys.encodePathAtSequence(start.path(), start.sequence());
    if (query.isNewestFirst() && isAtPrevious) {
      iterator.next();
    } else if (query.isNewestFirst()) {
      iterator.seek(key);
    } else if (isAtPrevious) {
      iterator.prev();
    } else {
      iterator.seekForPrev(key);
    }
    long sequence = readSequence(iterator, key);
    if (sequence > query.afterSequence() && sequence <= query.throughSequence()) {
      cursors.add(new Cursor(start.path(), sequence));
    }
  }

  /** Returns the sequence of the current record, or -1 if its path is not that of {@code key}. */
  static long readSequence(RocksIterator iterator, byte[] key) throws RocksDBException {
    if (!iterator.isValid()) {
      iterator.status(); // A read error must not look like the end of the history.
      return -1;
    }
    return Keys.decodeSequence(iterator.key(), key);
  }
}
