package dev.piton.model.git;

import dev.piton.model.ChangesetId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The last line of a mirror commit's message, which names the changeset that it came from. */
public final class ChangesetTrailer {
  private static final String KEY = "Piton-Changeset";
  private static final Pattern LAST_LINE = Pattern.compile("\n" + KEY + ": ([0-9a-f]{64})\n\\z");
  private static final Pattern OWN_KEY = Pattern.compile(KEY + "[ \t]*:", Pattern.CASE_INSENSITIVE);
  private static final Pattern SCISSORS_LINE =
      Pattern.compile("^" + TrailerBlock.SCISSORS + "$", Pattern.MULTILINE | Pattern.UNIX_LINES);
  private static final Pattern OTHER_TRAILER =
      Pattern.compile("(?!" + KEY + ":)[A-Za-z0-9-]+: .*", Pattern.CASE_INSENSITIVE);

  private ChangesetTrailer() {}

  /**
   * Git then finds the trailers of {@code message}, and exactly one with this key. The line joins a
   * trailer block that ends the message and lacks the key. Otherwise a new paragraph repeats the
   * other trailers. A scissors line, which would hide it, is indented.
   */
  public static String appendTrailer(String message, ChangesetId changeset) {
    String body = message.isBlank() ? "(no message)" : message.stripTrailing();
    List<String> trailers = TrailerBlock.find(message).trailers();
    List<String> otherTrailers =
        trailers.stream().filter(trailer -> !OWN_KEY.matcher(trailer).lookingAt()).toList();
    StringBuilder text = new StringBuilder(SCISSORS_LINE.matcher(body).replaceAll(" $0") + "\n");
    if (!TrailerBlock.find(body).endsMessage() || otherTrailers.size() < trailers.size()) {
      text.append('\n');
      otherTrailers.forEach(trailer -> text.append(trailer).append('\n'));
    }
    return text + KEY + ": " + changeset + "\n";
  }

  /** The message in a mirror that a release up to 0.6.0 wrote. */
  public static String appendLegacyTrailer(String message, ChangesetId changeset) {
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

  /** Returns the message of the commit that adds what landed before {@code imported}. */
  public static String describeCarriedLands(ChangesetId imported) {
    return appendTrailer("Add the changes that landed in Piton during the import", imported);
  }

  /** Returns {@code message} without this trailer and the white space before it. */
  public static String removeTrailer(String message) {
    Matcher trailer = LAST_LINE.matcher(message);
    return trailer.find() ? message.substring(0, trailer.start()).stripTrailing() : message;
  }

  public static @Nullable ChangesetId findChangeset(String message) {
    Matcher trailer = LAST_LINE.matcher(message);
    return trailer.find() ? ChangesetId.parse(trailer.group(1)) : null;
  }
}
