package dev.piton.pack;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;

/** The decoded frames of any packs. Concurrent misses of one frame share a read. Thread-safe. */
public final class FrameCache {
  private record Key(Pack pack, int frameIndex) {}

  private final Cache<Key, Frame> frames;
  private final LongAdder readCount = new LongAdder();
  private final LongAdder readBytes = new LongAdder();

  public FrameCache(long capacityBytes) {
    frames =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key _, Frame frame) -> frame.getHeapBytes())
            .build();
  }

  /** Returns the number of misses, each of which was one read of a pack. */
  public long getReadCount() {
    return readCount.sum();
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  Frame getFrame(Pack pack, int frameIndex) throws IOException {
    try {
      return frames.get(new Key(pack, frameIndex), this::readFrame);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private Frame readFrame(Key key) {
    readCount.increment();
    readBytes.add(key.pack().getFrame(key.frameIndex()).storedBytes());
    try {
      return key.pack().readFrame(key.frameIndex());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
