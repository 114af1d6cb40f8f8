package dev.piton.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.piton.api.GitCommitter;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogPage;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.patch.PatchParser;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.query.grep.LinePattern;
import dev.piton.query.read.DraftStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link LogFilterOptions}, and the lower end of a range, to the pages of one log. Not
 * thread-safe.
 */
final class LogFilter {
  private final Invocation invocation;
  private final LogFilterOptions options;
  private final List<PacedPattern> authors;
  private final List<PacedPattern> messages;
  private final @Nullable PacedPattern changedText;
  private final Instant since;
  private final Instant until;
  private final long excludedPosition;

  /**
   * The log ends before the changesets at or below {@code excludedPosition}, which counts from the
   * first.
   */
  LogFilter(Invocation invocation, LogFilterOptions options, long excludedPosition) {
    this.invocation = invocation;
    this.options = options;
    this.excludedPosition = excludedPosition;
    authors =
        options.authors.stream().map(text -> compilePattern(text, options.isLiteral)).toList();
    messages =
        options.messages.stream().map(text -> compilePattern(text, options.isLiteral)).toList();
    String counted = options.countedText;
    if (counted != null
        && (options.linePattern != null || counted.isEmpty() || counted.contains("\n"))) {
      throw new CommandException(ExitCode.USAGE, "-S takes text within one line, and excludes -G");
    }
    changedText =
        counted != null
            ? compilePattern(counted, true)
            : options.linePattern == null ? null : compilePattern(options.linePattern, false);
    since =
        options.since == null
            ? Instant.MIN
            : TimeArguments.parseTime(options.since, false, Instant.now());
    until =
        options.until == null
            ? Instant.MAX
            : TimeArguments.parseTime(options.until, true, Instant.now());
  }

  private PacedPattern compilePattern(String text, boolean isLiteral) {
    String pattern = isLiteral ? LinePattern.quoteLiteral(text) : text;
    var _ = new LinePattern(pattern); // Bounds its size, and names what is invalid.
    if (!isLiteral && !options.isExtended) {
      BasicSyntax.rejectOperators(text);
      BasicSyntax.warnOfOperators(invocation, text);
    } else if (!isLiteral) {
      BasicSyntax.rejectExtendedOperators(text);
    }
    try {
      return new PacedPattern(
          Pattern.compile(
              pattern, Pattern.MULTILINE | (options.ignoresCase ? Pattern.CASE_INSENSITIVE : 0)),
          invocation.getStdout()::reportProgressIfDue);
    } catch (PatternSyntaxException e) {
      throw PitonException.invalidRequest(
          "pattern=" + PitonException.quoteValue(text) + " is invalid: " + e.getDescription());
    }
  }

  /**
   * Keeps at most {@code maxCount}. {@code pathsOf} returns the selected paths in an entry's
   * changeset.
   */
  LogPage filterPage(LogPage page, int maxCount, Function<LogEntry, List<RepositoryPath>> pathsOf) {
    boolean needsTimes = options.since != null || options.until != null;
    Iterator<StoredObject> headers =
        invocation
            .getRepository()
            .readObjects(
                needsTimes
                    ? page.changesets().stream().map(LogEntry::changeset).toList()
                    : List.of())
            .iterator();
    List<LogEntry> kept = new ArrayList<>();
    for (LogEntry entry : page.changesets()) {
      // As in Git, this is the committer's time, and the first earlier one ends the log.
      Instant time =
          needsTimes
              ? GitCommitter.getCommitTime(Changeset.decode(headers.next()).description())
              : since;
      if (kept.size() == maxCount
          || time.isBefore(since)
          || (excludedPosition >= 0 && findPosition(entry) <= excludedPosition)) {
        return new LogPage(page.changeset(), page.sequence(), kept, null);
      }
      if (!time.isAfter(until)
          && matchesAny(authors, entry.author())
          && matchesAny(messages, entry.message())) {
        LogEntry narrowed =
            changedText == null
                ? entry
                : keepMatchingFiles(entry, pathsOf.apply(entry), changedText);
        if (narrowed != null) {
          kept.add(narrowed);
        }
      }
      invocation.getStdout().reportProgressIfDue();
    }
    return new LogPage(page.changeset(), page.sequence(), kept, page.next());
  }

  private long findPosition(LogEntry entry) {
    return entry.sequence() != null
        ? entry.sequence()
        : countAncestors(invocation.getRepository(), entry.changeset());
  }

  static long countAncestors(Repository repository, ChangesetId changeset) {
    DraftStack stack = DraftStack.readStack(repository, changeset);
    return stack.getBasePosition() + stack.drafts().size();
  }

  /** As in Git, a pattern matches within one line. */
  private static boolean matchesAny(List<PacedPattern> patterns, String text) {
    return patterns.isEmpty()
        || Arrays.stream(text.split("\n"))
            .anyMatch(line -> patterns.stream().anyMatch(pattern -> pattern.hasMatch(line)));
  }

  /** Returns {@code entry} with only the files that -S or -G select, or null if there is none. */
  private @Nullable LogEntry keepMatchingFiles(
      LogEntry entry, List<RepositoryPath> paths, PacedPattern pattern) {
    List<DiffPage.File> files = new ArrayList<>();
    PatchParser parser =
        new PatchParser(
            new PatchParser.Listener() {
              // Unchanged lines count on both sides, so the changed ones give the difference.
              private long difference;

              @Override
              public void visitLine(boolean isAdded, byte[] text) {
                if (options.countedText != null) {
                  difference += (isAdded ? 1 : -1) * pattern.countMatches(new String(text, UTF_8));
                } else if (difference == 0 && pattern.hasMatch(new String(text, UTF_8))) {
                  difference = 1;
                }
              }

              @Override
              public void visitFile(PatchParser.File file) {
                if (difference != 0) {
                  RequestContext.getCurrent().addParsedPath(file.path());
                  files.add(
                      new DiffPage.File(
                          file.path(),
                          file.status(),
                          file.oldPath().equals(file.path()) ? null : file.oldPath()));
                }
                difference = 0;
              }
            },
            invocation.getStdout()::reportProgressIfDue);
    try {
      new ChangesetPatch(invocation, entry.changeset(), paths).writePatch(0, parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    parser.finishFile();
    return files.isEmpty() ? null : entry.withFiles(files, null);
  }
}
