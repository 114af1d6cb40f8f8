package dev.piton.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.S3Provider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Sets everything for which the SDK would otherwise consult the environment, the home directory or
 * a metadata service.
 */
public final class S3BucketProvider implements S3Provider {
  private static final int MAX_CREDENTIALS_BYTES = 1 << 20;

  @Override
  public Bucket openBucket(Settings settings) throws IOException {
    URI endpoint =
        settings.endpoint() != null
            ? settings.endpoint()
            : URI.create("https://s3." + settings.region() + ".amazonaws.com");
    FileCredentials credentials = new FileCredentials(settings.credentialsFile());
    String description =
        "bucket.url=%s at bucket.endpoint=%s, with bucket.credentials_file=%s"
            .formatted(settings.url(), endpoint, settings.credentialsFile());
    try {
      S3Client client =
          S3Client.builder()
              .endpointOverride(endpoint)
              .region(Region.of(settings.region()))
              .credentialsProvider(credentials)
              .defaultsMode(DefaultsMode.STANDARD)
              .dualstackEnabled(false)
              .fipsEnabled(false)
              .disableS3ExpressSessionAuth(true)
              .forcePathStyle(settings.endpoint() != null)
              // Some servers reject the default framing of a body, or store it as data.
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .serviceConfiguration(
                  service -> service.chunkedEncodingEnabled(false).profileFile(parseProfiles("")))
              .overrideConfiguration(overrides ->
                  overrides
                      .defaultProfileFile(parseProfiles(""))
                      .retryStrategy(
                          AwsRetryStrategy.standardRetryStrategy().toBuilder()
                              .maxAttempts(2)
                              .build()))
              .httpClientBuilder(
                  UrlConnectionHttpClient.builder()
                      .connectionTimeout(Duration.ofSeconds(2))
                      .socketTimeout(S3Bucket.TIMEOUT)
                      .proxyConfiguration(proxy ->
                          proxy
                              .useSystemPropertyValues(false)
                              .useEnvironmentVariablesValues(false)))
              .build();
      return new S3Bucket(client, settings.url(), description);
    } catch (SdkException e) {
      throw new IOException(description + ": " + e.getMessage(), e);
    }
  }

  /** Follows a replaced file, since keys are rotated and session tokens expire. Thread-safe. */
  private static final class FileCredentials implements AwsCredentialsProvider {
    private static final long READ_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Path file;
    private volatile AwsCredentials current;
    private volatile long readNanos = System.nanoTime();

    FileCredentials(Path file) throws IOException {
      this.file = file;
      current = readCredentials(file);
    }

    @Override
    public AwsCredentials resolveCredentials() {
      if (System.nanoTime() - readNanos >= READ_INTERVAL_NANOS) {
        readNanos = System.nanoTime();
        try {
          current = readCredentials(file);
        } catch (IOException _) {
          // The file may be half written. The bucket refuses the earlier keys once they are
          // invalid.
        }
      }
      return current;
    }
  }

  /** Takes only fixed keys. A profile can also name a program, a role or a metadata service. */
  private static AwsCredentials readCredentials(Path file) throws IOException {
    String subject = "bucket.credentials_file=" + file;
    Map<String, Profile> profiles;
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_CREDENTIALS_BYTES), UTF_8);
      profiles = parseProfiles(text.replaceFirst("^\uFEFF", "")).profiles();
    } catch (IOException e) {
      throw new IOException("cannot read " + subject + ": " + e, e);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException(subject + " is not in AWS's format, in UTF-8: " + e.getMessage(), e);
    }
    Profile profile =
        profiles.size() == 1 ? profiles.values().iterator().next() : profiles.get("default");
    Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    values.putAll(profile == null ? Map.of() : profile.properties());
    String keyId = values.getOrDefault("aws_access_key_id", "");
    String secret = values.getOrDefault("aws_secret_access_key", "");
    String sessionToken = values.getOrDefault("aws_session_token", "");
    if (keyId.isBlank() || secret.isBlank()) {
      throw new IOException(
          subject
              + " needs aws_access_key_id and aws_secret_access_key, under [default] or its only profile");
    }
    return sessionToken.isBlank()
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, sessionToken);
  }

  private static ProfileFile parseProfiles(String text) {
    return ProfileFile.builder()
        .content(new ByteArrayInputStream(text.getBytes(UTF_8)))
        .type(ProfileFile.Type.CREDENTIALS)
        .build();
  }
}
