package dev.piton.sim.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.config.HostPort;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockProberTest {
  @Test
  void recordsReadingWithinRoundTripDespiteUnresponsiveReference() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    BlockingQueue<ClockProbe> probes = new LinkedBlockingQueue<>();
    try (DatagramSocket unresponsive = new DatagramSocket(0, loopback)) {
      HostPort address;
      try (DatagramSocket unused = new DatagramSocket(0, loopback)) {
        address = new HostPort(loopback.getHostAddress(), unused.getLocalPort());
      }
      List<HostPort> references =
          List.of(new HostPort(address.host(), unresponsive.getLocalPort()), address);
      try (ClockReference _ = new ClockReference(address);
          ClockProber _ = new ClockProber(references, Duration.ofMillis(10), probes::add)) {
        ClockProbe probe = probes.poll(30, TimeUnit.SECONDS);

        assertThat(probe.reference()).isEqualTo(address.toString());
        assertThat(probe.referenceMicros()).isBetween(probe.sendMicros(), probe.receiveMicros());
      }
    }
  }
}
