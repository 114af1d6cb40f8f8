package dev.piton.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.Connector;

/**
 * The socket under a TLS connection. It charges input that has become neither a request nor a part
 * of a body: an unfinished handshake or HTTP/2 header block, or control frames whose replies may be
 * queued. Jetty reads and parses on one thread at a time.
 */
final class TlsSocket extends SocketChannelEndPoint {
  /** The engine, the session, HTTP/2's tables, and an unfinished record. */
  private static final int BASE_BYTES = 48 << 10;

  /** The size of one read, which the connection's base charge covers. */
  private static final int UNCHARGED_BYTES = 20 << 10;

  /** The reply to a ping takes this multiple of the frame. */
  private static final int SIZE_FACTOR = 8;

  private final ConnectionBudget budget;
  private final ConnectionAccount account;
  private long receivedBytes;
  private long chargedBytes;

  TlsSocket(
      SocketChannel channel,
      ManagedSelector selector,
      SelectionKey key,
      Connector connector,
      ConnectionBudget budget) {
    super(channel, selector, key, connector.getScheduler());
    this.budget = budget;
    account = new ConnectionAccount(budget, this, connector.getExecutor());
    setIdleTimeout(connector.getIdleTimeout());
  }

  /** Opens the account with {@code connection}, and exempts it if it proves to be a node's. */
  void trackConnection(SslConnection connection) {
    budget.trackConnection(connection, account, BASE_BYTES);
    connection.addHandshakeListener(
        new SslHandshakeListener() {
          @Override
          public void handshakeSucceeded(Event event) {
            try {
              event.getSSLEngine().getSession().getPeerCertificates();
              account.setPeer(ConnectionAccount.Peer.NODE);
            } catch (SSLPeerUnverifiedException _) {
              // A client authenticates with a token.
            }
          }
        });
  }

  ConnectionAccount getAccount() {
    return account;
  }

  /** Earlier input has been parsed by the time of a read, so only that is charged. */
  @Override
  public int fill(ByteBuffer buffer) throws IOException {
    setCharge(SIZE_FACTOR * Math.max(0, receivedBytes - UNCHARGED_BYTES));
    if (account.isClosed()) {
      return 0;
    }
    int filledBytes = super.fill(buffer);
    receivedBytes += Math.max(0, filledBytes);
    return filledBytes;
  }

  /** Reports that the input so far is charged elsewhere, or no longer held. */
  void recordProgress() {
    receivedBytes = 0;
    setCharge(0);
  }

  private void setCharge(long sizeBytes) {
    account.addInputBytes(sizeBytes - chargedBytes);
    chargedBytes = sizeBytes;
  }
}
