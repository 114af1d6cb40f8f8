package dev.piton.store;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.DirectoryBucket;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A directory that is down on demand, and whose writes fail at random, before or after their
 * effect.
 */
final class FaultyBucket implements Bucket {
  /** What happens to one request. */
  enum Fault {
    FAIL,
    /** A download or a listing fails after its first half. */
    CUT,
    /** A download has no bytes, a listing no keys, and a lookup no result. */
    EMPTY
  }

  final DirectoryBucket directory;

  /** Reads of these keys fail until they are written again. */
  final Set<String> unreadableKeys = ConcurrentHashMap.newKeySet();

  /** Writes fail for the keys that contain it. */
  volatile @Nullable String refusedKeyPart;

  final AtomicInteger refusalCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile Fault fault = Fault.FAIL;
  private volatile int faultyRequestIndex = -1;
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

  /** Applies {@code newFault} to the request at {@code requestIndex}, counted from now. */
  void injectFault(Fault newFault, int requestIndex) {
    fault = newFault;
    requestCount.set(0);
    faultyRequestIndex = requestIndex;
  }

  int getRequestCount() {
    return requestCount.get();
  }

  /** Returns the request's fault, unless that is FAIL. */
  private @Nullable Fault startRequest(String key) throws IOException {
    boolean isFaulty = requestCount.getAndIncrement() == faultyRequestIndex;
    if ((isFaulty && fault == Fault.FAIL) || unreadableKeys.contains(key)) {
      throw new IOException("an injected failure");
    }
    return isFaulty ? fault : null;
  }

  private void startWrite(String key) throws IOException {
    String part = refusedKeyPart;
    if (part != null && key.contains(part)) {
      refusalCount.incrementAndGet();
      throw new IOException("the bucket is full");
    }
    startRequest("");
  }

  @Override
  public void writeBytes(String key, byte[] content) throws IOException {
    startWrite(key);
    failAtRandom();
    getTarget().writeBytes(key, content);
    unreadableKeys.remove(key);
    failAtRandom();
  }

  @Override
  public void writeFile(String key, Path file) throws IOException {
    startWrite(key);
    getTarget().writeFile(key, file);
    unreadableKeys.remove(key);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    failAtRandom();
    getTarget().deleteObject(key);
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    Fault current = startRequest(key);
    if (current == null) {
      return getTarget().openObject(key);
    } else if (current == Fault.EMPTY) {
      return InputStream.nullInputStream();
    }
    byte[] content = getTarget().readBytes(key);
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    return new SequenceInputStream(
        new ByteArrayInputStream(content, 0, content.length / 2), closed);
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    rangeReadListener.run();
    startRequest(key);
    return getTarget().readRange(key, offset, length);
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    return startRequest(key) == Fault.EMPTY ? OptionalLong.empty() : getTarget().findSize(key);
  }

  @Override
  public void visitKeys(String prefix, Predicate<String> visitor) throws IOException {
    Fault current = startRequest("");
    if (current == null) {
      getTarget().visitKeys(prefix, visitor);
    } else if (current == Fault.CUT) {
      List<String> keys = getTarget().listKeys(prefix);
      if (keys.subList(0, keys.size() / 2).stream().allMatch(visitor)) {
        throw new IOException("an injected failure");
      }
    }
  }
}
