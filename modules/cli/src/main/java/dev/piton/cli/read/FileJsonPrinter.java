package dev.piton.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.cli.framework.CommandJson;
import dev.piton.cli.framework.Output;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/** Prints a file of any size as one JSON object, a chunk at a time. */
final class FileJsonPrinter {
  private record Header(
      ChangesetId changeset, RepositoryPath path, FileMode mode, BlobId id, long size) {}

  private static final int BASE64_GROUP_BYTES = 3;
  private static final int BASE64_PART_BYTES = 12 << 10;

  private final Output output;
  private final ChangesetId changeset;
  private final RepositoryPath path;
  private long sizeBytes;
  private boolean isBase64;

  /** The end of the last chunk, which does not fill a Base64 group. */
  private byte[] pendingBytes = new byte[0];

  FileJsonPrinter(Output output, ChangesetId changeset, RepositoryPath path) {
    this.output = output;
    this.changeset = changeset;
    this.path = path;
  }

  void printHeader(TreeValue.File file) {
    sizeBytes = file.sizeBytes();
    String object =
        CommandJson.formatValue(
            new Header(changeset, path, file.mode(), file.blob().id(), sizeBytes));
    output.print(object.substring(0, object.length() - 1));
  }

  void printChunk(byte[] chunk) {
    if (chunk.length == sizeBytes && isUtf8(chunk)) {
      output.print(",\"content\":\"");
      output.printUtf8(chunk, 0, chunk.length, FileJsonPrinter::escapeText);
      output.print("\"");
      return;
    }
    if (!isBase64) {
      isBase64 = true;
      output.print(",\"content_base64\":\"");
    }
    for (int offset = 0; offset < chunk.length; offset += BASE64_PART_BYTES) {
      printBase64(chunk, offset, Math.min(BASE64_PART_BYTES, chunk.length - offset));
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    return Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }

  private static String escapeText(String text) {
    String quoted = CommandJson.formatValue(text);
    return quoted.substring(1, quoted.length() - 1);
  }

  private void printBase64(byte[] chunk, int offset, int length) {
    byte[] bytes =
        ByteBuffer.allocate(pendingBytes.length + length)
            .put(pendingBytes)
            .put(chunk, offset, length)
            .array();
    int groupedLength = bytes.length - bytes.length % BASE64_GROUP_BYTES;
    output.printBytes(Base64.getEncoder().encode(Arrays.copyOf(bytes, groupedLength)));
    pendingBytes = Arrays.copyOfRange(bytes, groupedLength, bytes.length);
  }

  void printEnd() {
    output.printLine(isBase64 ? Base64.getEncoder().encodeToString(pendingBytes) + "\"}" : "}");
  }
}
