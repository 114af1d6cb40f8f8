package dev.piton.cli.read;

import static java.util.Objects.requireNonNullElse;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.model.PitonException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the times of {@code --since} and {@code --until}. One without an offset is in UTC. */
final class TimeArguments {
  private static final Pattern RELATIVE =
      Pattern.compile("([0-9]{1,6})[ ._]*(second|minute|hour|day|week|month|year)s?(?:[ ._]+ago)?");
  private static final Pattern ABSOLUTE =
      Pattern.compile("([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[t ]([0-9:.]+))? ?(z|[+-][0-9:]+)?");

  private TimeArguments() {}

  /** A date alone is its first instant, or with {@code isEnd} its last. */
  static Instant parseTime(String text, boolean isEnd, Instant now) {
    String time =
        text.strip()
            .toLowerCase(Locale.ROOT)
            .replace("yesterday", "1 day")
            .replace("now", "0 days");
    Matcher relative = RELATIVE.matcher(time);
    Matcher absolute = ABSOLUTE.matcher(time);
    try {
      if (relative.matches()) {
        return now.atOffset(ZoneOffset.UTC)
            .minus(
                Long.parseLong(relative.group(1)),
                ChronoUnit.valueOf(relative.group(2).toUpperCase(Locale.ROOT) + "S"))
            .toInstant();
      } else if (absolute.matches()) {
        return LocalDate.parse(absolute.group(1))
            .atTime(
                absolute.group(2) != null
                    ? LocalTime.parse(absolute.group(2))
                    : isEnd ? LocalTime.MAX : LocalTime.MIN)
            .toInstant(
                ZoneOffset.of(requireNonNullElse(absolute.group(3), "Z").toUpperCase(Locale.ROOT)));
      } else if (time.matches("@?[0-9]{9,12}")) {
        return Instant.ofEpochSecond(Long.parseLong(time.replace("@", "")));
      }
    } catch (DateTimeException _) {
      // Reported below.
    }
    throw new CommandException(
        ExitCode.USAGE,
        "time="
            + PitonException.quoteValue(text)
            + " is not of the form 2026-03-01, 2026-03-01T12:00+01:00 or '2 weeks ago'");
  }
}
