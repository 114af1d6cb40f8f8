package dev.piton.cache.log;

import dev.piton.io.BlockingCalls;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One append-only file of frames, whose end may still be in the heap. Thread-safe. */
@SuppressWarnings("NonAtomicVolatileUpdate") // The table's lock orders the updates.
final class Segment {
  static final String SUFFIX = ".frames";

  private record Handles(NonblockingFile nonblocking, FileChannel blocking) {}

  final int number;
  final Path path;
  final SegmentIndex index;

  /**
   * With the unwritten runs. Changed under the lock of the {@link SegmentTable}, as is {@link
   * #entryCount}.
   */
  volatile int sizeBytes;

  volatile int entryCount;

  private final NavigableMap<Integer, byte[]> unwrittenRuns = new ConcurrentSkipListMap<>();
  private volatile int writtenBytes;

  private volatile boolean hasBeenRead;
  private volatile boolean hasNonblockingReads;

  /** Opened by the first blocking read. */
  private final AtomicReference<@Nullable Handles> handles = new AtomicReference<>();

  /** The reads in progress, and 1 until {@link #close}. The last one closes the handles. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Segment(Path directory, int number, int sizeBytes) {
    this.number = number;
    this.sizeBytes = sizeBytes;
    writtenBytes = sizeBytes;
    path = directory.resolve(number + SUFFIX);
    index = new SegmentIndex(directory.resolve(number + SegmentIndex.SUFFIX), number);
  }

  void addRun(byte[] bytes) {
    unwrittenRuns.put(sizeBytes, bytes);
    sizeBytes += bytes.length;
  }

  /** Frees the runs that end at or before {@code offset}, which the file now holds. */
  void markWritten(int offset) {
    writtenBytes = offset;
    unwrittenRuns.headMap(offset).clear();
  }

  boolean isWritten(int endOffset) {
    return endOffset <= writtenBytes;
  }

  /** Returns false if the file has the range. */
  private boolean tryReadUnwritten(int offset, int length, byte[] output, int outputOffset) {
    Map.Entry<Integer, byte[]> run =
        offset < writtenBytes ? null : unwrittenRuns.floorEntry(offset);
    if (run == null || offset + length > run.getKey() + run.getValue().length) {
      return false;
    }
    System.arraycopy(run.getValue(), offset - run.getKey(), output, outputOffset, length);
    return true;
  }

  /** Copies the range to {@code output} if the heap or the page cache has all of it. */
  boolean tryRead(int offset, int length, byte[] output, int outputOffset) {
    if (tryReadUnwritten(offset, length, output, outputOffset)) {
      return true;
    }
    Handles current = handles.get();
    if (current == null || !tryAcquire()) {
      return false;
    }
    try {
      return current.nonblocking().tryRead(offset, length, output, outputOffset);
    } finally {
      release();
    }
  }

  /**
   * Reads a range that is written or within one run, and waits for the disk. An interrupt would
   * close the file for all.
   *
   * @return false if the segment is closed, or its file exists and does not open
   */
  boolean readBlocking(int offset, int length, byte[] output, int outputOffset) throws IOException {
    if (tryReadUnwritten(offset, length, output, outputOffset)) {
      return true;
    }
    if (!tryAcquire()) {
      return false;
    }
    try {
      Handles opened;
      try {
        opened = openHandles();
      } catch (IOException e) {
        if (Files.isRegularFile(path)) {
          return false; // The process may lack a free descriptor.
        }
        throw e;
      }
      ByteBuffer bytes = ByteBuffer.wrap(output, outputOffset, length);
      while (bytes.hasRemaining()) {
        if (opened.blocking().read(bytes, (long) offset + length - bytes.remaining()) < 0) {
          throw new EOFException("file=" + path + " ends before offset=" + (offset + length));
        }
      }
      if (!hasNonblockingReads) {
        hasNonblockingReads = opened.nonblocking().tryRead(offset, 1, new byte[1], 0);
      }
      hasBeenRead = true;
      return true;
    } finally {
      release();
    }
  }

  /** False until the first blocking read has opened the file. */
  boolean hasDirectReads() {
    Handles current = handles.get();
    return hasNonblockingReads && current != null && current.nonblocking().directDescriptor >= 0;
  }

  /**
   * Returns whether the range is in the file, outside the page cache, and fit for a direct read.
   */
  boolean isOnlyOnDevice(int offset, int length) {
    Handles current = handles.get();
    if (current == null || !hasDirectReads() || !isWritten(offset + length) || !tryAcquire()) {
      return false;
    }
    try {
      // A neighbor's read may have loaded either end.
      return current.nonblocking().isUncached(offset + length / 2);
    } finally {
      release();
    }
  }

  /**
   * Returns -1 if the segment is closed, or else a descriptor that is valid until {@link #release}.
   */
  long acquireDirectDescriptor() {
    Handles current = handles.get();
    return current != null && hasDirectReads() && tryAcquire()
        ? current.nonblocking().directDescriptor
        : -1;
  }

  /** False on a file system without nonblocking reads, where each read needs a hand-off anyway. */
  boolean gainsFromReadAhead() {
    return hasNonblockingReads || !hasBeenRead;
  }

  /** Starts to load a range into the page cache. May wait for the disk. */
  void startLoad(int offset, int length) throws IOException {
    if (offset < writtenBytes && tryAcquire()) {
      try {
        openHandles().nonblocking().startLoad(offset, length);
      } finally {
        release();
      }
    }
  }

  /** Waits until the page cache has the byte at {@code offset}, if the file does. */
  void awaitLoad(int offset) throws IOException {
    if (offset < writtenBytes) {
      readBlocking(offset, 1, new byte[1], 0);
    }
  }

  private Handles openHandles() throws IOException {
    Handles current = handles.get();
    if (current != null) {
      return current;
    }
    FileChannel blocking = FileChannel.open(path);
    Handles opened = new Handles(new NonblockingFile(path), blocking);
    current = handles.compareAndExchange(null, opened);
    if (current == null) {
      return opened;
    }
    closeHandles(opened);
    return current;
  }

  private boolean tryAcquire() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    Handles current = referenceCount.decrementAndGet() == 0 ? handles.get() : null;
    if (current != null) {
      // The last close of a deleted file frees its blocks, which waits for the disk.
      var _ = BlockingCalls.startCall(() -> closeHandles(current));
    }
  }

  private static boolean closeHandles(Handles opened) throws IOException {
    opened.nonblocking().close();
    opened.blocking().close();
    return true;
  }

  /** Call it once. */
  void close() {
    release();
  }

  void deleteFiles() throws IOException {
    index.deleteFile();
    Files.deleteIfExists(path);
  }
}
