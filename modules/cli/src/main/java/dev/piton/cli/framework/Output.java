package dev.piton.cli.framework;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  public Output(OutputStream stream, boolean isTerminal) {
    this.stream = stream;
    this.isTerminal = isTerminal;
  }

  public boolean isTerminal() {
    return isTerminal;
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
    Json.MAPPER.writeValue(stream, value);
    print("\n");
  }

  public synchronized void flush() {
    try {
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
