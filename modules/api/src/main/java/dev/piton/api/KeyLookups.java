package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import java.util.Optional;

/**
 * Finds the effect of a subject's idempotency key without repeating its request, whose content a
 * rerun may no longer have. An absence is linearizable.
 */
public final class KeyLookups {
  private static final Codec<String> KEY =
      new Codec<>((key, encoder) -> encoder.writeString(key), Decoder::readString);

  /** Takes a {@link LandRequest#idempotencyKey}, and returns its land as a replay. */
  public static final ServiceMethod<String, Optional<LandResult.Landed>> FIND_LAND =
      new ServiceMethod<>(
          "keys.find-land",
          ServiceCall.Kind.WRITE,
          KEY,
          toOptionalCodec(
              new Codec<>(
                  (landed, encoder) ->
                      encoder
                          .writeDigest(landed.changeset().digest())
                          .writeVarint(landed.sequence()),
                  decoder ->
                      new LandResult.Landed(
                          decoder.readChangesetId(), decoder.readVarint(), true))));

  /** Takes a key with {@link StoredDraftKeys#EXACT_PREFIX}, and returns its listed draft. */
  public static final ServiceMethod<String, Optional<ChangesetId>> FIND_DRAFT =
      new ServiceMethod<>(
          "keys.find-draft",
          ServiceCall.Kind.WRITE,
          KEY,
          toOptionalCodec(
              new Codec<>(
                  (id, encoder) -> encoder.writeDigest(id.digest()), Decoder::readChangesetId)));

  private KeyLookups() {}

  private static <T> Codec<Optional<T>> toOptionalCodec(Codec<T> codec) {
    return new Codec<>(
        (value, encoder) -> encoder.writeOptional(value.orElse(null), codec.writer()),
        decoder -> Optional.ofNullable(decoder.readOptional(codec.reader())));
  }
}
