package dev.piton.store.storage;

import dev.piton.io.BlockingCalls;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.query.blame.BlameStorage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This replica's derived blame. A lost record is derived again. Thread-safe. */
public final class BlameTable implements BlameStorage {
  private final Database database;

  BlameTable(Database database) {
    this.database = database;
  }

  @Override
  public byte @Nullable [] readRecord(RepositoryPath path, long sequence) {
    return database.readValue(Column.BLAME, Keys.encodePathAtSequence(path, sequence));
  }

  @Override
  public void writeRecord(RepositoryPath path, long sequence, byte[] value) {
    writeValue(Keys.encodePathAtSequence(path, sequence), value);
  }

  /** On a virtual thread, each scan and each write would be a hand-off of its own. */
  @Override
  public <T> T runBatch(Supplier<T> work) {
    return BlockingCalls.<T, RuntimeException>runCall(work::get);
  }

  /** Returns the sequence through which the background derivation has run. */
  public long readCursor() {
    byte[] value = database.readValue(Column.BLAME, Keys.BLAME_CURSOR);
    return value == null ? 0 : new Decoder(value).readVarint();
  }

  public void writeCursor(long sequence) {
    writeValue(Keys.BLAME_CURSOR, new Encoder(10).writeVarint(sequence).toByteArray());
  }

  private void writeValue(byte[] key, byte[] value) {
    database.writeAtomically(List.of(new Database.Put(Column.BLAME, key, value)));
  }
}
