package dev.piton.store.storage;

import dev.piton.api.Deadline;
import dev.piton.api.Tip;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.CheckpointFiles.RecordSource;
import dev.piton.store.storage.ObjectExchange.ObjectSource;
import dev.piton.store.storage.RecordStreams.KeyValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * Copies a damaged database record by record, and takes what is unreadable from the databases of
 * peers in the same {@link State}. An object whose key is readable may come from any store. Its
 * requests are keys of a {@link RecordSource} that start with a zero byte, which no object's key
 * does.
 */
public final class DatabaseMerge {
  private static final int STATE_REQUEST = 1;
  private static final int PAGE_REQUEST = 2;
  private static final int PAGE_BYTES = 4 << 20;

  private static final int MAX_LOST_OBJECT_COUNT = 4096;

  /** A full disk would stop the log. */
  private static final long MIN_FREE_BYTES = 512L << 20;

  /** A peer does not respond while it restarts its log. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  /** A store derives the other columns again. */
  private static final List<Column> REPLICATED_COLUMNS =
      Stream.of(Column.values()).filter(Column::isReplicated).toList();

  /** Databases in one state have the same records, once their history backlogs are indexed. */
  public record State(long appliedIndex, Tip tip) {
    private static State read(Database database) {
      MainTable main = new MainTable(database);
      return new State(main.readAppliedIndex(), main.readTip());
    }

    private static State readFrom(Decoder input) {
      return new State(input.readVarint(), Tip.readFrom(input));
    }

    private void writeTo(Encoder output) {
      tip.writeTo(output.writeVarint(appliedIndex));
    }
  }

  /**
   * Consecutive records. It is empty and not the last if its first key is unreadable. A lost object
   * has an empty value.
   */
  private record Page(List<KeyValue> records, boolean isLast) {
    static Page read(Database database, ObjectSalvage salvage, Column column, byte[] firstKey) {
      Page page = scanRecords(database, column, firstKey);
      return page.isReadable() || column != Column.OBJECTS
          ? page
          : salvageObjects(salvage, firstKey);
    }

    private static Page salvageObjects(ObjectSalvage salvage, byte[] firstKey) {
      List<KeyValue> records = new ArrayList<>();
      int sizeBytes = 0;
      try {
        for (byte[] key = salvage.findNextKey(firstKey);
            key != null;
            key = salvage.findNextKey(Keys.getSuccessor(key))) {
          if (sizeBytes >= PAGE_BYTES || records.size() >= MAX_LOST_OBJECT_COUNT) {
            return new Page(records, false);
          }
          byte[] value =
              salvage
                  .findObject(ObjectId.fromKey(key, 0))
                  .map(StoredObject::encoded)
                  .orElse(new byte[0]);
          records.add(new KeyValue(key, value));
          sizeBytes += key.length + value.length;
        }
        return new Page(records, true);
      } catch (RocksDBException _) {
        return new Page(records, false);
      }
    }

    private static Page scanRecords(Database database, Column column, byte[] firstKey) {
      return database.scanColumn(
          column,
          iterator -> {
            List<KeyValue> records = new ArrayList<>();
            int sizeBytes = 0;
            for (iterator.seek(firstKey); iterator.isValid(); iterator.next()) {
              if (sizeBytes >= PAGE_BYTES) {
                return new Page(records, false);
              }
              records.add(new KeyValue(iterator.key(), iterator.value()));
              sizeBytes += records.getLast().key().length + records.getLast().value().length;
            }
            try {
              iterator.status();
              return new Page(records, true);
            } catch (RocksDBException _) {
              return new Page(records, false);
            }
          });
    }

    static Page readFrom(Decoder input) {
      return new Page(
          input.readList(item -> new KeyValue(item.readBytes(), item.readBytes())),
          input.readBoolean());
    }

    void writeTo(Encoder output) {
      output
          .writeList(
              records, (record, item) -> item.writeBytes(record.key()).writeBytes(record.value()))
          .writeBoolean(isLast);
    }

    boolean isReadable() {
      return isLast || !records.isEmpty();
    }
  }

