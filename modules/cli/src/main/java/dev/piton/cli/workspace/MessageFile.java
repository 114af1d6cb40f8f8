package dev.piton.cli.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Reads the message of {@code -F}. */
final class MessageFile {
  private MessageFile() {}

  /** As Git does, it drops the white space that ends a line, and surplus blank lines. */
  static String readMessage(Invocation invocation, String name) {
    byte[] bytes;
    try (InputStream input =
        name.equals("-")
            ? invocation.getStdin()
            : Files.newInputStream(invocation.getWorkingDirectory().resolve(name))) {
      bytes = input.readNBytes(Limits.MAX_MESSAGE_BYTES + 1);
    } catch (IOException e) {
      throw createError(name, "cannot be read: " + e);
    }
    if (bytes.length > Limits.MAX_MESSAGE_BYTES) {
      throw createError(name, "exceeds size_bytes=" + Limits.MAX_MESSAGE_BYTES);
    }
    String text = new String(bytes, UTF_8);
    if (text.contains("\0") || !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw createError(name, "is not UTF-8 text");
    }
    String message =
        text.replaceFirst("^\ufeff", "")
            .lines()
            .map(String::stripTrailing)
            .dropWhile(String::isEmpty)
            .collect(Collectors.joining("\n"))
            .replaceAll("\n{3,}", "\n\n")
            .stripTrailing();
    if (message.isEmpty()) {
      throw createError(name, "is empty");
    }
    return message;
  }

  private static CommandException createError(String name, String reason) {
    return new CommandException(
        ExitCode.USAGE, "the message's file=" + PitonException.quoteValue(name) + " " + reason);
  }
}
