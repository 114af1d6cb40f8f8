package dev.piton.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.io.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** A file of ASCII text whose last line is a checksum, so that damage reads as an absent record. */
final class RecordFile {
  private static final int CHECKSUM_LINE_LENGTH = 10;

  private RecordFile() {}

  /** Returns an empty text if {@code file} is absent or damaged. */
  static String readText(Path file) throws IOException {
    String content = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
    String text = content.substring(0, Math.max(0, content.length() - CHECKSUM_LINE_LENGTH));
    return content.equals(appendChecksum(text)) ? text : "";
  }

  static void writeText(Path file, String text) throws IOException {
    AtomicFiles.writeText(file, appendChecksum(text), AtomicFiles.PRIVATE);
  }

  private static String appendChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return text + "\n" + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n";
  }
}