  private final Database source;
  private final ObjectSalvage salvage;
  private final List<ObjectSource> localSources;
  private final State state;
  private final RecordSource peers;
  private final WriteBuffer buffer;
  private final Set<ObjectId> lostIds = new LinkedHashSet<>();
  private boolean hasPeerRecords;
  private boolean isHistoryIncomplete;

  private DatabaseMerge(
      Database source,
      ObjectSalvage salvage,
      List<ObjectSource> localSources,
      RecordSource peers,
      Database target) {
    this.salvage = salvage;
    this.localSources = localSources;
    this.source = source;
    this.state = State.read(source);
    this.peers = peers;
    this.buffer = new WriteBuffer(target);
  }

  public static State readState(Path files) throws IOException {
    try (Database database = Database.openDamaged(files, true)) {
      return State.read(database);
    }
  }

  public static List<State> readPeerStates(RecordSource peers) throws IOException {
    return peers.findValues(new byte[] {0, STATE_REQUEST}).stream()
        .map(response -> Decoder.decodeAll(response, State::readFrom))
        .toList();
  }

  public static boolean isRequest(byte[] key) {
    return key.length > 0 && key[0] == 0;
  }

  /** Responds to a peer's request from the RocksDB files in {@code files}. */
  public static byte[] handleRequest(Path files, byte[] request) throws IOException {
    try (Database database = Database.openDamaged(files, true);
        ObjectSalvage salvage = new ObjectSalvage(database, files)) {
      State state = State.read(database);
      Decoder input = new Decoder(Arrays.copyOfRange(request, 1, request.length));
      int type = input.readByte();
      if (type == STATE_REQUEST) {
        return Encoder.encodeAll(state::writeTo);
      }
      if (type != PAGE_REQUEST || !State.readFrom(input).equals(state)) {
        throw new IOException("the database cannot serve the request in state=" + state);
      }
      Column column = Column.valueOf(input.readString());
      return Encoder.encodeAll(Page.read(database, salvage, column, input.readBytes())::writeTo);
    }
  }

  /** Opens a writable copy of the RocksDB files in {@code files}, which may be damaged. */
  public static Storage openCopy(Path files, Path databaseDirectory) throws IOException {
    DatabaseDirectory directory = new DatabaseDirectory(databaseDirectory);
    directory.prepareCurrent();
    directory.stageSnapshot(files);
    return Storage.open(Database.openDamaged(databaseDirectory, false));
  }

  /**
   * Writes the merge of {@code files} and {@code peers} as the state of a new {@link Storage}.
   *
   * @param localSources have the objects that no peer can read
   */
  public static void mergeDatabases(
      Path files, RecordSource peers, List<ObjectSource> localSources, Path databaseDirectory)
      throws IOException {
    try (Database source = Database.openDamaged(files, true);
        ObjectSalvage salvage = new ObjectSalvage(source, files);
        Database target = new Database(databaseDirectory, _ -> {})) {
      DatabaseMerge merge = new DatabaseMerge(source, salvage, localSources, peers, target);
      merge.copyColumn(Column.MAIN);
      merge.buffer.writeRecords();
      target.createColumns(new MainTable(target).readClusterVersion());
      for (Column column : REPLICATED_COLUMNS.subList(1, REPLICATED_COLUMNS.size())) {
        merge.copyColumn(column);
      }
      merge.restoreLostObjects();
      merge.copyPeerBacklog();
      merge.buffer.writeRecords();
      new SealedRepair(target, ids -> merge.restoreSealedObjects(ids, databaseDirectory))
          .repairRanges(files, merge.hasPeerRecords);
      if (merge.isHistoryIncomplete) {
        new PathHistory(
                target, new MainTable(target), new ObjectTable(target), new HistoryBacklog(target))
            .rebuildIndex();
      }
      target.flushWrites();
    }
  }

