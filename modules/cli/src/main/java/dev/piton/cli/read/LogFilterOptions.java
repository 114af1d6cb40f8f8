package dev.piton.cli.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code git log} that select changesets. */
final class LogFilterOptions {
  @Option(
      names = "--author",
      paramLabel = "PATTERN",
      description = "Only those whose author matches. Repeatable.")
  List<String> authors = new ArrayList<>();

  @Option(
      names = "--grep",
      paramLabel = "PATTERN",
      description = "Only those whose message matches. Repeatable.")
  List<String> messages = new ArrayList<>();

  @Option(
      names = {"--since", "--after"},
      paramLabel = "TIME",
      description = "Stop at this time, such as 2026-03-01 (UTC) or '2 weeks ago'.")
  @Nullable String since;

  @Option(
      names = {"--until", "--before"},
      paramLabel = "TIME",
      description = "Start at this time.")
  @Nullable String until;

  @Option(
      names = "-S",
      paramLabel = "TEXT",
      description = "Only those that change how often a text file has this text.")
  @Nullable String countedText;

  @Option(
      names = "-G",
      paramLabel = "PATTERN",
      description = "Only those that add or delete a matching line.")
  @Nullable String linePattern;

  @Option(
      names = {"-i", "--regexp-ignore-case"},
      description = "Match either letter case.")
  boolean ignoresCase;

  @Option(
      names = {"-F", "--fixed-strings"},
      description = "--author and --grep are literals.")
  boolean isLiteral;

  @Option(
      names = {"-E", "--extended-regexp"},
      hidden = true)
  boolean isExtended;

  boolean searchesContent() {
    return countedText != null || linePattern != null;
  }

  boolean isActive() {
    return searchesContent()
        || !authors.isEmpty()
        || !messages.isEmpty()
        || since != null
        || until != null;
  }
}
