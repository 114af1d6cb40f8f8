package dev.piton.s3;

import dev.piton.bucket.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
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
    // The timeout interrupts the writer, which ends a blocked write only on a virtual thread. Its
    // close of a TLS socket waits for that write.
    FutureTask<?> upload =
        new FutureTask<>(() ->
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
                        body)));
    Thread.ofVirtual().name("piton-upload").start(upload);
    try {
      upload.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException _) {
      upload.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the upload of key=" + key + " was interrupted");
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    runCall(key, () -> client.deleteObject(request -> request.bucket(name).key(prefix + key)));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return openDownload(key, null);
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    try (InputStream input = openDownload(key, "bytes=" + offset + "-" + (offset + length - 1))) {
      return input.readNBytes(length);
    }
  }

  /** The JDK takes a connection that closes inside the headers for a response without a body. */
  private InputStream openDownload(String key, @Nullable String range) throws IOException {
    ResponseInputStream<GetObjectResponse> input =
        runCall(
            key,
            () -> client.getObject(request -> request.bucket(name).key(prefix + key).range(range)));
    GetObjectResponse response = input.response();
    if (response.contentLength() == null
        && response.sdkHttpResponse().firstMatchingHeader("Transfer-Encoding").isEmpty()) {
      input.abort();
      throw createIncompleteError("key=" + key);
    }
    return input;
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    Long sizeBytes;
    try {
      sizeBytes =
          runCall(key, () -> client.headObject(request -> request.bucket(name).key(prefix + key)))
              .contentLength();
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
    if (sizeBytes == null) {
      throw createIncompleteError("key=" + key);
    }
    return OptionalLong.of(sizeBytes);
  }

  /** Some servers, such as S3's directory buckets, list in another order. */
  @Override
  public void visitKeys(String directory, Predicate<String> visitor) throws IOException {
    String keyPrefix = prefix + directory + "/";
    String lastKey = "";
    String token = null;
    do {
      Page page = readPage(keyPrefix, token);
      List<String> keys = new ArrayList<>(page.keys());
      token = page.nextToken();
      if (!keys.equals(keys.stream().sorted().toList())) {
        while (token != null) {
          page = readPage(keyPrefix, token);
          keys.addAll(page.keys());
          token = page.nextToken();
        }
        Collections.sort(keys);
      }
      for (String key : keys) {
        if (key.compareTo(lastKey) < 0) {
          throw new IOException(description + " lists key=" + key + " after key=" + lastKey);
        }
        lastKey = key;
        if (!visitor.test(key.substring(prefix.length()))) {
          return;
        }
      }
    } while (token != null);
  }

  private record Page(List<String> keys, @Nullable String nextToken) {}

  /** The SDK takes an empty body, or any other XML document, for a last page without keys. */
  private Page readPage(String keyPrefix, @Nullable String token) throws IOException {
    ListObjectsV2Response page =
        runCall(
            keyPrefix,
            () ->
                client.listObjectsV2(
                    request -> request.bucket(name).prefix(keyPrefix).continuationToken(token)));
    List<String> keys = page.contents().stream().map(S3Object::key).toList();
    String nextToken = Objects.requireNonNullElse(page.nextContinuationToken(), "");
    if (page.isTruncated() == null
        || (page.isTruncated() && (nextToken.isEmpty() || nextToken.equals(token)))
        || (page.prefix() != null && !page.prefix().equals(keyPrefix))
        || keys.stream().anyMatch(key -> key == null || !key.startsWith(keyPrefix))) {
      throw createIncompleteError("the listing of prefix=" + keyPrefix);
    }
    return new Page(keys, page.isTruncated() ? nextToken : null);
  }

  private IOException createIncompleteError(String subject) {
    return new IOException(description + " sent an incomplete response for " + subject);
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