  private void copyColumn(Column column) throws IOException {
    byte[] firstKey = {};
    while (true) {
      checkInterrupt();
      Page page = Page.read(source, salvage, column, firstKey);
      if (!page.isReadable() && column == Column.HISTORY) {
        isHistoryIncomplete = true; // Main's changesets determine it.
        return;
      }
      if (!page.isReadable()) {
        String range = "column=" + column + " from key=" + HexFormat.of().formatHex(firstKey);
        page =
            fetchPage(column, firstKey)
                .orElseThrow(() ->
                    new IOException(
                        "no store can read " + range + " at index=" + state.appliedIndex()));
        hasPeerRecords = true;
      }
      addRecords(column, page.records());
      if (page.isLast()) {
        return;
      }
      if (lostIds.size() >= MAX_LOST_OBJECT_COUNT) {
        restoreLostObjects();
      }
      firstKey = Keys.getSuccessor(page.records().getLast().key());
    }
  }

  private static void checkInterrupt() throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new IOException("the store is stopping");
    }
  }

  private void restoreLostObjects() throws IOException {
    while (!lostIds.isEmpty()) {
      checkInterrupt();
      List<StoredObject> objects = pollPeers(this::findLostObjects);
      if (objects.isEmpty()) {
        throw new IOException(
            "no store can read lost_count=%d objects, such as %s"
                .formatted(lostIds.size(), lostIds.iterator().next().describe()));
      }
      for (StoredObject object : objects) {
        if (lostIds.remove(object.id())) {
          buffer.addRecord(Column.OBJECTS, object.id().toKey(), object.encoded());
          buffer.spillIfLarge();
        }
      }
    }
  }

  private void restoreSealedObjects(Set<ObjectId> ids, Path directory) throws IOException {
    if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
      throw new IOException("the disk lacks space for the objects of damaged packs");
    }
    lostIds.addAll(ids);
    restoreLostObjects();
    buffer.writeRecords();
  }

  private List<StoredObject> findLostObjects() throws IOException {
    List<StoredObject> objects = ObjectExchange.fetchObjects(lostIds, peers);
    return objects.isEmpty() ? ObjectExchange.readObjects(lostIds, localSources) : objects;
  }

  /** A peer's records lack the history of its backlog, which the merged database then indexes. */
  private void copyPeerBacklog() throws IOException {
    if (hasPeerRecords) {
      var range = RecordStreams.KeyRange.ofPrefix(Keys.BACKLOG_PREFIX);
      fetchPage(Column.MAIN, Keys.BACKLOG_PREFIX)
          .ifPresent(page ->
              addRecords(
                  Column.MAIN,
                  page.records().stream().filter(record -> range.contains(record.key())).toList()));
    }
  }

  private void addRecords(Column column, List<KeyValue> records) {
    for (KeyValue record : records) {
      if (column == Column.OBJECTS && record.value().length == 0) {
        lostIds.add(ObjectId.fromKey(record.key(), 0));
      } else {
        buffer.addRecord(column, record.key(), record.value());
        buffer.spillIfLarge();
      }
    }
  }

  private Optional<Page> fetchPage(Column column, byte[] firstKey) throws IOException {
    Encoder request = new Encoder().writeByte(0).writeByte(PAGE_REQUEST);
    state.writeTo(request);
    request.writeString(column.name()).writeBytes(firstKey);
    return pollPeers(() -> peers.findValues(request.toByteArray())).stream()
        .map(response -> Decoder.decodeAll(response, Page::readFrom))
        .filter(Page::isReadable)
        .max(Comparator.comparingInt(page -> page.records().size()));
  }

  /** Repeats {@code call} while its result is empty, for at most {@link #PEER_TIMEOUT}. */
  private static <T> List<T> pollPeers(PeerCall<T> call) throws IOException {
    Deadline deadline = Deadline.after(PEER_TIMEOUT);
    List<T> results = call.fetchResults();
    while (results.isEmpty() && !deadline.isExpired()) {
      Deadline.after(PEER_TIMEOUT.dividedBy(20)).sleepUntilExpired();
      results = call.fetchResults();
    }
    return results;
  }

  @FunctionalInterface
  private interface PeerCall<T> {
    List<T> fetchResults() throws IOException;
  }
}
