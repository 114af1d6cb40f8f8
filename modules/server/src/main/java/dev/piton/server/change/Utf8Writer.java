package dev.piton.server.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Utf8;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;

/**
 * Encodes a JSON string that arrives in parts. Unlike an {@code OutputStreamWriter} it has no
 * buffer to allocate for each of many small files, and it rejects an unpaired surrogate. Not
 * thread-safe.
 */
final class Utf8Writer extends Writer {
  private final String field;
  private final OutputStream output;
  private String pendingSurrogate = "";

  Utf8Writer(String field, OutputStream output) {
    this.field = field;
    this.output = output;
  }

  @Override
  public void write(char[] characters, int offset, int length) throws IOException {
    if (length > 0) {
      int last = offset + length - 1;
      int pendingLength = Character.isHighSurrogate(characters[last]) ? 1 : 0;
      writeText(pendingSurrogate + new String(characters, offset, length - pendingLength));
      pendingSurrogate = new String(characters, last, pendingLength);
    }
  }

  @Override
  public void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    writeText(pendingSurrogate);
  }

  private void writeText(String text) throws IOException {
    Utf8.countBytes(field, text);
    output.write(text.getBytes(UTF_8));
  }
}
