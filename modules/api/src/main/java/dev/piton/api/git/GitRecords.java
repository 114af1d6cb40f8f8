package dev.piton.api.git;

import dev.piton.api.GitObject;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import dev.piton.model.git.GitType;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records of the Git index, which docs/storage.md specifies, with a buffer of writes. Keys that
 * start with a capital letter are replicated, and the others derived. Not thread-safe.
 *
 * <p>Invariant: a record is written no earlier than those of everything that its object refers to.
 * The exception is the trees of a commit after {@link #readTreeWatermark}.
 */
public final class GitRecords {
  /** One state of a key-value store. Thread-safe. */
  public interface Table {
    byte @Nullable [] readValue(byte[] key);

    /** Writes in order. Throws UNAVAILABLE if a snapshot has replaced the state. */
    void writeValues(Map<ByteBuffer, byte[]> values);
  }

  /** The decision, made once, from which ids never change. */
  public record Seal(GitArchive.@Nullable Anchor anchor) {}

  /**
   * The commit of a changeset.
   *
   * @param isOriginal whether it and all its ancestors were imported
   * @param mainSequence as in {@link GitObject.Commit}
   */
  record Commit(
      GitId id, GitId tree, @Nullable GitId parent, boolean isOriginal, long mainSequence) {}

  private static final int MAX_BUFFERED_COUNT = 1024;
  private static final byte[] NO_BYTES = {};

  private final Table table;
  private final Map<ByteBuffer, byte[]> buffer = new LinkedHashMap<>();
  private final @Nullable Seal seal;

  /** An anchor changes commit ids, so it starts a second set of their records and watermarks. */
  private final byte[] generation;

  public GitRecords(Table table) {
    this.table = table;
    this.seal =
        findValue(
            encodeKey('S'), decoder -> new Seal(decoder.readOptional(GitArchive.Anchor::readFrom)));
    this.generation = new byte[] {(byte) (findAnchor() == null ? 0 : 1)};
  }

  /** Returns the seal as of this instance's creation. */
  public @Nullable Seal findSeal() {
    return seal;
  }

  GitArchive.@Nullable Anchor findAnchor() {
    return seal == null ? null : seal.anchor();
  }

  /** Passes the replicated records of {@code seal} to {@code sink}. */
  public static void encodeSeal(Seal seal, BiConsumer<byte[], byte[]> sink) {
    if (seal.anchor() != null) {
      encodeReference(seal.anchor().ids(), sink);
    }
    sink.accept(
        encodeKey('S'),
        Encoder.encodeAll(
            encoder -> encoder.writeOptional(seal.anchor(), GitArchive.Anchor::writeTo)));
  }

  /** Passes the replicated records of {@code entry} to {@code sink}. */
  public static void encodeArchived(GitArchive.Entry entry, BiConsumer<byte[], byte[]> sink) {
    encodeReference(entry.content(), sink);
    sink.accept(encodeKey('A', entry.id().toBytes()), Encoder.encodeAll(entry::writeTo));
  }

  /** Passes the replicated record of an annotated tag's object to {@code sink}. */
  public static void encodeAnnotation(GitId id, byte[] content, BiConsumer<byte[], byte[]> sink) {
    sink.accept(encodeKey('T', id.toBytes()), content);
  }

  public GitObject.@Nullable Inline findAnnotation(GitId id) {
    byte[] content = table.readValue(encodeKey('T', id.toBytes()));
    return content == null ? null : new GitObject.Inline(id, GitType.TAG, content);
  }

  private static void encodeReference(BlobRef blob, BiConsumer<byte[], byte[]> sink) {
    sink.accept(encodeKey('K', blob.id().toKey()), NO_BYTES);
  }

  /** Returns whether the archive or the anchor needs the blob {@code id}. */
  public static boolean isReferenced(Table table, ObjectId id) {
    return table.readValue(encodeKey('K', id.toKey())) != null;
  }

  public GitArchive.@Nullable Entry findArchived(GitId id) {
    return findValue(encodeKey('A', id.toBytes()), GitArchive.Entry::readFrom);
  }

  /** Returns a derived tree or blob. */
  @Nullable GitObject findObject(GitId id) {
    return findValue(encodeKey('o', id.toBytes()), GitObject::readFrom);
  }

  void addObject(GitObject object) {
    addValue(encodeKey('o', object.id().toBytes()), object::writeTo);
  }

  @Nullable GitId findBlobId(BlobId blob) {
    return findValue(encodeKey('b', blob.digest().toBytes()), GitId::readFrom);
  }

  void addBlob(GitObject.Stored blob) {
    addObject(blob);
    addValue(encodeKey('b', blob.content().id().digest().toBytes()), blob.id()::writeTo);
  }

  @Nullable GitId findTreeId(TreeId tree) {
    return findValue(encodeKey('t', tree.digest().toBytes()), GitId::readFrom);
  }

  void addDirectory(GitObject.Directory directory) {
    addObject(directory);
    addValue(encodeKey('t', directory.tree().digest().toBytes()), directory.id()::writeTo);
  }

  /** Returns the key of an id list, which may be deleted: it is rebuilt on demand. */
  public static byte[] encodeListKey(TreeId tree) {
    return encodeKey('l', tree.digest().toBytes());
  }

  @Nullable GitIdList findIdList(TreeId tree) {
    return findValue(encodeListKey(tree), GitIdList::readFrom);
  }

  void addIdList(TreeId tree, GitIdList list) {
    addValue(encodeListKey(tree), list::writeTo);
  }

  @Nullable Commit findCommit(ChangesetId changeset) {
    return findValue(
        encodeKey('c', generation, changeset.digest().toBytes()),
        decoder ->
            new Commit(
                GitId.readFrom(decoder),
                GitId.readFrom(decoder),
                decoder.readOptional(GitId::readFrom),
                decoder.readBoolean(),
                decoder.readVarint()));
  }

  @Nullable ChangesetId findChangeset(GitId commit) {
    ChangesetId changeset =
        findValue(encodeKey('r', generation, commit.toBytes()), Decoder::readChangesetId);
    return changeset != null
        ? changeset
        : findValue(encodeKey('q', generation, commit.toBytes()), Decoder::readChangesetId);
  }

  /** Only {@link #findCommit} states that the commit is complete, so its record is the last. */
  void addCommit(ChangesetId changeset, Commit commit) {
    // Main may import a commit that a branch or a tag has imported too, and takes precedence.
    boolean isSecondary = commit.isOriginal() && commit.mainSequence() == GitObject.Commit.OFF_MAIN;
    addValue(
        encodeKey(isSecondary ? 'q' : 'r', generation, commit.id().toBytes()),
        encoder -> encoder.writeDigest(changeset.digest()));
    addValue(
        encodeKey('c', generation, changeset.digest().toBytes()),
        encoder -> {
          commit.id().writeTo(encoder);
          commit.tree().writeTo(encoder);
          encoder
              .writeOptional(commit.parent(), (id, output) -> id.writeTo(output))
              .writeBoolean(commit.isOriginal())
              .writeVarint(commit.mainSequence());
        });
  }

  /** Returns the sequence through which main's trees are recorded too. */
  public long readTreeWatermark() {
    return readNumber('v');
  }

  void setTreeWatermark(long sequence) {
    setWatermark('v', sequence);
  }

  /** Returns text that is equal on all replicas with the same anchor, or null if not derived. */
  public @Nullable String findFingerprint(ChangesetId changeset) {
    Commit commit = findCommit(changeset);
    return commit == null ? null : "commit=" + commit.id() + " tree=" + commit.tree();
  }

  public boolean hasAnchor() {
    return findAnchor() != null;
  }

  /** Returns the sequence through which main's commits and blobs are derived. */
  public long readMainWatermark() {
    return readNumber('w');
  }

  void setMainWatermark(long sequence) {
    setWatermark('w', sequence);
  }

  /** Returns the log index through which the drafts are derived. */
  public long readDraftWatermark() {
    return readNumber('x');
  }

  public void setDraftWatermark(long index) {
    setWatermark('x', index);
  }

  /**
   * A reader may see a prefix of a write, so a watermark moves behind the records that it covers.
   */
  private void setWatermark(char prefix, long value) {
    byte[] key = encodeKey(prefix, generation);
    buffer.remove(ByteBuffer.wrap(key));
    addValue(key, encoder -> encoder.writeVarint(value));
  }

  /** Returns an empty buffer over the same state, for another thread. */
  GitRecords createBuffer() {
    return new GitRecords(table);
  }

  public void flush() {
    if (!buffer.isEmpty()) {
      table.writeValues(buffer);
      buffer.clear();
    }
  }

  private long readNumber(char prefix) {
    Long value = findValue(encodeKey(prefix, generation), Decoder::readVarint);
    return value == null ? 0 : value;
  }

  private <T> @Nullable T findValue(byte[] key, Function<Decoder, T> reader) {
    byte[] value = buffer.get(ByteBuffer.wrap(key));
    value = value != null ? value : table.readValue(key);
    return value == null ? null : Decoder.decodeAll(value, reader);
  }

  private void addValue(byte[] key, Consumer<Encoder> writer) {
    buffer.put(ByteBuffer.wrap(key), Encoder.encodeAll(writer));
    if (buffer.size() >= MAX_BUFFERED_COUNT) {
      flush();
    }
  }

  private static byte[] encodeKey(char prefix, byte[]... parts) {
    Encoder encoder = new Encoder(40).writeByte(prefix);
    for (byte[] part : parts) {
      encoder.writeRaw(part);
    }
    return encoder.toByteArray();
  }
}
