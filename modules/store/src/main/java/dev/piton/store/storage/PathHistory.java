package dev.piton.store.storage;

import static dev.piton.store.storage.HistoryScan.readSequence;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The index (path, sequence) of every touched file and of each directory above it, except the root.
 * Records are written before main moves, so every read is bounded by an applied sequence. Those of
 * the {@link HistoryBacklog} are written afterwards. Thread-safe.
 */
public final class PathHistory {
  private static final int PATHS_PER_SCAN = 64;
  private static final byte[] DIRECTORY_TOUCH = {};
  private static final byte[] FILE_TOUCH = {1};

  private final Database database;
  private final MainTable main;
  private final ObjectTable objects;
  private final HistoryBacklog backlog;

  PathHistory(Database database, MainTable main, ObjectTable objects, HistoryBacklog backlog) {
    this.backlog = backlog;
    this.database = database;
    this.main = main;
    this.objects = objects;
  }

  /** Indexes the {@code files} of a committed changeset, which are in path order. */
  public void addChangeset(WriteBuffer buffer, long sequence, Iterator<FileChange> files) {
    addRecords(
        buffer, sequence, files, (key, value) -> buffer.addRecord(Column.LOOKUPS, key, value));
  }

  /** Derives every record again, in a database that nothing else writes. */
  void rebuildIndex() {
    long tipSequence = main.readTip().sequence();
    WriteBuffer buffer = new WriteBuffer(database);
    for (long sequence = 1; sequence <= tipSequence; sequence++) {
      FileList files = objects.readChangeset(main.readChangesetId(sequence)).files();
      addRecords(buffer, sequence, files.iterateFiles(objects::readObject), (_, _) -> {});
      buffer.spillIfLarge();
    }
    buffer.writeRecords();
  }

  /** Indexes the backlog, beside later changesets. An interrupt stops it between two of them. */
  void indexBacklog() {
    boolean hasIndexed = true;
    while (hasIndexed) {
      hasIndexed = database.runWithoutReload(this::indexOldestItem);
    }
  }

  private boolean indexOldestItem() {
    List<HistoryBacklog.Item> items = backlog.runQuery(0, Long.MAX_VALUE, all -> all);
    if (items.isEmpty() || Thread.currentThread().isInterrupted()) {
      return false;
    }
    long sequence = items.getFirst().sequence();
    FileList files = objects.readChangeset(main.readChangesetId(sequence)).files();
    WriteBuffer buffer = new WriteBuffer(database);
    addRecords(buffer, sequence, files.iterateFiles(objects::readObject), buffer::raiseRecord);
    buffer.writeRecords();
    backlog.removeItem(items.getFirst());
    return true;
  }

  private static void addRecords(
      WriteBuffer buffer,
      long sequence,
      Iterator<FileChange> files,
      BiConsumer<byte[], byte[]> lastTouchSink) {
    byte[] encodedSequence = ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    RepositoryPath previous = RepositoryPath.ROOT;
    while (files.hasNext()) {
      RepositoryPath path = files.next().path();
      lastTouchSink.accept(Keys.encodeFileTouch(path), encodedSequence);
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
    return backlog.runQuery(
        afterSequence,
        tip.sequence(),
        items -> {
          List<RepositoryPath> conflicts = findIndexedConflicts(paths, afterSequence, tip);
          return items.isEmpty()
              ? conflicts
              : paths.stream()
                  .filter(path ->
                      Collections.binarySearch(conflicts, path) >= 0
                          || items.stream().anyMatch(item -> item.hasConflict(objects, path)))
                  .toList();
        });
  }

  private List<RepositoryPath> findIndexedConflicts(
      List<RepositoryPath> paths, long afterSequence, Tip tip) {
    List<RepositoryPath> conflicts = new ArrayList<>();
    List<RepositoryPath> suspects = new ArrayList<>();
    for (RepositoryPath path : paths) {
      long lastTouch = readLastFileTouch(path);
      if (lastTouch > afterSequence) {
        (lastTouch <= tip.sequence() ? conflicts : suspects).add(path);
      } else if (!(objects.findValue(tip.root(), path) instanceof TreeValue.File)) {
        // A path that was a file throughout the range had nothing above or under it to touch.
        suspects.add(path);
      }
    }
    if (!suspects.isEmpty()) {
      conflicts.addAll(searchConflicts(suspects, afterSequence, tip.sequence()));
      Collections.sort(conflicts);
    }
    return conflicts;
  }

  private long readLastFileTouch(RepositoryPath path) {
    byte[] value = database.readValue(Column.LOOKUPS, Keys.encodeFileTouch(path));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private List<RepositoryPath> searchConflicts(
      List<RepositoryPath> paths, long afterSequence, long throughSequence) {
    Set<RepositoryPath> touchedPaths = new HashSet<>();
    for (int start = 0; start < paths.size(); start += PATHS_PER_SCAN) {
      List<RepositoryPath> page =
          paths.subList(start, Math.min(start + PATHS_PER_SCAN, paths.size()));
      touchedPaths.addAll(
          database.scanColumn(
              Column.HISTORY,
              iterator -> {
                Set<RepositoryPath> touched = new HashSet<>();
                for (RepositoryPath path : page) {
                  byte[] key = Keys.encodePathAtSequence(path, throughSequence);
                  iterator.seek(key);
                  if (readSequence(iterator, key) > afterSequence) {
                    touched.add(path);
                  }
                }
                return touched;
              }));
    }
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

  /** Executes {@code query}, whose last sequence must have been applied. */
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    LongStream sequences =
        query.paths().contains(RepositoryPath.ROOT)
            ? LongStream.range(
                    0, Math.min(query.limit(), query.throughSequence() - query.afterSequence()))
                .map(offset ->
                    query.isNewestFirst()
                        ? query.throughSequence() - offset
                        : query.afterSequence() + 1 + offset)
            : backlog.runQuery(
                query.afterSequence(),
                query.throughSequence(),
                items -> findSequences(query, items));
    return sequences
        .mapToObj(sequence -> new HistoryEntry(main.readChangesetId(sequence), sequence))
        .toList();
  }

  private LongStream findSequences(HistoryQuery query, List<HistoryBacklog.Item> items) {
    LongStream indexed =
        database.scanWithoutTimeout(
            Column.HISTORY,
            onStep -> iterator -> HistoryScan.mergeSequences(iterator, query, onStep));
    LongStream unindexed =
        items.stream()
            .filter(item -> query.paths().stream().anyMatch(path -> item.hasTouched(objects, path)))
            .mapToLong(HistoryBacklog.Item::sequence);
    long sign = query.isNewestFirst() ? -1 : 1;
    return LongStream.concat(indexed, unindexed)
        .map(sequence -> sign * sequence)
        .sorted()
        .distinct()
        .limit(query.limit())
        .map(sequence -> sign * sequence);
  }
}
