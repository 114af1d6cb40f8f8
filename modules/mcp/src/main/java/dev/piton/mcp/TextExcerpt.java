package dev.piton.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.PitonException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a bounded range of the lines that are written to it. Not thread-safe. */
final class TextExcerpt extends OutputStream {
  static final int MAX_BYTES = 48 << 10;

  /** Ends the writer's work, since the excerpt is complete. */
  private static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FullException() {
      super(null, null, false, false);
    }
  }

  interface Source {
    void copyTo(OutputStream output) throws IOException;
  }

  /**
   * @param truncated whether {@code text} is only the beginning of one very long line
   * @param lossy whether {@code text} has U+FFFD in place of bytes that are not UTF-8
   * @param nextLine null at the end of the text
   */
  record Result(
      int startLine, String text, boolean truncated, boolean lossy, @Nullable Integer nextLine) {}

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final int startLine;
  private final long endLine;
  private int line = 1;
  private int wholeLineBytes;

  private TextExcerpt(int startLine, int lineCount) {
    this.startLine = startLine;
    endLine = (long) startLine + lineCount;
  }

  static Result readLines(int startLine, int lineCount, Source source) {
    TextExcerpt excerpt = new TextExcerpt(startLine, lineCount);
    try {
      source.copyTo(excerpt);
      return excerpt.createResult(excerpt.bytes.size(), false, null);
    } catch (FullException _) {
      return excerpt.line == startLine
          ? excerpt.createResult(excerpt.bytes.size(), true, startLine + 1)
          : excerpt.createResult(excerpt.wholeLineBytes, false, excerpt.line);
    } catch (IOException e) {
      throw PitonException.unavailable("the response ended early: " + e.getMessage(), e);
    }
  }

  /** A character that the truncation has split is left out. */
  private Result createResult(int sizeBytes, boolean isTruncated, @Nullable Integer nextLine) {
    ByteBuffer input = ByteBuffer.wrap(bytes.toByteArray(), 0, sizeBytes);
    boolean isLossy =
        UTF_8.newDecoder().decode(input, CharBuffer.allocate(sizeBytes), !isTruncated).isError();
    String text = new String(input.array(), 0, isLossy ? sizeBytes : input.position(), UTF_8);
    return new Result(startLine, text, isTruncated, isLossy, nextLine);
  }

  static String truncateText(String text, int maxLength) {
    return text.codePointCount(0, text.length()) <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(0, maxLength));
  }

  @Override
  public void write(int value) {
    if (line == endLine || bytes.size() == MAX_BYTES) {
      throw new FullException();
    }
    if (line >= startLine) {
      bytes.write(value);
    }
    if (value == '\n') {
      line++;
      wholeLineBytes = bytes.size();
    }
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      write(source[index]);
    }
  }
}
