package dev.piton.cache.log;

import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;

/** Frames that the log appends as one contiguous range, and their entries. Not thread-safe. */
public final class Run {
  final byte[] bytes;
  final List<LogEntry> entries;
  private int sizeBytes;

  /** The caller then adds frames of exactly {@code capacityBytes}. */
  public Run(int capacityBytes) {
    this(new byte[capacityBytes], new ArrayList<>());
  }

  Run(byte[] bytes, List<LogEntry> entries) {
    this.bytes = bytes;
    this.entries = entries;
  }

  public static Run ofFrame(LogKey key, byte[] payload) {
    Run run = new Run(ObjectFrames.HEADER_BYTES + payload.length);
    run.addFrame(key, payload);
    return run;
  }

  public static Run ofObjects(List<StoredObject> objects) {
    int sizeBytes = 0;
    for (StoredObject object : objects) {
      sizeBytes += ObjectFrames.HEADER_BYTES + object.encoded().length;
    }
    Run run = new Run(sizeBytes);
    objects.forEach(object -> run.addFrame(LogKey.ofObject(object.id()), object.encoded()));
    return run;
  }

  /** Returns the offset of the next frame. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  public void addFrame(LogKey key, byte[] payload) {
    int offset = sizeBytes;
    ObjectFrames.writeHeader(key.tag(), key.digest(), payload.length, bytes, offset);
    System.arraycopy(payload, 0, bytes, offset + ObjectFrames.HEADER_BYTES, payload.length);
    sizeBytes += ObjectFrames.HEADER_BYTES + payload.length;
    addRange(key, offset);
  }

  /** Names the frames from {@code offset} to the last, unless they exceed one read. */
  public void addRange(LogKey key, int offset) {
    int length = sizeBytes - offset;
    if (length <= ObjectLog.MAX_READ_BYTES) {
      int checksum = LogEntry.computeChecksum(bytes, offset, length);
      entries.add(new LogEntry(key.computeHash(), 0, offset, length, checksum, 0));
    }
  }
}
