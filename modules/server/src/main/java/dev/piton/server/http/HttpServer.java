package dev.piton.server.http;

import dev.piton.client.transport.BatchingSslConnection;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.unixdomain.server.UnixDomainServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.ExecutionStrategy;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's listeners. Jetty's threads parse requests and never block; see {@link ApiHandler}. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  static final int MAX_REQUEST_HEADER_BYTES = 128 << 10;
  private static final int ACCEPT_QUEUE_LENGTH = 16_384;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /**
   * A new connection between regions costs a handshake and a slow start, so an idle one is kept.
   */
  private static final Duration TLS_IDLE_TIMEOUT = Duration.ofMinutes(30);

  private static final int SELECTOR_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  private final Server server;
  private final ConnectionBudget budget;

  private HttpServer(ApiHandler handler) {
    budget = handler.getConnectionBudget();
    QueuedThreadPool threads =
        new QueuedThreadPool(16 + 6 * SELECTOR_COUNT, 2) {
          @Override
          public void execute(Runnable task) {
            try {
              super.execute(task);
            } catch (OutOfMemoryError _) {
              // No thread could be added, but the task is queued. The error would end a selector.
            }
          }

          // Queues the task for a failed request, since no thread of this pool blocks. Jetty would
          // start a platform thread for each.
          @Override
          public boolean tryExecute(Runnable task) {
            if (task instanceof ExecutionStrategy) {
              return false;
            }
            try {
              execute(task);
              return true;
            } catch (RejectedExecutionException _) {
              return false;
            }
          }
        };
    threads.setName("http");
    threads.setDaemon(true);
    threads.setStopTimeout(500);
    // With no reserved thread to pass its selector to, a thread parses what it has selected.
    threads.setReservedThreads(0);
    server = new Server(threads);
    server.setHandler(handler);
    server.setErrorHandler(ErrorResponses::handleProtocolError);
  }

  /** Binds every listener and begins to serve. */
  public static HttpServer start(
      NodeConfig.Listeners listeners, SSLContext tlsContext, ApiHandler handler)
      throws IOException {
    HttpServer http = new HttpServer(handler);
    // Connectors start in this order, so the socket is usable once a port responds to /healthz.
    if (listeners.socket() != null) {
      http.addSocketConnector(listeners.socket());
    }

    if (listeners.http() != null) {
      http.addTcpConnector(
          listeners.http(),
          IDLE_TIMEOUT,
          new ServerConnector(http.server, 1, SELECTOR_COUNT, http.createHttp1Factory()));
    }
    if (listeners.tls() != null) {
      http.addTcpConnector(listeners.tls(), TLS_IDLE_TIMEOUT, http.createTlsConnector(tlsContext));
    }

    try {
      http.server.start();

    } catch (Exception e) {
      http.close();
      throw new IOException(
          e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()), e);
    }
    return http;
  }

  /** Closes every connection at once. */
  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      LOG.warn("the HTTP server did not stop cleanly", e);
    }
  }

  private static HttpConfiguration createConfiguration() {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_REQUEST_HEADER_BYTES);
    // Routes match the encoded path, and that of a Git remote may hold any name.
    configuration.setUriCompliance(
        UriCompliance.DEFAULT.with(
            "PITON",
            UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
            UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
            UriCompliance.Violation.ILLEGAL_PATH_CHARACTERS,
            UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
    // The cache takes about 100 KB for each connection.
    configuration.setHeaderCacheSize(0);
    return configuration;
  }

  private ConnectionFactory[] createTlsFactories(SSLContext context) {
    HttpConfiguration configuration = createConfiguration();
    configuration.addCustomizer(new SecureRequestCustomizer(false));
    // HTTP/2 gathers frames up to this size for one write.
    configuration.setOutputBufferSize(ResponseBody.MAX_NODE_WRITE_BYTES);
    HTTP2ServerConnectionFactory http2 = new HTTP2ServerConnectionFactory(configuration);
    http2.setMaxConcurrentStreams(16_384);
    // 4 MiB carries 50 MB/s across 80 ms. The connection's window must outlast many waiting
    // uploads.
    http2.setInitialStreamRecvWindow(4 << 20);
    http2.setInitialSessionRecvWindow(64 << 20);
    http2.setMaxFrameSize(ClientChannel.PROGRESS_BYTES);
    Http2Guards.installGuards(http2);
    ALPNServerConnectionFactory alpn = new ALPNServerConnectionFactory("h2", "http/1.1");
    alpn.setDefaultProtocol("http/1.1");
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(context);
    tls.setIncludeProtocols("TLSv1.3");
    tls.setWantClientAuth(true);
    return new ConnectionFactory[] {
      createSslFactory(tls, alpn.getProtocol()),
      alpn,
      http2,
      new ChargedHttp1Factory(configuration, budget)
    };
  }

  private SslConnectionFactory createSslFactory(SslContextFactory.Server tls, String nextProtocol) {
    ByteBufferPool buffers =
        new ArrayByteBufferPool.Quadratic(
            0, BatchingSslConnection.MAX_BUFFER_BYTES, Integer.MAX_VALUE);
    return new SslConnectionFactory(tls, nextProtocol) {
      @Override
      protected SslConnection newSslConnection(
          Connector connector, EndPoint endPoint, SSLEngine engine) {
        SslConnection connection =
            new BatchingSslConnection(buffers, connector.getExecutor(), tls, endPoint, engine);
        ((TlsSocket) endPoint).trackConnection(connection);
        return connection;
      }
    };
  }

  private ServerConnector createTlsConnector(SSLContext context) {
    return new ServerConnector(server, 1, SELECTOR_COUNT, createTlsFactories(context)) {
      @Override
      protected SocketChannelEndPoint newEndPoint(
          SocketChannel channel, ManagedSelector selector, SelectionKey key) {
        return new TlsSocket(channel, selector, key, this, budget);
      }
    };
  }

  private ConnectionFactory createHttp1Factory() {
    return new ChargedHttp1Factory(createConfiguration(), budget);
  }

  private void addTcpConnector(HostPort address, Duration idleTimeout, ServerConnector connector) {
    connector.setHost(address.host());
    connector.setPort(address.port());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_LENGTH);
    connector.setIdleTimeout(idleTimeout.toMillis());
    server.addConnector(connector);
  }

  private void addSocketConnector(Path socket) throws IOException {
    deleteStaleSocket(socket);
    Files.createDirectories(socket.getParent());
    UnixDomainServerConnector connector =
        new UnixDomainServerConnector(server, 1, SELECTOR_COUNT, createHttp1Factory()) {
          @Override
          protected void doStart() throws Exception {
            super.doStart();
            // Jobs run as any user; their token is what admits them.
            Files.setPosixFilePermissions(socket, PosixFilePermissions.fromString("rw-rw-rw-"));
          }
        };
    connector.setUnixDomainPath(socket);
    connector.setAcceptQueueSize(ACCEPT_QUEUE_LENGTH);
    // Unlike TCP's, this buffer does not grow by itself, and the default holds three writes.
    connector.setAcceptedSendBufferSize(1 << 20);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    server.addConnector(connector);
  }

  /** Deletes the socket that a killed node left behind, and nothing else. */
  private static void deleteStaleSocket(Path socket) throws IOException {
    if (!Files.exists(socket, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    if (!Files.readAttributes(socket, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .isOther()) {
      throw new IOException("socket=" + socket + " exists and is not a socket");
    }
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      probe.connect(UnixDomainSocketAddress.of(socket));
    } catch (ConnectException e) {
      Files.delete(socket);
      return;
    }
    throw new IOException("socket=" + socket + " is in use by another process");
  }
}
