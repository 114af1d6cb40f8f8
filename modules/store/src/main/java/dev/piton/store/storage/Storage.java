package dev.piton.store.storage;

import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The persistent state of one replica. Thread-safe. */
public final class Storage implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Storage.class);
  private static final int WRITER_THREAD_COUNT = 3;

  private final Database database;
  private final ObjectTable objects;
  private final MainTable main;
  private final HistoryBacklog backlog;
  private final PathHistory history;
  private final GitCommitIndex gitCommits;
  private final GitTable git;
  private final DraftIndex drafts;
  private final RefTable refs;
  private final BlameTable blame;
  private final PolicyTable policies;
  private final UploadTable uploads;
  private final ReferenceIndex references;

  private final PeriodicFlush periodicFlush;
  private final ExecutorService writerThreads =
      Executors.newFixedThreadPool(
          WRITER_THREAD_COUNT, Thread.ofPlatform().name("piton-writer-", 0).daemon().factory());
  private final ExecutorService indexerThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("piton-indexer").daemon().factory());

  private Storage(Database database) {
    this.database = database;
    this.objects = new ObjectTable(database);
    this.main = new MainTable(database);
    this.backlog = new HistoryBacklog(database);
    this.history = new PathHistory(database, main, objects, backlog);
    this.gitCommits = new GitCommitIndex(database, main, objects);
    this.git = new GitTable(database);
    this.drafts = new DraftIndex(database);
    this.refs = new RefTable(database);
    this.blame = new BlameTable(database);
    this.policies = new PolicyTable(database);
    this.uploads = new UploadTable(database, objects);
    this.references = new ReferenceIndex(database, main, objects);

    this.periodicFlush = new PeriodicFlush(database);
  }

  /** Opens the state in {@code dataDirectory}, or creates that of a new repository. */
  public static Storage open(Path dataDirectory, Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    return open(new Database(dataDirectory, fatalErrorHandler));
  }

  static Storage open(Database database) throws IOException {
    try {
      Storage storage = new Storage(database);
      if (storage.database.readValue(Column.MAIN, Keys.VERSION) == null) {
        storage.writeGenesis();
      }
      Migrations.migrateDatabase(storage);
      if (database.checksFiles()) {
        storage.getSealed().getCatalog().checkFiles();
      }
      storage.periodicFlush.start();
      return storage;
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  public ObjectTable getObjects() {
    return objects;
  }

  public SealedObjects getSealed() {
    return database.getSealed();
  }

  /** Returns the size of RocksDB's blob files, with their garbage. */
  public long measureLooseBytes() {
    return database.measureBlobBytes();
  }

  /**
   * Rewrites the blob files if their garbage exceeds {@code maxGarbageRatio}, as far as {@code
   * spareBytes} allows. Returns whether they have shrunk.
   */
  public boolean reclaimSpace(double maxGarbageRatio, long spareBytes) {
    return database.reclaimSpace(maxGarbageRatio, spareBytes);
  }

  public MainTable getMain() {
    return main;
  }

  public PathHistory getHistory() {
    return history;
  }

  public HistoryBacklog getBacklog() {
    return backlog;
  }

  public GitCommitIndex getGitCommits() {
    return gitCommits;
  }

  public GitTable getGit() {
    return git;
  }

  public DraftIndex getDrafts() {
    return drafts;
  }

  public PolicyTable getPolicies() {
    return policies;
  }

  public RefTable getRefs() {
    return refs;
  }

  public BlameTable getBlames() {
    return blame;
  }

  public UploadTable getUploads() {
    return uploads;
  }

  public ReferenceIndex getReferences() {
    return references;
  }

  /**
   * Makes the storage changes of cluster {@code version}, and adds the versions to {@code buffer}.
   * Neither version decreases. Only the entries that set the cluster version call it.
   */
  public void raiseClusterVersion(WriteBuffer buffer, int version) {
    Migrations.raiseClusterVersion(this, buffer, version);
  }

  Database getDatabase() {
    return database;
  }

  public WriteBuffer createBuffer() {
    return new WriteBuffer(database);
  }

  /**
   * Fills and writes a buffer on another thread, since inserting records is most of the cost of
   * applying a batch. The records must be harmless without the rest of their entry.
   */
  public CompletableFuture<Void> writeAhead(Consumer<WriteBuffer> filler) {
    return CompletableFuture.runAsync(
        () -> {
          WriteBuffer buffer = createBuffer();
          filler.accept(buffer);
          buffer.writeRecords();
        },
        writerThreads);
  }

  /** Indexes the history backlog in the background. After a failure, the next call resumes. */
  public void startIndexing() {
    indexerThread.execute(() -> {
      try {
        history.indexBacklog();
      } catch (PitonException e) {
        LOGGER.warn("indexing the history backlog has paused", e);
      }
    });
  }

  /** Returns the directory of the {@link WriteRetention}. */
  public Path getRetainedDirectory() {
    return database.getRetainedDirectory();
  }

  public Duration getReadStallTime() {
    return database.getReadStallTime();
  }

  public void flushWrites() {
    database.flushWrites();
  }

  public void saveSnapshot(Path directory) {
    database.saveCheckpoint(directory);
  }

  public void loadSnapshot(Path directory) throws IOException {
    database.loadCheckpoint(directory);
    Migrations.migrateDatabase(this);
    getSealed().getCatalog().checkFiles();
    backlog.reloadItems();
    startIndexing();
  }

  private void writeGenesis() {
    WriteBuffer buffer = createBuffer();
    buffer.addRecord(Column.MAIN, Keys.VERSION, new byte[] {(byte) Migrations.INITIAL_VERSION});
    objects.addObject(buffer, Tree.EMPTY.toObject());
    objects.addObject(buffer, Changeset.GENESIS.toObject());
    main.addSequence(buffer, 0, Changeset.GENESIS_ID);
    main.setTip(buffer, Tip.GENESIS);
    main.setAppliedIndex(buffer, 0);
    buffer.writeRecords();
  }

  @Override
  public void close() {
    periodicFlush.close();
    writerThreads.close();
    indexerThread.shutdownNow();
    indexerThread.close();
    database.close();
  }
}
