package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The redacted blobs, and the objects that hold their content. Nodes keep those objects, and check
 * each one that leaves through {@link ObjectSource}. Immutable.
 */
public final class Redactions {
  static final Redactions NONE = new Redactions(Map.of(), 0);

  /** Stands for a changeset's message whose blob is redacted. */
  public static final String MESSAGE_PLACEHOLDER = "(redacted)\n";

  private static final int FILTER_BITS_PER_OBJECT = 64;

  private final Map<BlobId, List<ObjectId>> objectsByBlob;
  private final long cleanSequence;
  private final Map<ObjectId, BlobId> blobsByObject = new HashMap<>();

  /** A Bloom filter of one hash, so that the check of a frame usually allocates nothing. */
  private final BitSet filter = new BitSet();

  private final int filterMask;

  /**
   * @param objectsByBlob has, for a large blob, its manifest and the chunks that no readable blob
   *     shares; and the same for the merged blobs of its conflicts, with their ids
   * @param cleanSequence no changeset of main from this one on has a redacted file
   */
  public Redactions(Map<BlobId, List<ObjectId>> objectsByBlob, long cleanSequence) {
    this.objectsByBlob = Map.copyOf(objectsByBlob);
    this.cleanSequence = cleanSequence;
    objectsByBlob.forEach((blob, objects) -> objects.forEach(id -> blobsByObject.put(id, blob)));
    objectsByBlob.keySet().forEach(blob -> blobsByObject.put(blob, blob));
    filterMask = 2 * FILTER_BITS_PER_OBJECT * Integer.highestOneBit(blobsByObject.size() + 16) - 1;
    blobsByObject.keySet().forEach(id -> filter.set(getFilterIndex(id.toKey(), 0)));
  }

  private int getFilterIndex(byte[] key, int offset) {
    return ((key[offset + 1] & 0xff) << 16
            | (key[offset + 2] & 0xff) << 8
            | (key[offset + 3] & 0xff))
        & filterMask;
  }

  public Set<BlobId> getBlobIds() {
    return objectsByBlob.keySet();
  }

  public long getCleanSequence() {
    return cleanSequence;
  }

  public Redactions withCleanSequence(long sequence) {
    return new Redactions(objectsByBlob, sequence);
  }

  /** The result keeps this {@code cleanSequence}, which the caller must then correct. */
  Redactions addAll(Redactions other) {
    Map<BlobId, List<ObjectId>> merged = new HashMap<>(other.objectsByBlob);
    merged.putAll(objectsByBlob);
    return new Redactions(merged, cleanSequence);
  }

  /** Returns the redactions of the blobs that {@code other} lacks. */
  public Redactions subtract(Redactions other) {
    Map<BlobId, List<ObjectId>> remaining = new HashMap<>(objectsByBlob);
    remaining.keySet().removeAll(other.getBlobIds());
    return new Redactions(remaining, cleanSequence);
  }

  public boolean isEmpty() {
    return objectsByBlob.isEmpty();
  }

  /**
   * Returns false if the changeset at {@code sequence}, which is null off main, has no redacted
   * file.
   */
  public boolean mayAffect(@Nullable Long sequence) {
    return !isEmpty() && (sequence == null || sequence < cleanSequence);
  }

  public boolean isRedacted(ObjectId id) {
    return !isEmpty() && blobsByObject.containsKey(id);
  }

  /** Throws REDACTED. */
  public void checkObject(ObjectId id) {
    if (isRedacted(id)) {
      throw new PitonException(
          ErrorCode.REDACTED, "blob=" + blobsByObject.get(id) + " is redacted");
    }
  }

  /** Throws REDACTED, which names {@code path}, if {@code value} is a redacted file. */
  public void checkFile(RepositoryPath path, @Nullable TreeValue value) {
    if (value instanceof TreeValue.File file && isRedacted(file.blob().id())) {
      throw new PitonException(
          ErrorCode.REDACTED,
          "path=%s has blob=%s, which is redacted"
              .formatted(PitonException.quoteValue(path.toString()), file.blob().id()));
    }
  }

