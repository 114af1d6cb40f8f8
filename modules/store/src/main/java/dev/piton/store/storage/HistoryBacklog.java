package dev.piton.store.storage;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The large changesets on main whose history records are incomplete. A query takes their touches
 * from their trees instead, so the backlog never changes a result. Thread-safe.
 */
public final class HistoryBacklog {
  private static final int MAX_CHANGESET_COUNT = 32;

  /** A changeset of which every file differs from its parent's, as with all but imported ones. */
  public record Item(long sequence, TreeId parentRoot, TreeId root) {
    /** Returns whether the changeset touched anything at or under {@code path}. */
    boolean hasTouched(TreeSource trees, RepositoryPath path) {
      return !Objects.equals(trees.findValue(parentRoot, path), trees.findValue(root, path));
    }

    /** Returns whether it touched anything at or under {@code path}, or a file above it. */
    boolean hasConflict(TreeSource trees, RepositoryPath path) {
      TreeValue before = trees.readTree(parentRoot).toDirectory(parentRoot);
      TreeValue after = trees.readTree(root).toDirectory(root);
      for (String name : path.getComponents()) {
        if (Objects.equals(before, after) || isFile(before) || isFile(after)) {
          break;
        }
        before = findChild(trees, before, name);
        after = findChild(trees, after, name);
      }
      return !Objects.equals(before, after);
    }

    private static boolean isFile(@Nullable TreeValue value) {
      return value != null && !(value instanceof TreeValue.Directory);
    }

    private static @Nullable TreeValue findChild(
        TreeSource trees, @Nullable TreeValue parent, String name) {
      return parent instanceof TreeValue.Directory directory
          ? trees.findEntry(trees.readTree(directory.id()), name)
          : null;
    }
  }

  /** {@code openCount} identifies the database that {@code items} describe. */
  private record State(long openCount, List<Item> items) {}

  private final Database database;
  private volatile State state;

  HistoryBacklog(Database database) {
    this.database = database;
    state = readState();
  }

  /** A changeset that exceeds the capacity must be indexed before main moves. */
  public boolean hasCapacityFor(int itemCount) {
    return state.items().size() + itemCount <= MAX_CHANGESET_COUNT;
  }

  /** The record must be written atomically with the tip that includes {@code item}. */
  public void addRecord(WriteBuffer buffer, Item item) {
    Encoder roots = new Encoder().writeDigest(item.parentRoot().digest());
    buffer.addRecord(
        Column.MAIN,
        Keys.encodeBacklogItem(item.sequence()),
        roots.writeDigest(item.root().digest()).toByteArray());
  }

  /** Must follow the write of the item's record, and precede the publication of its tip. */
  public synchronized void publishItem(Item item) {
    state =
        new State(
            state.openCount(), Stream.concat(state.items().stream(), Stream.of(item)).toList());
  }

  /** Must follow the write of all of the item's history records. */
  synchronized void removeItem(Item item) {
    WriteBuffer buffer = new WriteBuffer(database);
    buffer.deleteRecord(Column.MAIN, Keys.encodeBacklogItem(item.sequence()));
    buffer.writeRecords();
    state =
        new State(
            state.openCount(),
            state.items().stream().filter(other -> !other.equals(item)).toList());
  }

  /**
   * Runs {@code query} with the items in a range. They are read first, so the query finds every
   * record of a changeset that is not among them.
   */
  <T> T runQuery(long afterSequence, long throughSequence, Function<List<Item>, T> query) {
    State current = state;
    T result =
        query.apply(
            current.items().stream()
                .filter(
                    item -> item.sequence() > afterSequence && item.sequence() <= throughSequence)
                .toList());
    if (database.getOpenCount() != current.openCount()) {
      throw PitonException.unavailable("the store is loading a snapshot");
    }
    return result;
  }

  /** Must follow each replacement of the database. */
  synchronized void reloadItems() {
    state = readState();
  }

  private State readState() {
    return new State(
        database.getOpenCount(),
        RecordStreams.streamRecords(database, Column.MAIN, Keys.BACKLOG_PREFIX)
            .map(record -> {
              Decoder roots = new Decoder(record.value());
              return new Item(
                  Keys.decodeNumber(record.key()),
                  new TreeId(roots.readDigest()),
                  new TreeId(roots.readDigest()));
            })
            .toList());
  }
}
