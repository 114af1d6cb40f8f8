package dev.piton.server.http;

import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.jspecify.annotations.Nullable;

/** Creates HTTP/1 connections that charge their headers to the budget while they parse them. */
final class ChargedHttp1Factory extends HttpConnectionFactory {
  /** A connection with ordinary headers. */
  private static final int BASE_BYTES = 4 << 10;

  /** Headers are charged in small steps, so that an evicted connection holds little. */
  private static final int SLICE_BYTES = 2 << 10;

  private static final int FIELDS_PER_CHARGE = 32;

  private final ConnectionBudget budget;

  ChargedHttp1Factory(HttpConfiguration configuration, ConnectionBudget budget) {
    super(configuration);
    this.budget = budget;
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    ChargedConnection connection =
        new ChargedConnection(getHttpConfiguration(), connector, endPoint);
    if (endPoint instanceof EndPoint.Wrapper tls && tls.unwrap() instanceof TlsSocket socket) {
      connection.tlsSocket = socket;
      connection.account = socket.getAccount();
    } else {
      connection.account = new ConnectionAccount(budget, endPoint, connector.getExecutor());
      budget.trackConnection(connection, connection.account, BASE_BYTES);
    }
    connection.account.setHttp1EndPoint(endPoint);
    return configure(connection, connector, endPoint);
  }

  /** Jetty has no public hook between the first byte of a request and the end of its headers. */
  private static final class ChargedConnection extends HttpConnection {
    @Nullable ConnectionAccount account;
    @Nullable TlsSocket tlsSocket;
    private int fieldCount;
    private long chargedBytes;

    ChargedConnection(HttpConfiguration configuration, Connector connector, EndPoint endPoint) {
      super(configuration, connector, endPoint);
    }

    @Override
    protected HttpParser newHttpParser(HttpCompliance compliance) {
      HttpParser.RequestHandler handler =
          (HttpParser.RequestHandler) super.newHttpParser(compliance).getHandler();
      HttpParser parser =
          new HttpParser(handler, getHttpConfiguration().getRequestHeaderSize(), compliance) {
            @Override
            public boolean parseNext(ByteBuffer buffer) {
              while (!isEvicted() && inHeaderState() && buffer.remaining() > SLICE_BYTES) {
                ByteBuffer slice = buffer.slice(buffer.position(), SLICE_BYTES);
                boolean isHandled = super.parseNext(slice);
                chargeHeaders();
                if (isTerminated()) {
                  buffer.position(buffer.limit());
                  return isHandled;
                }
                buffer.position(buffer.position() + SLICE_BYTES - slice.remaining());
                if (isHandled) {
                  return true;
                }
              }
              if (isEvicted()) {
                buffer.position(buffer.limit());
              }
              boolean isHandled = super.parseNext(buffer);
              chargeHeaders();
              return isHandled;
            }
          };
      parser.setHeaderCacheSize(getHttpConfiguration().getHeaderCacheSize());
      return parser;
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new RequestHandler() {
        @Override
        public void messageBegin() {
          fieldCount = 0;
          super.messageBegin();
        }

        @Override
        public void parsedHeader(HttpField field) {
          if (chargeField()) {
            super.parsedHeader(field);
          }
        }

        @Override
        public void parsedTrailer(HttpField field) {
          if (chargeField()) {
            super.parsedTrailer(field);
          }
        }
      };
    }

    private boolean isEvicted() {
      return account != null && account.isClosed();
    }

    /** Returns whether to keep the field. The request of an evicted connection never runs. */
    private boolean chargeField() {
      if (++fieldCount % FIELDS_PER_CHARGE == 0) {
        chargeHeaders();
      }
      return !isEvicted();
    }

    /** The charge never falls, because the parser keeps its largest buffers. */
    private void chargeHeaders() {
      if (tlsSocket != null) {
        tlsSocket.recordProgress();
      }
      long heldBytes = HeaderSizes.estimateHeaderBytes(getParser().getHeaderLength(), fieldCount);
      if (heldBytes > chargedBytes && account != null) {
        account.addInputBytes(heldBytes - chargedBytes);
        chargedBytes = heldBytes;
      }
    }
  }
}
