package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Accepts connections and never responds, which holds a command in mid-flight. */
final class UnresponsiveServer implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = (int) Polling.DEFAULT_TIMEOUT.toMillis();

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

  UnresponsiveServer() throws IOException {
    listener.setSoTimeout(TIMEOUT_MILLIS);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns a connection on which a request has begun. */
  Socket acceptRequest() throws IOException {
    Socket connection = listener.accept();
    connection.setSoTimeout(TIMEOUT_MILLIS);
    assertThat(connection.getInputStream().read()).isNotNegative();
    return connection;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
