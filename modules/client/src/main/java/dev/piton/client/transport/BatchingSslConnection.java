package dev.piton.client.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * A TLS connection that moves many records in one system call. Jetty's own makes one call for each
 * record of 16 KiB. As thread-safe as its superclass.
 */
public final class BatchingSslConnection extends SslConnection {
  /** The largest buffer that a connection takes from its pool. */
  public static final int MAX_BUFFER_BYTES = 128 << 10;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_PAYLOAD_BYTES = 16 << 10;

  /** Enlarges the buffers that the superclass requests, which have the size of one record. */
  private static final class EnlargingPool extends ByteBufferPool.Wrapper {
    private final int minBytes;

    /** The plaintext of the flush in progress. A race only changes a buffer's size. */
    private volatile long flushBytes;

    EnlargingPool(ByteBufferPool pool, int minBytes) {
      super(pool);
      this.minBytes = minBytes;
    }

    @Override
    public RetainableByteBuffer.Mutable acquire(int recordBytes, boolean isDirect) {
      long batchBytes = recordBytes * (1 + flushBytes / RECORD_PAYLOAD_BYTES);
      return super.acquire(Math.clamp(batchBytes, minBytes, MAX_BUFFER_BYTES), isDirect);
    }
  }

  private final EnlargingPool pool;

  /**
   * A server's buffers are large only while it writes much, so that a peer which sends half a
   * record holds no more memory than the record needs.
   */
  public BatchingSslConnection(
      ByteBufferPool pool,
      Executor executor,
      SslContextFactory tls,
      EndPoint endPoint,
      SSLEngine engine) {
    this(
        new EnlargingPool(pool, engine.getUseClientMode() ? MAX_BUFFER_BYTES : 0),
        executor,
        tls,
        endPoint,
        engine);
  }

  private BatchingSslConnection(
      EnlargingPool pool,
      Executor executor,
      SslContextFactory tls,
      EndPoint endPoint,
      SSLEngine engine) {
    super(pool, executor, tls, endPoint, engine, false, false);
    this.pool = pool;
  }

  @Override
  protected SslEndPoint newSslEndPoint() {
    return new SslEndPoint() {
      @Override
      public boolean flush(ByteBuffer... plaintext) throws IOException {
        pool.flushBytes = BufferUtil.remaining(plaintext);
        try {
          return super.flush(plaintext);
        } finally {
          pool.flushBytes = 0;
        }
      }
    };
  }

  /** Encrypts records until {@code output} is full, or the engine needs anything else. */
  @Override
  protected SSLEngineResult wrap(SSLEngine engine, ByteBuffer[] input, ByteBuffer output)
      throws SSLException {
    int recordBytes = engine.getSession().getPacketBufferSize();
    int consumedBytes = 0;
    int producedBytes = 0;
    SSLEngineResult result;
    do {
      result = engine.wrap(input, output);
      consumedBytes += result.bytesConsumed();
      producedBytes += result.bytesProduced();
    } while (result.getStatus() == Status.OK
        && result.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING
        && result.bytesConsumed() > 0
        && output.remaining() >= recordBytes
        && !BufferUtil.isEmpty(input));
    return new SSLEngineResult(
        result.getStatus(), result.getHandshakeStatus(), consumedBytes, producedBytes);
  }

  /** Reads from the socket only if {@code input} does not start with a complete record. */
  @Override
  protected int networkFill(ByteBuffer input) throws IOException {
    boolean hasRecord =
        input.remaining() >= RECORD_HEADER_BYTES
            && input.remaining() - RECORD_HEADER_BYTES
                >= Short.toUnsignedInt(input.getShort(input.position() + 3));
    return hasRecord ? 0 : super.networkFill(input);
  }
}
