package dev.piton.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.model.Limits;
import dev.piton.query.text.TextMerge;
import org.jspecify.annotations.Nullable;

/** The markers around a conflict in text. "local" is the draft or the workspace. */
public final class ConflictMarkers {
  private static final String LOCAL_LABEL = "local";
  private static final String INCOMING_LABEL = "incoming";

  /** A file with markers holds up to two sides and the lines around them. */
  public static final long MAX_FILE_BYTES = 3L * Limits.MAX_BLAME_BYTES;

  private ConflictMarkers() {}

  static byte @Nullable [] mergeWithMarkers(byte[] base, byte[] local, byte[] incoming) {
    return TextMerge.mergeWithMarkers(base, local, incoming, LOCAL_LABEL, INCOMING_LABEL);
  }

  /** Counts the lines that open or close a conflict. */
  public static long countMarkers(byte[] content) {
    return new String(content, ISO_8859_1)
        .lines()
        .map(String::strip)
        .filter(line ->
            line.equals("<<<<<<< " + LOCAL_LABEL) || line.equals(">>>>>>> " + INCOMING_LABEL))
        .count();
  }
}
