package dev.piton.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one history of main. The configured epoch cannot, because stores with the same files
 * may be emptied or restored again.
 *
 * @param restoreTimeMillis when a restored cluster began this history, or 0 if no restore did
 */
public record HistoryId(long value, long restoreTimeMillis) {
  /** No entry has been applied since the creation or the restore. */
  public static final HistoryId NONE = new HistoryId(0, 0);

  /** The history began while a store ran a release before 0.4.0. */
  public static final HistoryId LEGACY = new HistoryId(1, 0);

  private static final int FIELD_DIGIT_COUNT = 16;

  public static HistoryId create(long restoreTimeMillis) {
    return new HistoryId(new SecureRandom().nextLong(2, Long.MAX_VALUE), restoreTimeMillis);
  }

  public boolean isNone() {
    return value == 0;
  }

  /** Only a later restore replaces a history. Empty stores may lack their disks by accident. */
  public boolean replacesHistory(HistoryId other) {
    return restoreTimeMillis > other.restoreTimeMillis;
  }

  /** Returns the epoch that clients see, which differs after every restore. */
  public String deriveEpoch(String configuredEpoch) {
    return restoreTimeMillis == 0
        ? configuredEpoch
        : HexFormat.of()
            .formatHex(Digest.compute((configuredEpoch + this).getBytes(UTF_8)).toBytes(), 0, 16);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeVarint(value).writeVarint(restoreTimeMillis);
  }

  public static HistoryId readFrom(Decoder decoder) {
    return new HistoryId(decoder.readVarint(), decoder.readVarint());
  }

  /** Returns null unless {@code text} is a result of {@link #toString}. */
  public static @Nullable HistoryId tryParse(@Nullable String text) {
    if (text == null || text.length() != 2 * FIELD_DIGIT_COUNT) {
      return null;
    }
    for (int index = 0; index < text.length(); index++) {
      if (!HexFormat.isHexDigit(text.charAt(index))) {
        return null;
      }
    }
    return new HistoryId(
        HexFormat.fromHexDigitsToLong(text, 0, FIELD_DIGIT_COUNT),
        HexFormat.fromHexDigitsToLong(text, FIELD_DIGIT_COUNT, text.length()));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value) + HexFormat.of().toHexDigits(restoreTimeMillis);
  }
}
