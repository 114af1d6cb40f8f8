package dev.piton.sim.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HeapReservationTest {
  /** Reserves all that it can while 40% of the heap is live. */
  static final class Reserver {
    public static void main(String[] arguments) {
      byte[][] live = new byte[1600][64 << 10];
      try {
        MachineResources.reserveHeap(Long.MAX_VALUE);
      } finally {
        Reference.reachabilityFence(live);
      }
    }
  }

  @Test
  void countsLiveDataAsReserved() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Reserver.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }
}
