package dev.piton.cli.search;

import static java.util.Objects.requireNonNullElse;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.read.BasicSyntax;
import dev.piton.query.grep.LinePattern;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code git grep} that shape the pattern and the output. */
final class GrepOptions {
  @Option(
      names = "-e",
      paramLabel = "PATTERN",
      description = "A pattern, instead of the first parameter. Repeatable.")
  List<String> patterns = new ArrayList<>();

  @Option(
      names = {"-i", "--ignore-case"},
      description = "Match either letter case.")
  boolean ignoresCase;

  @Option(
      names = {"-F", "--fixed-strings"},
      description = "The pattern is a literal.")
  boolean isLiteral;

  @Option(
      names = {"-w", "--word-regexp"},
      description = "Match only whole words.")
  boolean matchesWords;

  @Option(
      names = {"-l", "--files-with-matches", "--name-only"},
      description = "Print only the paths.")
  boolean printsPaths;

  @Option(
      names = {"-c", "--count"},
      description = "Print PATH:COUNT of matching lines.")
  boolean printsCounts;

  @Option(
      names = {"-q", "--quiet"},
      description = "Print nothing, and exit 1 without a match.")
  boolean isQuiet;

  @Option(
      names = {"-C", "--context"},
      paramLabel = "N",
      description = "Print N lines around each match.")
  int contextCount;

  @Option(
      names = {"-B", "--before-context"},
      paramLabel = "N",
      description = "Print N lines before it.")
  @Nullable Integer beforeCount;

  @Option(
      names = {"-A", "--after-context"},
      paramLabel = "N",
      description = "Print N lines after it.")
  @Nullable Integer afterCount;

  @Option(
      names = {"-E", "--extended-regexp"},
      hidden = true)
  boolean[] extendedFlags = {};

  @Option(
      names = {"-P", "--perl-regexp"},
      hidden = true)
  boolean[] perlFlags = {};

  @Option(
      names = {"-n", "--line-number", "-H", "-I", "-r", "--recursive", "--no-color", "--full-name"},
      hidden = true)
  boolean[] defaultFlags = {};

  int getBeforeCount() {
    return requireNonNullElse(beforeCount, contextCount);
  }

  int getAfterCount() {
    return requireNonNullElse(afterCount, contextCount);
  }

  boolean hasContext() {
    return getBeforeCount() > 0 || getAfterCount() > 0;
  }

  /** Returns the RE2 pattern that matches a line if one of {@code texts} does. */
  String buildPattern(List<String> texts) {
    if (!isLiteral && extendedFlags.length > 0) {
      texts.forEach(BasicSyntax::rejectExtendedOperators);
    }
    // As in Git, each line of a pattern is an alternative.
    List<String> branches =
        texts.stream()
            .flatMap(pattern -> Stream.of(pattern.split("\n", -1)))
            .map(pattern -> isLiteral ? LinePattern.quoteLiteral(pattern) : pattern)
            .toList();
    if (branches.size() > 1 || matchesWords) {
      branches.forEach(LinePattern::new); // An unbalanced one must not close its group.
    }
    String pattern =
        branches.size() == 1 ? branches.getFirst() : "(?:" + String.join(")|(?:", branches) + ")";
    return (ignoresCase ? "(?i)" : "")
        + (matchesWords ? "(?:^|\\W)(?:" + pattern + ")(?:\\W|$)" : pattern);
  }

  /** Follows a search without a match, which a pattern in Git's default syntax would explain. */
  void checkBasicSyntax(Invocation invocation, List<String> texts) {
    if (!isLiteral && extendedFlags.length == 0 && perlFlags.length == 0) {
      texts.forEach(BasicSyntax::rejectOperators);
      texts.forEach(text -> BasicSyntax.warnOfOperators(invocation, text));
    }
  }
}
