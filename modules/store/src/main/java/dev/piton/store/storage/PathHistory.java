package dev.piton.store.storage;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The index (path, sequence) of every touched file and of each directory above it, except the root.
 * The records of a large changeset are written before main moves, so every read is bounded by an
 * applied sequence. Thread-safe.
 */
public final class PathHistory {
  private static final byte[] DIRECTORY_TOUCH = {};
  private static final byte[] FILE_TOUCH = {1};

  private final Database database;
  private final MainTable main;
  private final ObjectTable objects;

  PathHistory(Database database, MainTable main, ObjectTable objects) {
    this.database = database;
    this.main = main;
    this.objects = objects;
  }

  /** Indexes the {@code files} of a committed changeset, which are in path order. */
  public void addChangeset(WriteBuffer buffer, long sequence, Iterator<FileChange> files) {
    byte[] encodedSequence = new Encoder(10).writeVarint(sequence).toByteArray();
    RepositoryPath previous = RepositoryPath.ROOT;
    while (files.hasNext()) {
      RepositoryPath path = files.next().path();
      buffer.addRecord(Column.LOOKUPS, Keys.encodeFileTouch(path), encodedSequence);
      buffer.addRecord(Column.HISTORY, Keys.encodePathAtSequence(path, sequence), FILE_TOUCH);
      for (RepositoryPath parent = path.getParent();
          !previous.isWithin(parent);
          parent = parent.getParent()) {
        buffer.addRecord(
            Column.HISTORY, Keys.encodePathAtSequence(parent, sequence), DIRECTORY_TOUCH);
      }
      previous = path;
      buffer.spillIfLarge();
    }
  }

  /**
   * Applies the conflict rule. Returns those of the sorted {@code paths} at or under which, or at a
   * file above which, a changeset after {@code afterSequence} and through {@code tip} made a
   * change. The cost does not depend on the length of that range.
   */
  public List<RepositoryPath> findConflicts(
      List<RepositoryPath> paths, long afterSequence, Tip tip) {
    if (afterSequence >= tip.sequence()) {
      return List.of();
    }
    List<RepositoryPath> suspects =
        paths.stream().filter(path -> !isUntouchedFile(path, afterSequence, tip)).toList();
    return suspects.isEmpty()
        ? List.of()
        : searchConflicts(suspects, afterSequence, tip.sequence());
  }

  /** A path that was a file throughout the range had nothing above or under it to touch. */
  private boolean isUntouchedFile(RepositoryPath path, long afterSequence, Tip tip) {
    return objects.findValue(tip.root(), path) instanceof TreeValue.File
        && readLastFileTouch(path) <= afterSequence;
  }

  private long readLastFileTouch(RepositoryPath path) {
    byte[] value = database.readValue(Column.LOOKUPS, Keys.encodeFileTouch(path));
    return value == null ? 0 : new Decoder(value).readVarint();
  }

  private List<RepositoryPath> searchConflicts(
      List<RepositoryPath> paths, long afterSequence, long throughSequence) {
    Set<RepositoryPath> touchedPaths =
        database.scanColumn(
            Column.HISTORY,
            iterator -> {
              Set<RepositoryPath> touched = new HashSet<>();
              for (RepositoryPath path : paths) {
                byte[] key = Keys.encodePathAtSequence(path, throughSequence);
                iterator.seek(key);
                if (readSequence(iterator, key) > afterSequence) {
                  touched.add(path);
                }
              }
              return touched;
            });
    List<RepositoryPath> conflicts = new ArrayList<>();
    RepositoryPath previous = RepositoryPath.ROOT;
    RepositoryPath touchedFile = null;
    for (RepositoryPath path : paths) {
      if (touchedFile == null || !path.isBelow(touchedFile)) {
        touchedFile = findTouchedFileAbove(path, previous, afterSequence, throughSequence);
      }
      if (touchedFile != null
          || touchedPaths.contains(path)
          || (path.isRoot() && isAnyFileTouched(afterSequence, throughSequence))) {
        conflicts.add(path);
      }
      previous = path;
    }
    return conflicts;
  }

  /**
   * Returns the highest touched file above {@code path}, skipping ancestors of {@code previous}.
   */
  private @Nullable RepositoryPath findTouchedFileAbove(
      RepositoryPath path, RepositoryPath previous, long afterSequence, long throughSequence) {
    RepositoryPath touchedFile = null;
    for (RepositoryPath parent = path.getParent();
        !parent.isRoot() && !previous.isBelow(parent);
        parent = parent.getParent()) {
      if (isFileTouched(parent, afterSequence, throughSequence)) {
        touchedFile = parent;
      }
    }
    return touchedFile;
  }

  private boolean isFileTouched(RepositoryPath path, long afterSequence, long throughSequence) {
    long lastSequence = readLastFileTouch(path);
    if (lastSequence <= throughSequence) {
      return lastSequence > afterSequence;
    }
    // A touch past the range has overwritten the record.
    byte[] key = Keys.encodePathAtSequence(path, throughSequence);
    return database.scanColumn(
        Column.HISTORY,
        iterator -> {
          for (iterator.seek(key); readSequence(iterator, key) > afterSequence; iterator.next()) {
            if (Arrays.equals(iterator.value(), FILE_TOUCH)) {
              return true;
            }
          }
          return false;
        });
  }

  /** Only an imported changeset can be empty, so the first one nearly always decides. */
  private boolean isAnyFileTouched(long afterSequence, long throughSequence) {
    LongPredicate hasFiles =
        sequence ->
            objects.readChangeset(main.readChangesetId(sequence)).files().getFileCount() > 0;
    return LongStream.rangeClosed(afterSequence + 1, throughSequence).anyMatch(hasFiles);
  }

  /** Answers {@code query}, whose last sequence must have been applied. */
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    LongStream sequences =
        query.paths().contains(RepositoryPath.ROOT)
            ? LongStream.range(
                    0, Math.min(query.limit(), query.throughSequence() - query.afterSequence()))
                .map(offset ->
                    query.isNewestFirst()
                        ? query.throughSequence() - offset
                        : query.afterSequence() + 1 + offset)
            : database.scanColumn(Column.HISTORY, iterator -> mergeSequences(iterator, query));
    return sequences
        .mapToObj(sequence -> new HistoryEntry(main.readChangesetId(sequence), sequence))
        .toList();
  }

  /** The next sequence of one path. */
  private record Cursor(RepositoryPath path, long sequence) {}

  /**
   * Merges the paths on one iterator, which steps while one path supplies the answer and seeks
   * otherwise.
   */
  private static LongStream mergeSequences(RocksIterator iterator, HistoryQuery query)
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
  private static long readSequence(RocksIterator iterator, byte[] key) throws RocksDBException {
    if (!iterator.isValid()) {
      iterator.status(); // A read error must not look like the end of the history.
      return -1;
    }
    return Keys.decodeSequence(iterator.key(), key);
  }
}
