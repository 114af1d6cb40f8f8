package dev.piton.cli.read;

import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.RepositoryPath;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text forms of a changeset. */
public final class ChangesetText {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss xx", Locale.ROOT);

  private ChangesetText() {}

  static String formatSequence(@Nullable Long sequence) {
    return sequence == null ? "draft" : sequence.toString();
  }

  /** Returns the id, the sequence number and the message's first line. */
  static String formatSummary(LogEntry entry) {
    return entry.changeset()
        + " "
        + formatSequence(entry.sequence())
        + " "
        + TerminalText.escapeLine(entry.message().lines().findFirst().orElse(""));
  }

  /** Returns the header lines and the message, which is indented so that it cannot forge one. */
  static String formatDetails(LogEntry entry, String extraFields) {
    return formatField("changeset", entry.changeset())
        + formatField("sequence", formatSequence(entry.sequence()))
        + extraFields
        + formatField("author", entry.author())
        + formatField("time", TIME_FORMAT.format(entry.time()))
        + "\n"
        + TerminalText.escapeText(entry.message()).indent(4);
  }

  /** Returns the line of {@code --name-status}. */
  public static String formatFile(DiffPage.File file) {
    return formatStatus(file.status(), file.path(), file.from());
  }

  /** {@code from} is the old path of a renamed file. */
  public static String formatStatus(String status, Object path, @Nullable RepositoryPath from) {
    return "%-11s %s".formatted(status, TerminalText.quotePath(path))
        + (from == null ? "" : " (from " + TerminalText.quotePath(from) + ")");
  }

  /** Returns one header line, or nothing for an absent value. */
  static String formatField(String name, @Nullable Object value) {
    return value == null
        ? ""
        : "%-9s %s\n".formatted(name, TerminalText.escapeLine(value.toString()));
  }
}
