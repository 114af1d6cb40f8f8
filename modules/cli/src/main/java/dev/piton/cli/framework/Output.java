package dev.piton.cli.framework;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * Standard output or standard error of an invocation. Text is UTF-8. Unlike with a {@code
 * PrintStream}, a failed write throws, so a full disk or a closed pipe stops the command. Standard
 * output is buffered until {@link #flush} or the end of the command. Thread-safe.
 */
public final class Output {
  private static final int PART_LENGTH = 2048;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private final OutputStream stream;
  private final boolean isTerminal;
  private final Runnable heartbeat;
  private volatile boolean isReaderGone;
  private volatile Deadline nextReport = Deadline.after(REPORT_INTERVAL);

  public Output(OutputStream stream, boolean isTerminal) {
    this(stream, isTerminal, () -> {});
  }

  /** {@code heartbeat} tells a reader that has a timeout that the command still runs. */
  public Output(OutputStream stream, boolean isTerminal, Runnable heartbeat) {
    this.heartbeat = heartbeat;
    this.stream = new ObservedStream(stream);
    this.isTerminal = isTerminal;
  }

  public boolean isTerminal() {
    return isTerminal;
  }

  /** Returns whether a write failed because the other end of a pipe was closed. */
  public boolean isReaderGone() {
    return isReaderGone;
  }

  /** Returns the byte stream, which the command does not close. */
  public OutputStream getStream() {
    return stream;
  }

  /** Returns a line of a file, escaped for a terminal and otherwise exact. */
  public String escapeFileLine(String line) {
    return isTerminal
        ? TerminalText.escapeLine(line.endsWith("\r") ? line.substring(0, line.length() - 1) : line)
        : line;
  }

  /**
   * Prints {@code line} from {@code start} to {@code end}, escaped for a terminal and otherwise
   * exact.
   */
  public void printFileLine(byte[] line, int start, int end) {
    if (isTerminal) {
      printUtf8(
          line,
          start,
          end > start && line[end - 1] == '\r' ? end - 1 : end,
          TerminalText::escapeLine);
    } else {
      printBytes(line, start, end);
    }
  }

  /** As {@link #printEscaped}, for UTF-8 from {@code start} to {@code end}. */
  public void printUtf8(byte[] text, int start, int end, UnaryOperator<String> escaper) {
    for (int offset = start; offset < end; ) {
      int partEnd = Math.min(end, offset + PART_LENGTH);
      for (int count = 0; count < 3 && partEnd < end && (text[partEnd] & 0xc0) == 0x80; count++) {
        partEnd++;
      }
      print(escaper.apply(new String(text, offset, partEnd - offset, UTF_8)));
      offset = partEnd;
    }
  }

  /** Escapes and prints a few whole characters at a time, since escapes multiply the size. */
  public void printEscaped(String text, UnaryOperator<String> escaper) {
    for (int index = 0; index < text.length(); ) {
      int partEnd =
          text.length() - index > PART_LENGTH
              ? text.offsetByCodePoints(index + PART_LENGTH, -1)
              : text.length();
      print(escaper.apply(text.substring(index, partEnd)));
      index = partEnd;
    }
  }

  public void print(String text) {
    printBytes(text.getBytes(UTF_8));
  }

  public void printBytes(byte[] bytes) {
    printBytes(bytes, 0, bytes.length);
  }

  private synchronized void printBytes(byte[] bytes, int start, int end) {
    try {
      stream.write(bytes, start, end - start);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void printLine(String line) {
    print(line + "\n");
  }

  /** Prints {@code value} as one line of JSON. Record components get snake_case names. */
  public synchronized void printJson(Object value) {
    CommandJson.MAPPER.writeValue(stream, value);
    print("\n");
  }

  public synchronized void flush() {
    try {
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flushes between the steps of a long command, even if they print nothing. */
  public void reportProgress() {
    flush();
    heartbeat.run();
  }

  /** Calls {@link #reportProgress} at most once a second. */
  public void reportProgressIfDue() {
    if (nextReport.isExpired()) {
      nextReport = Deadline.after(REPORT_INTERVAL);
      reportProgress();
    }
  }

  /** Sees failures before a library wraps them in exceptions of its own. */
  private final class ObservedStream extends FilterOutputStream {
    ObservedStream(OutputStream target) {
      super(target);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        out.write(bytes, offset, length);
      } catch (IOException e) {
        throw recordFailure(e);
      }
    }

    @Override
    public void flush() throws IOException {
      try {
        out.flush();
      } catch (IOException e) {
        throw recordFailure(e);
      }
    }

    private IOException recordFailure(IOException failure) {
      // piton-java fixes the locale, and so this message.
      isReaderGone = "Broken pipe".equals(failure.getMessage());
      return failure;
    }
  }
}
