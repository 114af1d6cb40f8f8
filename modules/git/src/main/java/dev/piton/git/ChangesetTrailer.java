package dev.piton.git;

import dev.piton.model.ChangesetId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The last line of a mirror commit's message, which names the changeset that it came from. */
final class ChangesetTrailer {
  private static final String KEY = "Piton-Changeset";
  private static final Pattern LAST_LINE = Pattern.compile("\n" + KEY + ": ([0-9a-f]{64})\n\\z");
  private static final Pattern OTHER_TRAILER =
      Pattern.compile("(?!" + KEY + ":)[A-Za-z0-9-]+: .*", Pattern.CASE_INSENSITIVE);

  private ChangesetTrailer() {}

  /**
   * Git reads trailers from the last paragraph only, and never from the first. So this one joins a
   * paragraph of other trailers, which stay trailers, and is the only one there with its key.
   */
  static String appendTrailer(String message, ChangesetId changeset) {
    String body = message.isBlank() ? "(no message)" : message.stripTrailing();
    int paragraphStart = body.lastIndexOf("\n\n");
    boolean endsWithTrailers =
        paragraphStart > 0
            && !body.substring(0, paragraphStart).isBlank()
            && body.substring(paragraphStart + 2)
                .lines()
                .allMatch(OTHER_TRAILER.asMatchPredicate());
    return body + (endsWithTrailers ? "\n" : "\n\n") + KEY + ": " + changeset + "\n";
  }

  /** Returns the message that {@link #appendTrailer} extended, without its trailing white space. */
  static String removeTrailer(String message) {
    Matcher trailer = LAST_LINE.matcher(message);
    return trailer.find() ? message.substring(0, trailer.start()).stripTrailing() : message;
  }

  static @Nullable ChangesetId findChangeset(String message) {
    Matcher trailer = LAST_LINE.matcher(message);
    return trailer.find() ? ChangesetId.parse(trailer.group(1)) : null;
  }
}
