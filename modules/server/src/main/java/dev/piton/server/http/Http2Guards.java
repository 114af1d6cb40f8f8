package dev.piton.server.http;

import java.time.Duration;
import org.eclipse.jetty.http2.BufferingFlowControlStrategy;
import org.eclipse.jetty.http2.HTTP2Session;
import org.eclipse.jetty.http2.api.Session;
import org.eclipse.jetty.http2.api.Stream;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RateControl;

/** Bounds what an HTTP/2 connection costs: its streams, its unread data and its control frames. */
final class Http2Guards {
  private Http2Guards() {}

  /** Every connection of {@code factory} must be over a {@link TlsSocket}. */
  static void installGuards(HTTP2ServerConnectionFactory factory) {
    factory.setFlowControlStrategyFactory(ChargedFlowControl::new);
    factory.setRateControlFactory(
        new RateControl.Factory() {
          @Override
          public RateControl newRateControl(EndPoint endPoint) {
            return new FrameRateLimit(getSocket(endPoint).getAccount());
          }
        });
  }

  private static TlsSocket getSocket(EndPoint endPoint) {
    return (TlsSocket) ((EndPoint.Wrapper) endPoint).unwrap();
  }

  /**
   * Ends a connection that floods resets, pings or empty frames. Jetty's default of 128 a second
   * would end those of hedging clients, and a node relays the cancellations of all its users.
   */
  private static final class FrameRateLimit implements RateControl {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_ANONYMOUS_COUNT = 1000;
    private static final int MAX_CLIENT_COUNT = 10_000;

    private final ConnectionAccount account;
    private long windowStartNanos = System.nanoTime();
    private int frameCount;

    FrameRateLimit(ConnectionAccount account) {
      this.account = account;
    }

    @Override
    public synchronized boolean onEvent(Object frame) {
      long nowNanos = System.nanoTime();
      if (nowNanos - windowStartNanos > WINDOW_NANOS) {
        windowStartNanos = nowNanos;
        frameCount = 0;
      }
      frameCount++;
      return switch (account.getPeer()) {
        case ANONYMOUS -> frameCount <= MAX_ANONYMOUS_COUNT;
        case CLIENT -> frameCount <= MAX_CLIENT_COUNT;
        case NODE -> true;
      };
    }
  }

  /** Jetty's default flow control, which sees every stream and every frame of data. */
  private static final class ChargedFlowControl extends BufferingFlowControlStrategy {
    private static final int STREAM_BYTES = 8 << 10;

    /** However short it is, an unread frame can keep the buffer that it arrived in. */
    private static final int FRAME_BYTES = 16 << 10;

    private long unreadBytes;
    private long unreadCount;
    private long chargedBytes;

    ChargedFlowControl() {
      super(0.5f);
    }

    @Override
    public void onStreamCreated(Stream stream) {
      super.onStreamCreated(stream);
      TlsSocket socket = getSessionSocket(stream.getSession());
      socket.recordProgress();
      ConnectionAccount account = socket.getAccount();
      account.addBytes(STREAM_BYTES);
      if (account.isClosed()) {
        // Jetty parses the rest of its buffer, which may open a thousand more.
        ((HTTP2Session) stream.getSession()).setMaxRemoteStreams(0);
      }
    }

    @Override
    public void onStreamDestroyed(Stream stream) {
      super.onStreamDestroyed(stream);
      getSessionSocket(stream.getSession()).getAccount().addBytes(-STREAM_BYTES);
    }

    @Override
    public void onDataReceived(Session session, Stream stream, int length) {
      super.onDataReceived(session, stream, length);
      TlsSocket socket = getSessionSocket(session);
      socket.recordProgress();
      socket.getAccount().addBytes(updateCharge(length));
    }

    @Override
    public void onDataConsumed(Session session, Stream stream, int length) {
      super.onDataConsumed(session, stream, length);
      getSessionSocket(session).getAccount().addBytes(updateCharge(-length));
    }

    /** Returns the change of the charge. A reset stream's frames may be consumed in one call. */
    private synchronized long updateCharge(int sizeBytes) {
      unreadBytes += sizeBytes;
      unreadCount =
          Math.clamp(unreadCount + Integer.signum(sizeBytes), 0, Math.max(0, unreadBytes));
      long previousBytes = chargedBytes;
      chargedBytes = Math.max(unreadBytes, FRAME_BYTES * unreadCount);
      return chargedBytes - previousBytes;
    }

    private static TlsSocket getSessionSocket(Session session) {
      return getSocket(((HTTP2Session) session).getEndPoint());
    }
  }
}
