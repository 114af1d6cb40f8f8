package dev.piton.s3;

import dev.piton.bucket.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Predicate;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** The keys below one prefix of an S3 bucket. */
final class S3Bucket implements Bucket {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A socket's timeout does not cover its writes, so an upload has one for the whole request. */
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  @FunctionalInterface
  private interface Call<T> {
    T run() throws IOException;
  }

  private final S3Client client;
  private final String name;
  private final String prefix;
  private final String description;

  S3Bucket(S3Client client, URI url, String description) {
    this.client = client;
    this.name = url.getAuthority();
    String path = url.getPath().replaceAll("^/+|/+$", "");
    this.prefix = path.isEmpty() ? "" : path + "/";
    this.description = description;
  }

  @Override
  public void writeBytes(String key, byte[] content) throws IOException {
    writeObject(key, RequestBody.fromBytes(content), content.length, Md5Utils.md5AsBase64(content));
  }

  @Override
  public void writeFile(String key, Path file) throws IOException {
    String md5 = Md5Utils.md5AsBase64(file.toFile());
    writeObject(key, RequestBody.fromFile(file), Files.size(file), md5);
  }

  /** Content-MD5 is the one checksum that every tested server verifies. */
  private void writeObject(String key, RequestBody body, long sizeBytes, String md5)
      throws IOException {
    Duration timeout = TIMEOUT.plusSeconds(sizeBytes / MIN_UPLOAD_BYTES_PER_SECOND);
    runCall(
        key,
        () ->
            client.putObject(
                request ->
                    request
                        .bucket(name)
                        .key(prefix + key)
                        .contentMD5(md5)
                        .overrideConfiguration(
                            overrides -> overrides.apiCallAttemptTimeout(timeout)),
                body));
  }

  @Override
  public void deleteObject(String key) throws IOException {
    runCall(key, () -> client.deleteObject(request -> request.bucket(name).key(prefix + key)));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return runCall(key, () -> client.getObject(request -> request.bucket(name).key(prefix + key)));
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    try (InputStream input =
        runCall(
            key,
            () ->
                client.getObject(request -> request.bucket(name).key(prefix + key).range(range)))) {
      return input.readNBytes(length);
    }
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    try {
      return OptionalLong.of(
          runCall(key, () -> client.headObject(request -> request.bucket(name).key(prefix + key)))
              .contentLength());
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void visitKeys(String directory, Predicate<String> visitor) throws IOException {
    runCall(
        directory,
        () -> {
          for (S3Object object :
              client
                  .listObjectsV2Paginator(
                      request -> request.bucket(name).prefix(prefix + directory + "/"))
                  .contents()) {
            if (!visitor.test(object.key().substring(prefix.length()))) {
              break;
            }
          }
          return directory;
        });
  }

  private <T> T runCall(String key, Call<T> call) throws IOException {
    try {
      return call.run();
    } catch (NoSuchKeyException e) {
      throw (IOException) new NoSuchFileException("key=" + key + " of " + description).initCause(e);
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(description + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return description;
  }
}
