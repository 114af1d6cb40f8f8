package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import java.util.Optional;

/**
 * Finds the effect of a subject's idempotency key without repeating its request, whose content a
 * rerun may no longer have. An absence is linearizable.
 */
public final class KeyLookups {

  /** Takes a {@link LandRequest#idempotencyKey}, and returns its land as a replay. */
  public static final ServiceMethod<String, Optional<LandResult.Landed>> FIND_LAND =
      new ServiceMethod<>(
          "keys.find-land",
          ServiceCall.Kind.WRITE,
          Codec.STRING,
          new Codec<LandResult.Landed>(
                  (landed, encoder) ->
                      encoder
                          .writeDigest(landed.changeset().digest())
                          .writeVarint(landed.sequence()),
                  decoder ->
                      new LandResult.Landed(decoder.readChangesetId(), decoder.readVarint(), true))
              .toOptionalCodec());

  /** Takes a key with {@link StoredDraftKeys#EXACT_PREFIX}, and returns its listed draft. */
  public static final ServiceMethod<String, Optional<ChangesetId>> FIND_DRAFT =
      new ServiceMethod<>(
          "keys.find-draft",
          ServiceCall.Kind.WRITE,
          Codec.STRING,
          Codec.CHANGESET_ID.toOptionalCodec());

  private KeyLookups() {}
}
