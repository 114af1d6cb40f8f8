package dev.piton.sim.bench;

import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.report.LatencyRecorder;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** The costs that no implementation can avoid. */
final class LowerBounds {
  private static final int PAYLOAD_BYTES = 1024;
  private static final int FSYNC_COUNT = 300;
  private static final int ROUND_TRIP_COUNT = 10_000;
  private static final int TLS_RESPONSE_COUNT = 2000;
  private static final int SOCKET_TIMEOUT_MILLIS = 10_000;

  private LowerBounds() {}

  /** Times appending 1 KB to a file in {@code directory} and flushing it to the device. */
  static Figure measureFsync(Path directory) throws IOException {
    LatencyRecorder latencies = new LatencyRecorder();
    try (FileChannel file =
        FileChannel.open(Files.createTempFile(directory, "fsync", ""), StandardOpenOption.APPEND)) {
      for (int index = 0; index < FSYNC_COUNT; index++) {
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(PAYLOAD_BYTES));
        file.force(false);
        latencies.addNanos(System.nanoTime() - startNanos);
      }
    }
    return Figure.ofMedian(latencies, "fsync");
  }

  /** Times echoing 1 KB between two threads over loopback TCP. */
  static Figure measureRoundTrip() throws IOException {
    LatencyRecorder latencies = new LatencyRecorder();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      client.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
      Thread.ofPlatform().daemon().name("echo").start(() -> echoBytes(server));
      DataInputStream input = new DataInputStream(client.getInputStream());
      byte[] payload = new byte[PAYLOAD_BYTES];
      for (int index = 0; index < ROUND_TRIP_COUNT; index++) {
        long startNanos = System.nanoTime();
        client.getOutputStream().write(payload);
        input.readFully(payload);
        latencies.addNanos(System.nanoTime() - startNanos);
      }
    }
    return Figure.ofMedian(latencies, "round_trip");
  }

  /** Returns how many responses of {@code sizeBytes} the JDK's TLS socket sends per CPU second. */
  static Figure measureTls(SSLContext context, int sizeBytes) throws IOException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    InetAddress address = InetAddress.getLoopbackAddress();
    try (ServerSocket listener =
            context.getServerSocketFactory().createServerSocket(0, 1, address);
        Socket client = context.getSocketFactory().createSocket(address, listener.getLocalPort());
        Socket server = listener.accept()) {
      Thread.ofPlatform().daemon().name("sink").start(() -> discardBytes(client));
      byte[] response = new byte[sizeBytes];
      long startNanos = 0;
      // The first half compiles the code.
      for (int index = -TLS_RESPONSE_COUNT; index < TLS_RESPONSE_COUNT; index++) {
        startNanos = index == 0 ? threads.getCurrentThreadCpuTime() : startNanos;
        server.getOutputStream().write(response);
      }
      double seconds = (threads.getCurrentThreadCpuTime() - startNanos) / 1e9;
      server.shutdownOutput();
      return Figure.of("tls", TLS_RESPONSE_COUNT / seconds, Map.of());
    }
  }

  private static void discardBytes(Socket socket) {
    try (socket) {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The sender's next write fails.
    }
  }

  private static void echoBytes(Socket socket) {
    try {
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException _) {
      // Closing the socket ends the echo. An earlier failure makes the client's read time out.
    }
  }
}
