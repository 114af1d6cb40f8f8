package dev.piton.cli.framework;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Standard output or standard error of an invocation. Text is UTF-8. Unlike with a {@code
 * PrintStream}, a failed write throws, so a full disk or a closed pipe stops the command. Standard
 * output is buffered until {@link #flush} or the end of the command. Thread-safe.
 */
public final class Output {
  private final OutputStream stream;
  private final boolean isTerminal;
  private final Runnable heartbeat;
  private volatile boolean isReaderGone;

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

  public void print(String text) {
    printBytes(text.getBytes(UTF_8));
  }

  public synchronized void printBytes(byte[] bytes) {
    try {
      stream.write(bytes);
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
