package dev.piton.server.backup;

import dev.piton.api.Tip;
import dev.piton.client.PitonClient;
import dev.piton.io.BlockingCalls;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The response of {@code POST /v1/backup}: a whole checkpoint in one stream, so that a failover
 * cannot mix the files of two stores.
 */
final class BackupProtocol {
  static final String PATH = "/v1/backup";
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  /**
   * @param knownFiles the SHA-256 values of the files whose content is to be omitted
   */
  record Request(List<String> knownFiles) {
    Request {
      knownFiles = List.copyOf(knownFiles);
    }
  }

  /** Consumes exactly the file's size from {@code content}. */
  @FunctionalInterface
  interface FileSink {
    void acceptFile(BackupFile file, InputStream content) throws IOException;
  }

  private BackupProtocol() {}

  /** A failed read of the result is UNAVAILABLE, unlike a failure of the backup's own disk. */
  static InputStream openResponse(PitonClient client, Request request) throws IOException {
    return classifyFailures(client.openStream(client.getCaller(), PATH, request));
  }

  static InputStream classifyFailures(InputStream response) {
    return new FilterInputStream(response) {
      @Override
      public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) {
        try {
          return in.read(bytes, offset, length);
        } catch (IOException e) {
          throw PitonException.unavailable(
              "the backup stream failed; repeat the command to resume: " + e, e);
        }
      }
    };
  }

  /** Sent before the checkpoint is saved, which may take longer than a cache waits for headers. */
  static void writeHeader(DataOutputStream output, String epoch) throws IOException {
    output.writeInt(BackupManifest.FORMAT_VERSION);
    output.writeUTF(epoch);
    output.flush();
  }

  /** Returns the epoch. */
  static String readHeader(DataInputStream input) throws IOException {
    BackupManifest.checkVersion(input.readInt());
    return input.readUTF();
  }

  static void writeCheckpoint(
      DataOutputStream output, Tip tip, Path directory, Request request, FileHashes hashes)
      throws IOException {
    Set<String> knownFiles = new HashSet<>(request.knownFiles());
    List<Path> paths = FileOperations.listDirectory(directory);
    output.writeUTF(tip.changeset().toString());
    output.writeLong(tip.sequence());
    output.writeInt(paths.size());
    hashes.visitFiles(
        paths,
        knownFiles::contains,
        (path, file) -> {
          boolean hasContent = knownFiles.add(file.sha256());
          output.writeUTF(file.name());
          output.writeLong(file.sizeBytes());
          output.writeUTF(file.sha256());
          output.writeBoolean(hasContent);
          if (hasContent) {
            copyFile(path, output);
          }
          output.flush();
        });
  }

  /** Reads on a platform thread, so that a slow disk does not pin the request's carrier. */
  private static void copyFile(Path path, DataOutputStream output) throws IOException {
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    try (InputStream input = Files.newInputStream(path)) {
      int byteCount;
      while ((byteCount = BlockingCalls.runCall(() -> input.read(buffer))) >= 0) {
        output.write(buffer, 0, byteCount);
      }
    }
  }

  static BackupManifest readCheckpoint(DataInputStream input, String epoch, FileSink sink)
      throws IOException {
    String time = Instant.now().toString();
    ChangesetId changeset = ChangesetId.parse(input.readUTF());
    long sequence = input.readLong();
    List<BackupFile> files = new ArrayList<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      BackupFile file = new BackupFile(input.readUTF(), input.readLong(), input.readUTF());
      files.add(file);
      if (input.readBoolean()) {
        sink.acceptFile(file, input);
      }
    }
    if (input.read() >= 0) {
      throw new IOException("the backup stream continues after file_count=" + files.size());
    }
    return new BackupManifest(
        BackupManifest.FORMAT_VERSION, epoch, time, changeset, sequence, files, null);
  }
}
