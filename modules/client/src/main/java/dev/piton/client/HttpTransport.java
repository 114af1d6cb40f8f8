package dev.piton.client;

import dev.piton.client.routing.Router;
import dev.piton.client.transport.Endpoint;
import dev.piton.client.transport.HistoryTracker;
import dev.piton.client.transport.HttpClients;
import dev.piton.client.transport.RevocationTracker;
import dev.piton.client.transport.TimeListener;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The threads and TLS settings behind one or more {@link PitonClient}s, each of which has its own
 * connections. Thread-safe.
 */
public final class HttpTransport implements AutoCloseable {
  /**
   * The HTTP/2 receive windows. A reader that stalls holds up to {@code streamBytes}, and a
   * connection stops for all its readers once they hold 7/8 of {@code connectionBytes}.
   */
  public record ReceiveWindows(int streamBytes, int connectionBytes) {
    /** A stream sustains 50 MB/s across 80 ms. */
    public static final ReceiveWindows DEFAULT = new ReceiveWindows(4 << 20, 64 << 20);

    /** Up to 200 MB/s across 80 ms. A connection holds at most a quarter of a large heap. */
    public static ReceiveWindows ofHeap(long heapBytes) {
      int streamBytes = Math.clamp(heapBytes / 64, DEFAULT.streamBytes(), 16 << 20);
      return new ReceiveWindows(streamBytes, 16 * streamBytes);
    }
  }

  private final HttpClients clients;
  private volatile TimeListener timeListener = (_, _) -> {};
  private volatile @Nullable HistoryTracker historyTracker;
  private volatile @Nullable RevocationTracker revocationTracker;
  private volatile @Nullable Supplier<String> hostToken;

  /** {@code sslContext} may be null for the JDK's default trust and no client certificate. */
  public HttpTransport(@Nullable SSLContext sslContext) {
    this(sslContext, ReceiveWindows.DEFAULT);
  }

  public HttpTransport(@Nullable SSLContext sslContext, ReceiveWindows windows) {
    clients = new HttpClients(sslContext, windows.streamBytes(), windows.connectionBytes());
  }

  /**
   * For a node: {@code listener} gets the stores' time from the responses to clients created later.
   */
  public void setTimeListener(TimeListener listener) {
    timeListener = listener;
  }

  /** For a cache: clients created later accept only responses of the history of {@code tracker}. */
  public void setHistoryTracker(HistoryTracker tracker) {
    historyTracker = tracker;
  }

  /** For a node: clients created later ask which keys of {@code tracker} are revoked. */
  public void setRevocationTracker(RevocationTracker tracker) {
    revocationTracker = tracker;
  }

  /** For a joined host: clients created later authenticate with {@code token}. */
  public void setHostToken(Supplier<String> token) {
    hostToken = token;
  }

  Router createRouter(ClientOptions options) {
    Endpoint.Options endpointOptions =
        new Endpoint.Options(
            options.token(), options.epoch(), options.policy().isProbedContinuously());
    return new Router(
        options.urls(),
        new Router.Options(options.affinityKey(), options.policy(), options.timeout()),
        url -> {
          Endpoint endpoint = new Endpoint(url, endpointOptions, clients);
          endpoint.setTimeListener(timeListener);
          endpoint.setHistoryTracker(historyTracker);
          endpoint.setRevocationTracker(revocationTracker);
          endpoint.setHostToken(hostToken);
          return endpoint;
        });
  }

  @Override
  public void close() {
    clients.close();
  }
}
