package dev.piton.store;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.DirectoryBucket;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Predicate;

/**
 * A directory that is down on demand, and whose writes fail at random, before or after their
 * effect.
 */
final class FaultyBucket implements Bucket {
  private final DirectoryBucket directory;
  private final Random random = new Random(1);
  volatile boolean isDown;
  volatile int failurePercent;
  volatile Runnable rangeReadListener = () -> {};

  FaultyBucket(Path root) throws IOException {
    directory = new DirectoryBucket(Files.createDirectories(root));
  }

  private Bucket getTarget() throws IOException {
    if (isDown) {
      throw new IOException("the bucket is down");
    }
    return directory;
  }

  private void failAtRandom() throws IOException {
    if (random.nextInt(100) < failurePercent) {
      throw new IOException("an injected failure");
    }
  }

  @Override
  public void writeBytes(String key, byte[] content) throws IOException {
    failAtRandom();
    getTarget().writeBytes(key, content);
    failAtRandom();
  }

  @Override
  public void writeFile(String key, Path file) throws IOException {
    getTarget().writeFile(key, file);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    failAtRandom();
    getTarget().deleteObject(key);
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return getTarget().openObject(key);
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    rangeReadListener.run();
    return getTarget().readRange(key, offset, length);
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    return getTarget().findSize(key);
  }

  @Override
  public void visitKeys(String prefix, Predicate<String> visitor) throws IOException {
    getTarget().visitKeys(prefix, visitor);
  }
}
