package dev.piton.sim.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piton.sim.trace.ReadPlan;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;

/**
 * A digest of a set of files: the sum of a 64-bit hash of each file's path, mode and content. A sum
 * does not depend on order, so the model updates it per changeset rather than per checkout.
 *
 * <p>The content hash is the first 8 bytes of the Git blob id. It shares nothing with the server's
 * SHA-256 ids, and the model reads it from Git trees without reading any content. It detects
 * faults; it does not resist a forger.
 */
public final class ContentDigest {
  /** The modes of files. A submodule is an empty directory, and adds nothing to a digest. */
  public enum Mode {
    FILE,
    EXECUTABLE,
    SYMLINK
  }

  static final int SHORT_DIGEST_BYTES = Integer.BYTES;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private long sum;
  private long fileCount;
  private long sizeBytes;

  /** Not thread-safe. */
  public void addFile(String path, Mode mode, long contentHash, long fileSizeBytes) {
    sum += hashFile(path, mode, contentHash);
    fileCount++;
    sizeBytes += fileSizeBytes;
  }

  /** Adds a file that a large job listed and did not read. */
  public void addName(String path) {
    sum += hashName(path);
    fileCount++;
  }

  public long getSum() {
    return sum;
  }

  public long getFileCount() {
    return fileCount;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public static long hashFile(String path, Mode mode, long contentHash) {
    long modeCode =
        switch (mode) {
          case FILE -> 1;
          case EXECUTABLE -> 2;
          case SYMLINK -> 3;
        };
    return mixBits(mixBits(hashText(path) + modeCode) ^ contentHash);
  }

  /** A history records a whole digest, or only its low 32 bits if it was packed. */
  public static boolean matchesDigest(long recorded, long expected) {
    return recorded == expected || recorded == Integer.toUnsignedLong((int) expected);
  }

  public static long hashName(String path) {
    return mixBits(hashText(path));
  }

  /** Whether a large job with {@link ReadPlan#sample} reads the file at {@code path}. */
  public static boolean isInSample(String path, int sample) {
    return Long.remainderUnsigned(hashName(path), ReadPlan.SAMPLE_COUNT) == sample;
  }

  /** Returns the 64-bit FNV-1a hash of the characters. */
  public static long hashText(String text) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return hash;
  }

  public static long hashContent(byte[] content) {
    return truncateId(startBlobDigest(content.length).digest(content));
  }

  /** Hashes the stream to its end. A wrong {@code sizeBytes} gives a wrong hash. */
  public static long hashContent(InputStream content, long sizeBytes) throws IOException {
    MessageDigest digest = startBlobDigest(sizeBytes);
    content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return truncateId(digest.digest());
  }

  /** Returns the content hash for the 20 bytes of a Git blob id. */
  public static long truncateId(byte[] gitBlobId) {
    return ByteBuffer.wrap(gitBlobId).getLong();
  }

  /** Returns a digest that yields the Git blob id once it is given the content. */
  public static MessageDigest startBlobDigest(long sizeBytes) {
    MessageDigest digest = Constants.newMessageDigest();
    digest.update(("blob " + sizeBytes + "\0").getBytes(US_ASCII));
    return digest;
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
