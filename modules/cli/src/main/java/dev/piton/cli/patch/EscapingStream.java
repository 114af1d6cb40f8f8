package dev.piton.cli.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;

/** Prints whole lines of a patch to a terminal with their control characters escaped. */
final class EscapingStream extends OutputStream {
  private final Output output;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  EscapingStream(Output output) {
    this.output = output;
  }

  @Override
  public void write(int value) {
    line.write(value);
    if (value == '\n') {
      output.print(TerminalText.escapeText(line.toString(UTF_8)));
      line.reset();
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      write(bytes[index]);
    }
  }
}
