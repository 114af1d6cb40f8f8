package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/** The sequence of each imported Git commit; the last, if it was imported twice. Thread-safe. */
public final class GitCommitIndex {
  private static final int REBUILD_BATCH_COUNT = 4096;

  private final Database database;
  private final MainTable main;
  private final ObjectTable objects;

  GitCommitIndex(Database database, MainTable main, ObjectTable objects) {
    this.database = database;
    this.main = main;
    this.objects = objects;
  }

  /** Indexes a landed changeset, if it was imported. */
  public void addChangeset(WriteBuffer buffer, Changeset changeset) {
    GitCommitId commit = changeset.description().gitCommit();
    if (commit != null) {
      buffer.raiseRecord(
          Keys.encodeGitCommit(commit),
          ByteBuffer.allocate(Long.BYTES).putLong(changeset.getLandedSequence()).array());
    }
  }

  /** Throws NOT_FOUND unless this replica has applied the import of {@code commit}. */
  public long readSequence(GitCommitId commit) {
    byte[] value = database.readValue(Column.LOOKUPS, Keys.encodeGitCommit(commit));
    if (value == null) {
      throw PitonException.notFound(
          "rev=git:" + commit + " was not imported; only first-parent commits are");
    }
    return ByteBuffer.wrap(value).getLong();
  }

  /** Indexes all of main, in parallel because each changeset is a random read. */
  void rebuildIndex() {
    long tipSequence = main.readTip().sequence();
    LongStream.range(0, Math.ceilDiv(tipSequence, REBUILD_BATCH_COUNT))
        .parallel()
        .forEach(batchIndex -> {
          WriteBuffer buffer = new WriteBuffer(database);
          long start = batchIndex * REBUILD_BATCH_COUNT;
          LongStream.rangeClosed(start + 1, Math.min(start + REBUILD_BATCH_COUNT, tipSequence))
              .forEach(sequence ->
                  addChangeset(buffer, objects.readChangeset(main.readChangesetId(sequence))));
          buffer.writeRecords();
        });
  }
}
