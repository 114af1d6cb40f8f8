package dev.piton.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An attempt that is never started stands for one whose SYN is lost. */
@Timeout(120)
class ConnectorTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<SocketChannel> attempts = new ArrayList<>();

  @Test
  void laterAttemptConnectsWhileEarlierOnesArePending() throws Exception {
    assertThirdAttemptLetsConnect(2);
  }

  @Test
  void earlierAttemptStillConnectsAfterLaterOnesHaveStarted() throws Exception {
    assertThirdAttemptLetsConnect(0);
  }

  private void assertThirdAttemptLetsConnect(int connectedIndex) throws Exception {
    try (var listener = new ServerSocket(0, 1, LOOPBACK);
        Socket socket =
            Connector.connectSocket(
                channel -> {
                  attempts.add(channel);
                  if (attempts.size() == 3) {
                    attempts.get(connectedIndex).connect(listener.getLocalSocketAddress());
                  }
                },
                TIMEOUT);
        Socket accepted = listener.accept()) {
      accepted.getOutputStream().write(7);

      assertThat(socket.getInputStream().read()).isEqualTo(7);
      assertThat(attempts)
          .filteredOn(SocketChannel::isOpen)
          .containsExactly(attempts.get(connectedIndex));
    }
  }

  @Test
  void timeoutClosesEveryAttempt() {
    assertThatThrownBy(() -> Connector.connectSocket(attempts::add, Duration.ofMillis(300)))
        .isInstanceOf(SocketTimeoutException.class);

    assertThat(attempts).hasSize(3).noneMatch(SocketChannel::isOpen);
  }

  @Test
  void refusalIsNotRetried() throws Exception {
    // A socket that is bound and does not listen keeps its port from other processes.
    try (var bound = new Socket()) {
      bound.bind(new InetSocketAddress(LOOPBACK, 0));
      var address = (InetSocketAddress) bound.getLocalSocketAddress();

      assertThatThrownBy(() -> Connector.connectSocket(address, TIMEOUT))
          .isInstanceOf(ConnectException.class);
    }
  }
}
