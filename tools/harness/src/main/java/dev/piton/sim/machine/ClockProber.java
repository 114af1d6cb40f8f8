package dev.piton.sim.machine;

import dev.piton.config.HostPort;
import dev.piton.model.PitonException;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.run.RunClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Reads each {@link ClockReference} in turn, on a thread of its own. The reading was taken between
 * the probe's sending and its response, which bounds this clock's offset without any assumption
 * about the network, and without Piton. A slow or lost probe only makes that bound wider.
 */
final class ClockProber implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 1000;

  private final Map<HostPort, InetSocketAddress> references = new LinkedHashMap<>();
  private final Consumer<ClockProbe> recorder;
  private final Thread thread;

  /** Probes each reference about once in {@code period}. */
  ClockProber(List<HostPort> addresses, Duration period, Consumer<ClockProbe> recorder) {
    for (HostPort reference : addresses) {
      InetSocketAddress address = reference.resolveAddress();
      if (address.isUnresolved()) {
        throw PitonException.invalidRequest("clock_reference=" + reference + " does not resolve");
      }
      references.put(reference, address);
    }
    this.recorder = recorder;
    thread = Thread.ofPlatform().daemon().name("clock-prober").start(() -> runProbes(period));
  }

  private void runProbes(Duration period) {
    try {
      while (!references.isEmpty()) {
        references.forEach(this::probeReference);
        // The jitter keeps a fleet that started together from probing together.
        Thread.sleep(
            period.toMillis() / 2 + ThreadLocalRandom.current().nextLong(period.toMillis()));
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void probeReference(HostPort reference, InetSocketAddress address) {
    byte[] bytes = new byte[ClockReference.PACKET_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    // Not connected, since a reference with several addresses may respond from another.
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      long sendMicros = RunClock.readMicros();
      fields.putLong(ClockReference.REQUEST_TYPE).putLong(sendMicros).rewind();
      DatagramPacket packet = new DatagramPacket(bytes, bytes.length, address);
      socket.send(packet);
      socket.receive(packet);
      long receiveMicros = RunClock.readMicros();
      if (packet.getLength() == bytes.length
          && fields.getLong() == ClockReference.RESPONSE_TYPE
          && fields.getLong() == sendMicros) {
        long clockId = fields.getLong();
        recorder.accept(
            new ClockProbe(
                reference.toString(), clockId, sendMicros, fields.getLong(), receiveMicros));
      }
    } catch (IOException _) {
      // The probe is lost.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
