package dev.piton.consensus.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens a TCP connection with overlapping attempts. TCP repeats a lost SYN only after a second,
 * which would be added to every partition; a shorter timeout would never connect a distant peer.
 */
final class Connector {
  private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(100);

  /** Starts one attempt, on a channel that does not block. */
  interface AttemptStarter {
    void startAttempt(SocketChannel channel) throws IOException;
  }

  private Connector() {}

  /** Returns the first socket that connects, in blocking mode. A refusal throws at once. */
  static Socket connectSocket(InetSocketAddress address, Duration timeout) throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    return connectSocket(channel -> channel.connect(address), timeout);
  }

  static Socket connectSocket(AttemptStarter starter, Duration timeout) throws IOException {
    List<SocketChannel> attempts = new ArrayList<>();
    try {
      SocketChannel connected = awaitConnection(starter, timeout, attempts);
      connected.configureBlocking(true);
      attempts.remove(connected);
      return connected.socket();
    } finally {
      for (SocketChannel attempt : attempts) {
        attempt.close();
      }
    }
  }

  private static SocketChannel awaitConnection(
      AttemptStarter starter, Duration timeout, List<SocketChannel> attempts) throws IOException {
    try (Selector selector = Selector.open()) {
      while (attempts.size() < timeout.dividedBy(ATTEMPT_INTERVAL)) {
        SocketChannel attempt = SocketChannel.open();
        attempts.add(attempt);
        attempt.configureBlocking(false);
        starter.startAttempt(attempt);
        if (attempt.isConnectionPending()) {
          attempt.register(selector, SelectionKey.OP_CONNECT);
        }
        if (!attempt.isConnected()) {
          selector.select(ATTEMPT_INTERVAL.toMillis());
        }
        SocketChannel connected = findConnected(attempts);
        if (connected != null) {
          return connected;
        }
      }
    }
    throw new SocketTimeoutException("no connection within timeout=" + timeout);
  }

  private static @Nullable SocketChannel findConnected(List<SocketChannel> attempts)
      throws IOException {
    for (SocketChannel attempt : attempts) {
      if (attempt.isConnected() || (attempt.isConnectionPending() && attempt.finishConnect())) {
        return attempt;
      }
    }
    return null;
  }
}
