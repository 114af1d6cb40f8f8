package dev.piton.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Repeats failed requests with backoff, and resumes downloads and listings where they failed. It
 * tells the damage of one object from an outage by a read of another.
 *
 * @param objectTimeout for how long reads of a key may fail while another key is readable, before
 *     they throw {@link UnreadableObjectException}
 * @param outageTimeout for how long any other failure is repeated
 */
public record RetryingBucket(Bucket target, Duration objectTimeout, Duration outageTimeout)
    implements Bucket {
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long MAX_PAUSE_MILLIS = 2000;

  /** Every bucket that a store has used has small objects in these directories. */
  private static final List<String> CONTROL_DIRECTORIES = List.of("probes", "histories");

  @FunctionalInterface
  private interface Request<T> {
    T sendRequest() throws IOException;
  }

  /** For background work, whose own loop outlasts an outage. */
  public static Bucket createForBackground(Bucket target) {
    return new RetryingBucket(target, Duration.ofSeconds(5), Duration.ZERO);
  }

  @Override
  public void writeBytes(String key, byte[] content) throws IOException {
    repeatRequest(
        null,
        () -> {
          target.writeBytes(key, content);
          return key;
        });
  }

  @Override
  public void writeFile(String key, Path file) throws IOException {
    repeatRequest(
        null,
        () -> {
          target.writeFile(key, file);
          return key;
        });
  }

  @Override
  public void deleteObject(String key) throws IOException {
    repeatRequest(
        null,
        () -> {
          target.deleteObject(key);
          return key;
        });
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    Download download = new Download(key);
    repeatRequest(key, download::openStream);
    return download;
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    return repeatRequest(key, () -> target.readRange(key, offset, length));
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    return repeatRequest(key, () -> target.findSize(key));
  }

  @Override
  public void visitKeys(String directory, Predicate<String> visitor) throws IOException {
    AtomicReference<String> lastKey = new AtomicReference<>("");
    repeatRequest(
        null,
        () -> {
          String resumeKey = lastKey.get();
          target.visitKeys(
              directory,
              key -> {
                if (key.compareTo(resumeKey) <= 0) {
                  return true;
                }
                lastKey.set(key);
                return visitor.test(key);
              });
          return directory;
        });
  }

  /** {@code readKey} is null unless {@code request} reads one object. */
  private <T> T repeatRequest(@Nullable String readKey, Request<T> request) throws IOException {
    long outageStartNanos = 0;
    long objectStartNanos = 0;
    for (long pauseMillis = FIRST_PAUSE_MILLIS; ; pauseMillis *= 2) {
      try {
        return request.sendRequest();
      } catch (IOException e) {
        if (readKey != null && e instanceof NoSuchFileException) {
          throw e;
        }
        long nowNanos = System.nanoTime();
        if (pauseMillis == FIRST_PAUSE_MILLIS) {
          outageStartNanos = nowNanos;
          objectStartNanos = nowNanos;
        }
        if (readKey == null || !canReadOtherKey(readKey)) {
          objectStartNanos = System.nanoTime();
          if (objectStartNanos - outageStartNanos >= outageTimeout.toNanos()) {
            throw e;
          }
        } else if (nowNanos - objectStartNanos >= objectTimeout.toNanos()) {
          throw new UnreadableObjectException(readKey, e);
        }
      }
      pauseMillis = Math.min(pauseMillis, MAX_PAUSE_MILLIS);
      try {
        Thread.sleep(pauseMillis);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("a request to " + target + " was interrupted");
      }
    }
  }

  private boolean canReadOtherKey(String failedKey) {
    for (String directory : CONTROL_DIRECTORIES) {
      try {
        Optional<String> key = target.findFirstKey(directory);
        if (key.isPresent() && !key.get().equals(failedKey)) {
          target.readBytes(key.get());
          return true;
        }
      } catch (IOException _) {
        // This object may be damaged too.
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return target.toString();
  }

  /**
   * The caller verifies the content, so a key that is replaced between two attempts is detected.
   */
  private final class Download extends InputStream {
    private final String key;
    private @Nullable InputStream stream;
    private long position;

    Download(String key) {
      this.key = key;
    }

    private InputStream openStream() throws IOException {
      if (stream == null) {
        stream = target.openObject(key);
        stream.skipNBytes(position);
      }
      return stream;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count =
          repeatRequest(
              key,
              () -> {
                try {
                  return openStream().read(buffer, offset, length);
                } catch (IOException e) {
                  close();
                  throw e;
                }
              });
      position += Math.max(0, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      InputStream open = stream;
      stream = null;
      if (open != null) {
        open.close();
      }
    }
  }
}
