package dev.piton.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.client.protocol.Json;
import dev.piton.io.AtomicFiles;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The checkpoint that a backup holds. Stored as a line of JSON and a line with that line's SHA-256.
 *
 * @param fullCheckTime when this backup or a predecessor last passed a check of every record; null
 *     if it is damaged, or from release 0.6.0
 */
public record BackupManifest(
    int formatVersion,
    String epoch,
    String time,
    ChangesetId changeset,
    long sequence,
    List<BackupFile> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fullCheckTime) {
  static final int FORMAT_VERSION = 1;

  public BackupManifest {
    files = List.copyOf(files);
  }

  BackupManifest withFullCheckTime(@Nullable String newTime) {
    return new BackupManifest(formatVersion, epoch, time, changeset, sequence, files, newTime);
  }

  /** Returns what a user must know if an index has no pack here, which only an eviction causes. */
  public Optional<String> findEvictionNotice() {
    Set<String> names = files.stream().map(BackupFile::name).collect(Collectors.toSet());
    return names.stream()
            .anyMatch(name ->
                name.endsWith(".index") && !names.contains(name.replace(".index", "-0.pack")))
        ? Optional.of(
            "Evicted history is not in this backup. A cluster that is restored from it needs the same bucket.")
        : Optional.empty();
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
