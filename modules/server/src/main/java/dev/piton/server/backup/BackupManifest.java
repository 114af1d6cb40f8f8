package dev.piton.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.client.protocol.Json;
import dev.piton.io.AtomicFiles;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The checkpoint that a backup holds. Stored as a line of JSON and a line with that line's SHA-256.
 */
public record BackupManifest(
    int formatVersion,
    String epoch,
    String time,
    ChangesetId changeset,
    long sequence,
    List<BackupFile> files) {
  static final int FORMAT_VERSION = 1;

  public BackupManifest {
    files = List.copyOf(files);
  }

  public long computeSizeBytes() {
    return files.stream().mapToLong(BackupFile::sizeBytes).sum();
  }

  static BackupManifest read(Path file) throws IOException {
    List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
    if (lines.size() != 2 || !lines.getLast().equals(computeChecksum(lines.getFirst()))) {
      throw new IOException("manifest=" + file + " is damaged: its checksum does not match");
    }
    try {
      JsonNode json = Json.MAPPER.readTree(lines.getFirst());
      checkVersion(json.path("format_version").asInt(0));
      return Json.MAPPER.treeToValue(json, BackupManifest.class);
    } catch (JacksonException e) {
      throw new IOException("manifest=" + file + " is invalid: " + e.getOriginalMessage(), e);
    }
  }

  static void checkVersion(int formatVersion) throws IOException {
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "the backup has format_version=%d; this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  void write(Path file) throws IOException {
    String json = Json.MAPPER.writeValueAsString(this);
    AtomicFiles.writeText(file, json + "\n" + computeChecksum(json) + "\n", AtomicFiles.PRIVATE);
  }

  private static String computeChecksum(String json) {
    return Digest.compute(json.getBytes(UTF_8)).toString();
  }
}
