package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a changeset that does not depend on its position in history.
 *
 * @param author free text, by convention "Name &lt;address&gt;"
 * @param subject the authenticated subject of the token that created the changeset
 * @param time kept to the millisecond, with an offset of whole minutes
 * @param gitCommit the commit from which the changeset was imported
 * @param draft the draft from which the changeset was landed
 * @param requireUnchanged of a draft: paths, as {@link Text#fromPaths} encodes them
 * @param extensions fields that later releases may add without a new format version
 */
public record Description(
    String author,
    String subject,
    OffsetDateTime time,
    Text message,
    @Nullable GitCommitId gitCommit,
    @Nullable ChangesetId draft,
    Text requireUnchanged,
    Map<String, String> extensions) {
  public Description {
    Limits.checkLimit(
        "author length_bytes", Utf8.countBytes("author", author), Limits.MAX_AUTHOR_BYTES);
    time =
        time.withOffsetSameInstant(
                ZoneOffset.ofTotalSeconds(time.getOffset().getTotalSeconds() / 60 * 60))
            .truncatedTo(ChronoUnit.MILLIS);
    extensions = Map.copyOf(extensions);
  }

  /** Returns the description of a change that comes from neither Git nor a draft. */
  public static Description of(String author, String subject, OffsetDateTime time, Text message) {
    return new Description(author, subject, time, message, null, null, Text.empty(), Map.of());
  }

  public Description withExtensions(Map<String, String> newExtensions) {
    return new Description(
        author, subject, time, message, gitCommit, draft, requireUnchanged, newExtensions);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeString(author).writeString(subject).writeTime(time);
    message.writeTo(encoder);
    encoder
        .writeOptional(gitCommit, GitCommitId::writeTo)
        .writeOptional(draft, (id, output) -> output.writeDigest(id.digest()));
    requireUnchanged.writeTo(encoder);
    List<String> keys = new ArrayList<>(extensions.keySet());
    keys.sort(Description::compareKeys);
    encoder.writeList(
        keys,
        (key, output) -> output.writeString(key).writeString(requireNonNull(extensions.get(key))));
  }

  public static Description readFrom(Decoder decoder) {
    return new Description(
        decoder.readString(),
        decoder.readString(),
        decoder.readTime(),
        Text.readFrom(decoder),
        decoder.readOptional(GitCommitId::readFrom),
        decoder.readOptional(Decoder::readChangesetId),
        Text.readFrom(decoder),
        readExtensions(decoder));
  }

  private static Map<String, String> readExtensions(Decoder decoder) {
    Map<String, String> extensions = new HashMap<>();
    String previousKey = null;
    for (int remaining = decoder.readInt(); remaining > 0; remaining--) {
      String key = decoder.readString();
      Decoder.check(
          previousKey == null || compareKeys(previousKey, key) < 0,
          "extension keys are not strictly ascending");
      extensions.put(key, decoder.readString());
      previousKey = key;
    }
    return extensions;
  }

  private static int compareKeys(String left, String right) {
    return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }
}
