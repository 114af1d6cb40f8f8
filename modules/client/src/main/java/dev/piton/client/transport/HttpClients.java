package dev.piton.client.transport;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.client.Destination;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.HttpClientTransport;
import org.eclipse.jetty.client.transport.HttpClientTransportOverHTTP;
import org.eclipse.jetty.http.HttpCookieStore;
import org.eclipse.jetty.http2.BufferingFlowControlStrategy;
import org.eclipse.jetty.http2.client.HTTP2Client;
import org.eclipse.jetty.http2.client.transport.HttpClientTransportOverHTTP2;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.io.ClientConnectionFactory;
import org.eclipse.jetty.io.ClientConnector;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslClientConnectionFactory;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.jspecify.annotations.Nullable;

/**
 * The threads and TLS settings behind one or more {@link Endpoint}s, each of which has its own
 * connections. It uses HTTP/1.1 in the clear, and HTTP/2 over TLS, where a new connection costs
 * several round trips. Thread-safe.
 */
public final class HttpClients implements AutoCloseable {
  private static final int MAX_PLAIN_CONNECTIONS = 2048;
  private static final int MAX_QUEUED_REQUESTS = 65_536;
  private static final int MAX_REQUEST_HEADER_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final float RENEWAL_RATIO = 0.125f;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private static final class BatchingConnector extends SeparatingConnector {
    @Override
    public ClientConnectionFactory newSslClientConnectionFactory(
        SslContextFactory.@Nullable Client requestedTls, ClientConnectionFactory next) {
      SslContextFactory.Client tls = requestedTls != null ? requestedTls : getSslContextFactory();
      return new SslClientConnectionFactory(tls, getByteBufferPool(), getExecutor(), next) {
        @Override
        public Connection newConnection(EndPoint endPoint, Map<String, Object> context)
            throws IOException {
          ConnectionPool.recordHandshake(
              (Destination) requireNonNull(context.get(Destination.CONTEXT_KEY)));
          return super.newConnection(endPoint, context);
        }

        @Override
        protected SslConnection newSslConnection(EndPoint endPoint, SSLEngine engine) {
          return new BatchingSslConnection(
              getByteBufferPool(), getExecutor(), tls, endPoint, engine);
        }
      };
    }
  }

  /**
   * A connector without a factory creates one, whose start loads the JDK's trust store. This one
   * loads nothing, so a TLS connection through it fails.
   */
  private static final class UnusedTlsFactory extends SslContextFactory.Client {
    @Override
    protected void doStart() {}
  }

  private final @Nullable SSLContext sslContext;
  private final int streamWindowBytes;
  private final int connectionWindowBytes;
  private @Nullable HttpClient plainClient;
  private @Nullable HttpClient tlsClient;

  /** {@code sslContext} may be null for the JDK's default trust and no client certificate. */
  public HttpClients(
      @Nullable SSLContext sslContext, int streamWindowBytes, int connectionWindowBytes) {
    this.sslContext = sslContext;
    this.streamWindowBytes = streamWindowBytes;
    this.connectionWindowBytes = connectionWindowBytes;
  }

  synchronized HttpClient getClient(boolean isSecure) {
    if (isSecure) {
      tlsClient = tlsClient != null ? tlsClient : startTlsClient();
      return tlsClient;
    }
    plainClient = plainClient != null ? plainClient : startPlainClient();
    return plainClient;
  }

  private static HttpClient startPlainClient() {
    ClientConnector connector = configureConnector(new ClientConnector(), 1);
    connector.setSslContextFactory(new UnusedTlsFactory());
    return startClient(new HttpClientTransportOverHTTP(connector), MAX_PLAIN_CONNECTIONS);
  }

  private HttpClient startTlsClient() {
    SslContextFactory.Client tls = new SslContextFactory.Client();
    tls.setSslContext(sslContext);
    // A selector thread decrypts its connections' data.
    ClientConnector connector =
        configureConnector(
            new BatchingConnector(),
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6));
    connector.setSslContextFactory(tls);
    HTTP2Client http2 = new HTTP2Client(connector);
    http2.setInitialStreamRecvWindow(streamWindowBytes);
    http2.setInitialSessionRecvWindow(connectionWindowBytes);
    // By default, half of a window is consumed before it is renewed, which halves a distant stream.
    http2.setFlowControlStrategyFactory(() -> new BufferingFlowControlStrategy(RENEWAL_RATIO));
    // A node writes at least 64 KiB at a time, which the default would split into four frames.
    http2.setMaxFrameSize(BUFFER_BYTES);
    http2.setInputBufferSize(BUFFER_BYTES);
    return startClient(new HttpClientTransportOverHTTP2(http2), 1);
  }

  private static ClientConnector configureConnector(ClientConnector connector, int selectorCount) {
    QueuedThreadPool threads =
        new QueuedThreadPool(32, 2) {
          @Override
          public void execute(Runnable task) {
            try {
              super.execute(task);
            } catch (OutOfMemoryError _) {
              // No thread could be added, but the task is queued. The error would end a selector.
            }
          }
        };
    threads.setName("piton-client");
    threads.setDaemon(true);
    threads.setReservedThreads(0);
    connector.setExecutor(threads);
    connector.setScheduler(new ScheduledExecutorScheduler("piton-client-timer", true));
    connector.setSelectors(selectorCount);
    return connector;
  }

  private static HttpClient startClient(HttpClientTransport transport, int maxConnections) {
    // Listeners only wake the calling thread, so they can run on the selector.
    transport.setInvocationType(Invocable.InvocationType.NON_BLOCKING);
    HttpClient client = new HttpClient(transport);
    client.setMaxConnectionsPerDestination(maxConnections);
    client.setMaxRequestsQueuedPerDestination(MAX_QUEUED_REQUESTS);
    client.setResponseBufferSize(BUFFER_BYTES);
    client.setMaxRequestHeadersSize(MAX_REQUEST_HEADER_BYTES);
    // HTTP/2 encodes each request's headers into a direct buffer of the maximum size. The default
    // pool stops at 64 KiB, so every request would allocate and zero a new one.
    client.setByteBufferPool(
        new ArrayByteBufferPool.Quadratic(0, MAX_REQUEST_HEADER_BYTES, Integer.MAX_VALUE));
    client.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    client.setConnectTimeout(CONNECT_TIMEOUT.toMillis());
    client.setHttpCookieStore(new HttpCookieStore.Empty());
    client.setFollowRedirects(false);
    client.setUserAgentField(null);
    LifeCycle.start(client);
    client.getProtocolHandlers().clear();
    client.getContentDecoderFactories().clear();
    return client;
  }

  @Override
  public synchronized void close() {
    LifeCycle.stop(plainClient);
    LifeCycle.stop(tlsClient);
  }
}