  /**
   * As {@link #checkFile}, and also if a chunk of a large file is redacted, which would make it
   * unreadable. A chunk may be that of a redacted large blob, or a whole small one.
   */
  public void checkChunks(
      RepositoryPath path, @Nullable TreeValue value, Function<ObjectId, StoredObject> reader) {
    checkFile(path, value);
    if (!isEmpty() && value instanceof TreeValue.File file && file.blob().manifest() != null) {
      for (BlobId chunk : Manifest.decode(reader.apply(file.blob().manifest())).chunks()) {
        if (isRedacted(chunk)) {
          throw new PitonException(
              ErrorCode.REDACTED,
              "path=%s shares a chunk with blob=%s, which is redacted"
                  .formatted(PitonException.quoteValue(path.toString()), blobsByObject.get(chunk)));
        }
      }
    }
  }

  /**
   * Returns whether {@code object} is the manifest of a readable blob with a redacted one's chunk.
   */
  public boolean sharesChunk(StoredObject object) {
    if (isEmpty() || !(object.id() instanceof ManifestId) || isRedacted(object.id())) {
      return false;
    }
    return Manifest.decode(object).chunks().stream()
        .anyMatch(chunk -> isRedacted(chunk) && !objectsByBlob.containsKey(chunk));
  }

  /** A long message is a blob, so it may be redacted too. */
  public boolean isRedacted(Text message) {
    return message instanceof Text.Stored(BlobRef blob) && isRedacted(blob.id());
  }

  /** Throws REDACTED. */
  public void checkMessage(Text message) {
    if (message instanceof Text.Stored(BlobRef blob) && isRedacted(blob.id())) {
      throw new PitonException(
          ErrorCode.REDACTED, "a changeset's message is blob=" + blob.id() + ", which is redacted");
    }
  }

  /** Returns a sink that throws REDACTED in place of an object that {@code current} then has. */
  public static Consumer<StoredObject> guardSink(
      Supplier<Redactions> current, Consumer<StoredObject> sink) {
    // A source chooses by the type of its sink whether to build frames.
    return sink instanceof ObjectFrames.Sink
        ? new GuardedSink(current, sink)
        : object -> {
          current.get().checkObject(object.id());
          sink.accept(object);
        };
  }

  /** Returns {@code event} without the redacted objects. A feed may leave out any. */
  public FeedEvent filterEvent(FeedEvent event) {
    return isEmpty()
        ? event
        : new FeedEvent(
            event.changesets(),
            event.objects().stream().filter(object -> !isRedacted(object.id())).toList());
  }

  private void checkFrames(byte[] frames, int length) {
    if (isEmpty()) {
      return;
    }
    for (int offset = 0; offset < length; offset = ObjectFrames.findEnd(frames, offset)) {
      if (filter.get(getFilterIndex(frames, offset))) {
        checkObject(ObjectId.fromKey(frames, offset));
      }
    }
  }

  private record GuardedSink(Supplier<Redactions> current, Consumer<StoredObject> sink)
      implements ObjectFrames.Sink {
    @Override
    public void accept(StoredObject object) {
      current.get().checkObject(object.id());
      sink.accept(object);
    }

    @Override
    public void acceptFrames(byte[] frames, int length) {
      current.get().checkFrames(frames, length);
      ObjectFrames.sendFrames(frames, length, sink);
    }
  }

  void writeTo(Encoder encoder) {
    encoder
        .writeList(
            objectsByBlob.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().toString()))
                .toList(),
            (entry, output) ->
                output
                    .writeDigest(entry.getKey().digest())
                    .writeList(entry.getValue(), (id, ids) -> ids.writeObjectId(id)))
        .writeVarint(cleanSequence);
  }

  static Redactions readFrom(Decoder decoder) {
    Map<BlobId, List<ObjectId>> objectsByBlob = new HashMap<>();
    decoder
        .readList(input ->
            Map.entry(new BlobId(input.readDigest()), input.readList(Decoder::readObjectId)))
        .forEach(entry -> objectsByBlob.put(entry.getKey(), entry.getValue()));
    return new Redactions(objectsByBlob, decoder.readVarint());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Redactions redactions
        && cleanSequence == redactions.cleanSequence
        && objectsByBlob.equals(redactions.objectsByBlob);
  }

  @Override
  public int hashCode() {
    return objectsByBlob.hashCode();
  }
}
