package dev.piton.sim.local;

import com.sun.management.OperatingSystemMXBean;
import dev.piton.sim.history.Counters;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;

/** The size of this machine, and what this JVM uses of it. */
final class MachineResources {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private MachineResources() {}

  static long getMemoryBytes() {
    return SYSTEM.getTotalMemorySize();
  }

  static String describeMachine() {
    return "one machine, %d cores, %d GiB"
        .formatted(SYSTEM.getAvailableProcessors(), getMemoryBytes() >> 30);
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
