package dev.piton.sim.machine;

import dev.piton.config.HostPort;
import dev.piton.sim.run.RunClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Responds to the UDP probes of {@link ClockProber} with this process's clock. A packet has four
 * longs: its type, the time of sending, and in a response the clock's id and reading. A response is
 * no larger than its request, and itself gets no response.
 */
final class ClockReference implements AutoCloseable {
  static final int PACKET_BYTES = 4 * Long.BYTES;
  static final long REQUEST_TYPE = 0x7069746f6e636b3fL;
  static final long RESPONSE_TYPE = 0x7069746f6e636b21L;

  /** Tells this clock from that of an earlier process at the same address. */
  private final long clockId = ThreadLocalRandom.current().nextLong();

  private final DatagramSocket socket;

  ClockReference(HostPort address) throws IOException {
    try {
      socket = new DatagramSocket(address.resolveAddress());
    } catch (SocketException e) {
      throw new IOException("cannot bind clock_listen=" + address + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().daemon().name("clock-reference").start(this::serveProbes);
  }

  private void serveProbes() {
    byte[] bytes = new byte[PACKET_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(bytes, PACKET_BYTES);
        socket.receive(packet);
        if (packet.getLength() == PACKET_BYTES && fields.getLong(0) == REQUEST_TYPE) {
          fields.putLong(0, RESPONSE_TYPE);
          fields.putLong(2 * Long.BYTES, clockId).putLong(3 * Long.BYTES, RunClock.readMicros());
          socket.send(packet);
        }
      } catch (IOException _) {
        // The socket was closed, or this probe is lost.
      }
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
