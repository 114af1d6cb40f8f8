package dev.piton.cli.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.query.GrepPage;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Prints matches in path order as {@code git grep -n} does, one file at a time. Not thread-safe.
 */
final class MatchPrinter {
  /** Streams the searched content of a file. */
  interface ContentSource {
    void copyFile(RepositoryPath path, OutputStream output) throws IOException;
  }

  private static final int MAX_CONTEXT_LINE_BYTES = 4096;

  private final Output output;
  private final GrepOptions options;
  private final ContentSource content;

  /** The matches that await their context. */
  private final BitSet matchingLines = new BitSet();

  private @Nullable RepositoryPath path;
  private long matchCount;
  private boolean hasPrintedHunk;

  MatchPrinter(Output output, GrepOptions options, ContentSource content) {
    this.output = output;
    this.options = options;
    this.content = content;
  }

  void printMatch(GrepPage.Match match) {
    if (!match.path().equals(path)) {
      finishFile();
      path = match.path();
    }
    matchCount++;
    if (options.printsPaths || options.printsCounts) {
      return;
    }
    if (options.hasContext()) {
      matchingLines.set(Math.toIntExact(match.line()));
    } else {
      printLine(match.path(), ':', match.line(), match.text(), match.truncated());
    }
  }

  private void printLine(
      RepositoryPath file, char separator, long number, String text, boolean isTruncated) {
    output.printLine(
        TerminalText.quotePath(file)
            + separator
            + number
            + separator
            + output.escapeFileLine(text)
            + (isTruncated ? " [truncated]" : ""));
  }

  /** Also follows the last match. */
  void finishFile() {
    if (path != null && options.printsPaths) {
      output.printLine(TerminalText.quotePath(path));
    } else if (path != null && options.printsCounts) {
      output.printLine(TerminalText.quotePath(path) + ":" + matchCount);
    } else if (path != null && options.hasContext()) {
      try (ContextLines lines = new ContextLines(path)) {
        content.copyFile(path, lines);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    matchCount = 0;
    matchingLines.clear();
  }

  /** Receives a file, and prints the lines at and around its matches. */
  private final class ContextLines extends OutputStream {
    private final RepositoryPath file;
    private final ByteBuffer line = ByteBuffer.allocate(MAX_CONTEXT_LINE_BYTES);
    private boolean isTruncated;
    private int number = 1;
    private int lastPrintedNumber = -1;

    /** The first match whose context has not ended, or -1. A search for each line is quadratic. */
    private int nearest = matchingLines.nextSetBit(0);

    ContextLines(RepositoryPath file) {
      this.file = file;
    }

    @Override
    public void write(int value) {
      if (value == '\n') {
        endLine();
      } else if (line.hasRemaining()) {
        line.put((byte) value);
      } else {
        isTruncated = true;
      }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int index = offset; index < offset + length && isBeforeEnd(); index++) {
        write(bytes[index]);
      }
      output.reportProgressIfDue();
    }

    private boolean isBeforeEnd() {
      return number - options.getAfterCount() < matchingLines.length();
    }

    private void endLine() {
      if (nearest >= 0 && nearest < number - options.getAfterCount()) {
        nearest = matchingLines.nextSetBit(number - options.getAfterCount());
      }
      if (nearest >= 0 && nearest - number <= options.getBeforeCount()) {
        output.print(hasPrintedHunk && number != lastPrintedNumber + 1 ? "--\n" : "");
        String text = new String(line.array(), 0, line.position(), UTF_8);
        text =
            text.substring(
                number == 1 && text.startsWith("\ufeff") ? 1 : 0,
                text.length() - (text.endsWith("\r") ? 1 : 0));
        printLine(file, matchingLines.get(number) ? ':' : '-', number, text, isTruncated);
        hasPrintedHunk = true;
        lastPrintedNumber = number;
      }
      number++;
      line.clear();
      isTruncated = false;
    }

    @Override
    public void close() {
      if (line.position() > 0) {
        endLine();
      }
    }
  }
}
