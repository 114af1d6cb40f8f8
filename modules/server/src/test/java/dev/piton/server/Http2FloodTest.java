package dev.piton.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.security.TlsContexts;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.IntFunction;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connection without a credential that floods frames is closed, and others are served. */
class Http2FloodTest {
  private static final int HEADERS_TYPE = 1;
  private static final int SETTINGS_TYPE = 4;
  private static final int PING_TYPE = 6;
  private static final int END_STREAM_AND_HEADERS = 5;

  /** The setting INITIAL_WINDOW_SIZE=0, with which no response can be sent. */
  private static final byte[] CLOSED_WINDOW = {0, 4, 0, 0, 0, 0};

  /** {@code GET https://x/} in HPACK. */
  private static final byte[] REQUEST = {(byte) 0x82, (byte) 0x87, (byte) 0x84, 1, 1, 'x'};

  private TestServer server;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new TestServer(directory, new InMemoryRepository());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void pingFloodEndsTheConnection() throws Exception {
    checkFloodEndsTheConnection(20_000, _ -> encodeFrame(PING_TYPE, 0, 0, new byte[8]));
  }

  @Test
  void unreadRejectionsEndTheConnection() throws Exception {
    checkFloodEndsTheConnection(
        2000, index -> encodeFrame(HEADERS_TYPE, END_STREAM_AND_HEADERS, 2 * index + 1, REQUEST));
  }

  private void checkFloodEndsTheConnection(int frameCount, IntFunction<byte[]> frames)
      throws Exception {
    ByteArrayOutputStream flood = new ByteArrayOutputStream();
    flood.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    flood.write(encodeFrame(SETTINGS_TYPE, 0, 0, CLOSED_WINDOW));
    for (int index = 0; index < frameCount; index++) {
      flood.write(frames.apply(index));
    }
    try (SSLSocket socket = openConnection()) {
      try {
        flood.writeTo(socket.getOutputStream());
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        assertThat(e).isNotInstanceOf(SocketTimeoutException.class);
      }
    }
    assertThat(server.sendGet("/v1/main").statusCode()).isEqualTo(200);
  }

  private SSLSocket openConnection() throws IOException {
    SSLSocket socket =
        (SSLSocket)
            TlsContexts.createClientContext(server.config.keys().caCertificate())
                .getSocketFactory()
                .createSocket(
                    InetAddress.getLoopbackAddress(), server.config.listeners().tls().port());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.setSoTimeout(10_000);
    socket.startHandshake();
    assertThat(socket.getApplicationProtocol()).isEqualTo("h2");
    return socket;
  }

  private static byte[] encodeFrame(int type, int flags, int streamId, byte[] payload) {
    return ByteBuffer.allocate(9 + payload.length)
        .putInt(payload.length << 8 | type)
        .put((byte) flags)
        .putInt(streamId)
        .put(payload)
        .array();
  }
}
