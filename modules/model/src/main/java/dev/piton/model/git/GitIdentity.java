package dev.piton.model.git;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of a commit's author or committer header.
 *
 * @param person by convention "Name &lt;address&gt;"
 */
public record GitIdentity(String person, OffsetDateTime time) {
  /** Holds the committer header, if it differs from the author header. */
  public static final String COMMITTER_EXTENSION = "git.committer";

  /** Holds the author header, if {@link #formatHeader} does not reproduce it. */
  public static final String AUTHOR_EXTENSION = "git.author";

  /** What {@code git fast-import} keeps unchanged, and {@code git fsck} accepts. */
  private static final Pattern VALID_HEADER =
      Pattern.compile(
          "[^<>\\n\\x00]* <[^<>\\n\\x00]*> (?:0|[1-9][0-9]{0,13}) [+-](?:(?:0[0-9]|1[0-3])[0-9]{2}|1400)");

  private static final Pattern TIME =
      Pattern.compile(" *(-?[0-9]{1,14})(?: +([+-][0-9]{4}))?\\b.*");
  private static final int MAX_OFFSET_SECONDS = 14 * 3600;

  /** Accepts the malformed headers of old tools: a bad time is 1970, and a bad zone is UTC. */
  public static GitIdentity parse(String header) {
    int personEnd = header.lastIndexOf('>') + 1;
    Matcher time = TIME.matcher(header.substring(personEnd));
    String person = personEnd == 0 ? header : header.substring(0, personEnd);
    if (personEnd == 0 || !time.matches()) {
      return new GitIdentity(person.strip(), Instant.EPOCH.atOffset(ZoneOffset.UTC));
    }
    Instant instant = Instant.ofEpochSecond(Long.parseLong(time.group(1)));
    return new GitIdentity(person.strip(), instant.atOffset(parseOffset(time.group(2))));
  }

  /** Returns {@code header} if it is valid, and otherwise the nearest valid one. */
  public static String repairHeader(String header) {
    return VALID_HEADER.matcher(header).matches() ? header : parse(header.strip()).formatHeader();
  }

  /** Returns a header that {@code git fast-import} accepts, whatever text {@code person} holds. */
  public String formatHeader() {
    int addressStart = person.lastIndexOf('<');
    boolean hasAddress = addressStart >= 0 && person.endsWith(">");
    String name = hasAddress ? person.substring(0, addressStart) : person;
    String address = hasAddress ? person.substring(addressStart) : "";
    int offsetSeconds = time.getOffset().getTotalSeconds();
    int offsetMinutes = Math.abs(offsetSeconds) > MAX_OFFSET_SECONDS ? 0 : offsetSeconds / 60;
    return String.format(
        Locale.ROOT,
        "%s <%s> %d %s%02d%02d",
        removeDelimiters(name),
        removeDelimiters(address),
        Math.max(0, time.toEpochSecond()),
        offsetMinutes < 0 ? "-" : "+",
        Math.abs(offsetMinutes) / 60,
        Math.abs(offsetMinutes) % 60);
  }

  private static ZoneOffset parseOffset(@Nullable String text) {
    try {
      return text == null ? ZoneOffset.UTC : ZoneOffset.of(text);
    } catch (DateTimeException e) {
      return ZoneOffset.UTC;
    }
  }

  private static String removeDelimiters(String text) {
    return text.replaceAll("[<>\\n\\x00]", " ").strip();
  }
}
