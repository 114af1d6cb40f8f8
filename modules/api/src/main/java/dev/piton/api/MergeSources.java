package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.List;

/**
 * The blobs whose content a merged blob holds that a conflict may name, so that their redaction
 * covers it.
 *
 * @param sources the base, ours and theirs, as far as they are files
 */
public record MergeSources(BlobId merged, List<BlobId> sources) {
  public static final int MAX_BATCH_COUNT = 4096;
  private static final int MAX_SOURCE_COUNT = 3;

  /**
   * Precedes the upload of each merged blob. The leader ignores one that exists, so that no sender
   * can tie another's content to a secret.
   */
  public static final ServiceMethod<List<MergeSources>, Boolean> RECORD =
      new ServiceMethod<>(
          "merges.record",
          ServiceCall.Kind.WRITE,
          new Codec<>(
              (merges, encoder) -> encoder.writeList(merges, MergeSources::writeTo),
              decoder -> decoder.readList("merge count", MAX_BATCH_COUNT, MergeSources::readFrom)),
          Codec.NONE);

  /** Stores of release 0.7.0 answer with UNAVAILABLE, which a client repeats until its deadline. */
  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(1500);

  /** Returns false, and has no effect, while the stores lack {@link #RECORD}. */
  public static boolean recordMerges(
      Repository repository, Caller caller, List<MergeSources> merges) {
    Deadline deadline = Deadline.after(FIRST_TIMEOUT);
    try {
      var _ =
          ScopedValue.where(RequestContext.CURRENT, () -> deadline)
              .call(() -> RECORD.call(repository, caller, merges));
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
      // Those stores state no reason but this message.
      if (String.valueOf(e.getMessage()).contains(ServiceRegistry.UNKNOWN_METHOD_MESSAGE)) {
        return false;
      }
      var _ = RECORD.call(repository, caller, merges);
    }
    return true;
  }

  /**
   * Returns the record that a conflict has named {@code merged}, which only then is covered. It is
   * a link to itself, and may follow the upload.
   */
  public static MergeSources ofDisclosure(BlobId merged) {
    return new MergeSources(merged, List.of(merged));
  }

  public boolean isDisclosure() {
    return sources.equals(List.of(merged));
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writeDigest(merged.digest())
        .writeList(sources, (id, output) -> output.writeDigest(id.digest()));
  }

  public static MergeSources readFrom(Decoder decoder) {
    return new MergeSources(
        new BlobId(decoder.readDigest()),
        decoder.readList(
            "source count", MAX_SOURCE_COUNT, input -> new BlobId(input.readDigest())));
  }
}
