package dev.piton.sim.local;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.piton.sim.history.Counters;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The size of this machine, and what this JVM uses of it. */
public final class MachineResources {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int BALLAST_BLOCK_BYTES = 128 << 10;

  private MachineResources() {}

  static long getMemoryBytes() {
    return SYSTEM.getTotalMemorySize();
  }

  public static String describeMachine() {
    return "one machine, %d cores, %d GiB"
        .formatted(SYSTEM.getAvailableProcessors(), getMemoryBytes() >> 30);
  }

  /**
   * Makes the heap grow now to {@code sizeBytes}, or as far as it can, and tells the collector to
   * stay within that. Growing during a replay stalls every packed host while the kernel maps new
   * pages.
   */
  static void reserveHeap(long sizeBytes) {
    long reservedBytes = Math.min(sizeBytes, Runtime.getRuntime().maxMemory() / 4 * 3);
    System.gc();
    long liveBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    List<byte[]> ballast =
        LongStream.range(0, (reservedBytes - liveBytes) / BALLAST_BLOCK_BYTES)
            .parallel()
            .mapToObj(_ -> new byte[BALLAST_BLOCK_BYTES])
            .collect(Collectors.toCollection(ArrayList::new));
    ballast.clear();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(reservedBytes));
    System.gc();
  }

  static Map<String, Double> readOwnCounters() {
    long pauseMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return Map.of(
        Counters.CPU_SECONDS,
        SYSTEM.getProcessCpuTime() / 1e9,
        Counters.GC_PAUSE_MILLIS,
        (double) pauseMillis);
  }
}
