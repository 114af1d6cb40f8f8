package dev.piton.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code bucket} table of a topology, of a store, or of a file of its own.
 *
 * @param url {@code s3://NAME/PREFIX} or {@code file:///PATH}
 * @param endpoint null for AWS, and for a directory
 * @param region null only for a directory, like {@code credentialsFile}
 * @param evicts whether stores may drop history that the bucket holds
 * @param retentionDays for how long a restore must reach a sequence; null for ever
 */
public record BucketConfig(
    URI url,
    @Nullable URI endpoint,
    @Nullable String region,
    @Nullable Path credentialsFile,
    boolean evicts,
    @Nullable Integer retentionDays) {
  private static final Pattern S3_URL =
      Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,62}(/[\\w=-][\\w.=-]*)*/?");

  /** Reads a file that has only this table. */
  public static BucketConfig readFile(Path file) {
    TomlTable root = TomlTable.read(file).allowKeys("bucket");
    BucketConfig config = readOptionalTable(root);
    if (config == null) {
      throw root.createError("bucket", "expected a [bucket] table");
    }
    return config;
  }

  public static @Nullable BucketConfig readOptionalTable(TomlTable root) {
    if (!root.hasKey("bucket")) {
      return null;
    }
    TomlTable table =
        root.getTable("bucket")
            .allowKeys("url", "endpoint", "region", "credentials_file", "evict", "retention_days");
    URI url = table.getValue("url", BucketConfig::parseUrl);
    boolean evicts = table.isTrue("evict");
    Integer retentionDays =
        table.findValue("retention_days", BucketConfig::parseDayCount).orElse(null);
    if (url.getScheme().equals("s3")) {
      return new BucketConfig(
          url,
          table.findValue("endpoint", BucketConfig::parseEndpoint).orElse(null),
          table.getValue("region", BucketConfig::parseRegion),
          table.getValue("credentials_file", table::resolvePath),
          evicts,
          retentionDays);
    }
    for (String key : List.of("endpoint", "region", "credentials_file")) {
      if (table.hasKey(key)) {
        throw table.createError(key, "only an s3:// url has this key");
      }
    }
    return new BucketConfig(url, null, null, null, evicts, retentionDays);
  }

  private static URI parseUrl(String text) {
    if (S3_URL.matcher(text).matches()) {
      return URI.create(text);
    }
    // The characters that a systemd unit would have to escape are excluded.
    if (text.matches("file:///[^\\p{Cc}\"\\\\%$?#]+")) {
      return URI.create(text.replace(" ", "%20")).normalize();
    }
    throw new IllegalArgumentException(
        "expected s3://NAME/PREFIX, or file:///absolute/path without any of \"\\%$?#");
  }

  private static URI parseEndpoint(String text) {
    if (!text.matches("https?://[^/@?#\\s]+/?") || URI.create(text).getHost() == null) {
      throw new IllegalArgumentException("expected http://HOST[:PORT] or https://HOST[:PORT]");
    }
    return URI.create(text);
  }

  private static Integer parseDayCount(String text) {
    if (!text.matches("[1-9][0-9]{0,4}")) {
      throw new IllegalArgumentException("expected a number of days from 1 to 99999");
    }
    return Integer.valueOf(text);
  }

  private static String parseRegion(String text) {
    if (!text.matches("[A-Za-z0-9][A-Za-z0-9-]{0,62}")) {
      throw new IllegalArgumentException("expected a region such as us-east-1");
    }
    return text;
  }

  /** Returns the directory of a {@code file} URL. */
  public Optional<Path> findDirectory() {
    return url.getScheme().equals("file") ? Optional.of(Path.of(url.getPath())) : Optional.empty();
  }

  /** Returns null if nothing is ever deleted. */
  public @Nullable Duration findRetention() {
    return retentionDays == null ? null : Duration.ofDays(retentionDays);
  }

  /** Returns the URL as a file states it. */
  public String formatUrl() {
    return findDirectory().map(directory -> "file://" + directory).orElse(url.toString());
  }

  /** Returns a copy whose credentials, if it has any, are in {@code file}. */
  public BucketConfig withCredentialsFile(Path file) {
    return credentialsFile == null
        ? this
        : new BucketConfig(url, endpoint, region, file, evicts, retentionDays);
  }
}
