package dev.piton.sim.local;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;

/**
 * Controls {@code tools/native/clock-faults.c} in one node. The offsets outlast the node's
 * restarts, as a machine's clocks do.
 *
 * @param offsets the library's {@code struct Offsets}, in shared memory
 */
record FaultyClock(Path library, Path offsetFile, MemorySegment offsets) {
  private static final long MONOTONIC_POSITION = 0;
  private static final long WALL_POSITION = Long.BYTES;

  static FaultyClock create(Path library, Path offsetFile) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            offsetFile,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      return new FaultyClock(
          library,
          offsetFile,
          file.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES, Arena.ofAuto()));
    }
  }

  Map<String, String> getVariables() {
    return Map.of("LD_PRELOAD", library.toString(), "PITON_SIM_CLOCK", offsetFile.toString());
  }

  /**
   * Removes {@code duration} from the monotonic clocks. The node must have been paused that long.
   */
  void discardMonotonicTime(Duration duration) {
    addOffset(MONOTONIC_POSITION, duration.negated());
  }

  void stepWallClock(Duration offset) {
    addOffset(WALL_POSITION, offset);
  }

  private void addOffset(long position, Duration offset) {
    long _ = (long) JAVA_LONG.varHandle().getAndAdd(offsets, position, offset.toNanos());
  }
}
