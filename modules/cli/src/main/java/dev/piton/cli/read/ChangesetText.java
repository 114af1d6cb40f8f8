package dev.piton.cli.read;

import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.cli.framework.Output;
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

  static String formatSequence(@Nullable Long sequence, boolean isOnBranch) {
    return sequence != null ? sequence.toString() : isOnBranch ? "branch" : "draft";
  }

  /** Prints the id, the sequence number and the message's first line. */
  static void printSummary(Output output, LogEntry entry) {
    output.print(
        entry.changeset() + " " + formatSequence(entry.sequence(), entry.onBranch()) + " ");
    output.printEscaped(entry.message().lines().findFirst().orElse(""), TerminalText::escapeLine);
    output.print("\n");
  }

  /** Prints the header lines and the message, which is indented so that it cannot forge one. */
  static void printDetails(Output output, LogEntry entry, String extraFields) {
    output.print(
        formatField("changeset", entry.changeset())
            + formatField("sequence", formatSequence(entry.sequence(), entry.onBranch()))
            + extraFields
            + formatField("author", entry.author())
            + formatField("proposer", "".equals(entry.proposer()) ? null : entry.proposer())
            + formatField("time", TIME_FORMAT.format(entry.time()))
            + "\n");
    String message = entry.message().replace("\r\n", "\n");
    for (int start = 0; start < message.length(); ) {
      int lineFeed = message.indexOf('\n', start);
      int end = lineFeed < 0 ? message.length() : lineFeed;
      output.print("    ");
      output.printEscaped(message.substring(start, end), TerminalText::escapeLine);
      output.print("\n");
      start = end + 1;
    }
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
