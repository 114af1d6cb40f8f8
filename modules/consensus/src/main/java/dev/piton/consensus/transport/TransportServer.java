package dev.piton.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.consensus.transport.FrameChannel.Frame;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts peers' connections on one address, with a reader thread for each. Thread-safe. */
public final class TransportServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TransportServer.class);
  private static final int MAX_CONNECTIONS = 256;
  private static final int IDLE_TIMEOUT_MILLIS = 120_000;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final String nodeId;
  private final MutualTls tls;
  private final AddressBook addressBook;
  private final Incarnations incarnations;
  private final ServerSocket listener;
  private final Set<String> loggedRejections = ConcurrentHashMap.newKeySet();
  private final Set<FrameChannel> channels = ConcurrentHashMap.newKeySet();
  private final Set<FrameChannel> channelsInHandshake = ConcurrentHashMap.newKeySet();
  private final LongAdder receivedBytes = new LongAdder();

  /** Binds {@code bindAddress}. Connections wait in the backlog until {@link #start}. */
  public TransportServer(
      String nodeId,
      InetSocketAddress bindAddress,
      MutualTls tls,
      AddressBook addressBook,
      Incarnations incarnations)
      throws IOException {
    this.nodeId = nodeId;
    this.tls = tls;
    this.addressBook = addressBook;
    this.incarnations = incarnations;
    listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(bindAddress);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on bindAddress=" + bindAddress + ": " + e, e);
    }
  }

  public void start(RequestHandler handler) {
    Thread.ofPlatform().daemon().name("raft-acceptor").start(() -> acceptConnections(handler));
  }

  /** Returns whether a peer has connected, and has not yet named itself. */
  public boolean hasPendingHandshake() {
    return !channelsInHandshake.isEmpty();
  }

  /** Returns the bytes of requests that this process has read, including incomplete ones. */
  public long getReceivedBytes() {
    return receivedBytes.sum();
  }

  private void acceptConnections(RequestHandler handler) {
    while (!listener.isClosed()) {
      try {
        var channel = new FrameChannel(listener.accept());
        channels.add(channel);
        if (channels.size() > MAX_CONNECTIONS || listener.isClosed()) {
          channels.remove(channel);
          channel.close();
        } else {
          Thread.ofPlatform().daemon().name("raft-server").start(() -> serve(channel, handler));
        }
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.warn("accepting a Raft connection failed: {}", e.toString());
          LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
        }
      }
    }
  }

  private void serve(FrameChannel channel, RequestHandler handler) {
    channelsInHandshake.add(channel);
    try (channel) {
      DataInputStream input = channel.start(tls.secureSocket(channel.socket, false));
      Handshake handshake = decodeHandshake(channel.readFrame(input));
      incarnations.mergeTable(handshake.incarnations());
      addressBook.mergeAddresses(handshake.senderId(), handshake.addresses());
      channelsInHandshake.remove(channel);
      channel.send(
          new Handshake(
                  nodeId,
                  handshake.senderId(),
                  addressBook.listAddresses(),
                  incarnations.getProcessId(),
                  incarnations.listIncarnations(),
                  MessageType.MAX_CODE)
              .encode());
      channel.socket.setSoTimeout(IDLE_TIMEOUT_MILLIS);
      var progress = new ProgressReporter(channel);
      while (true) {
        dispatchRequest(channel, channel.readFrame(input, progress), handler, handshake);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Raft connection from {} ended", channel.socket.getRemoteSocketAddress(), e);
    } finally {
      channelsInHandshake.remove(channel);
      channels.remove(channel);
    }
  }

  /** An authenticated peer with a wrong handshake is misconfigured, and retries continually. */
  private Handshake decodeHandshake(Frame frame) throws IOException {
    try {
      return Handshake.decode(frame, nodeId);
    } catch (IOException e) {
      if (loggedRejections.size() < MAX_CONNECTIONS && loggedRejections.add(e.toString())) {
        LOG.warn("rejecting a Raft connection: {}", e.getMessage());
      }
      throw e;
    }
  }

  private void dispatchRequest(
      FrameChannel channel, Frame request, RequestHandler handler, Handshake peer) {
    CompletableFuture<byte[]> response;
    try {
      if (request.type() == MessageType.PROBE) {
        response = handler.handleRequest(request.type(), request.body());
      } else {
        response = handleIfCurrent(request, handler, peer);
      }
    } catch (IOException | RuntimeException e) {
      response = CompletableFuture.failedFuture(e);
    }
    long callId = request.callId();
    var _ =
        response.whenComplete((body, error) -> {
          Frame frame =
              error == null
                  ? new Frame(callId, MessageType.RESPONSE, body)
                  : new Frame(callId, MessageType.ERROR, error.toString().getBytes(UTF_8));
          if (!channel.send(frame)) {
            channel.close();
          }
        });
  }

  private CompletableFuture<byte[]> handleIfCurrent(
      Frame request, RequestHandler handler, Handshake peer) throws IOException {
    Lock lock = incarnations.getRequestLock(peer.senderId()).readLock();
    lock.lock();
    try {
      incarnations.checkCurrent(request.type(), peer.senderId(), peer.processId());
      return handler.handleRequest(request.type(), request.body());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    channels.forEach(FrameChannel::close);
  }

  /** Socket buffers hold megabytes, so only the receiver knows that a large request advances. */
  private final class ProgressReporter implements FrameChannel.ReadListener {
    private final FrameChannel channel;
    private long lastReportNanos = System.nanoTime();

    ProgressReporter(FrameChannel channel) {
      this.channel = channel;
    }

    @Override
    public void recordRead(int byteCount, boolean isFrameComplete) {
      receivedBytes.add(byteCount);
      if (!isFrameComplete && System.nanoTime() - lastReportNanos > PROGRESS_INTERVAL_NANOS) {
        lastReportNanos = System.nanoTime();
        channel.send(FrameChannel.PROGRESS);
      }
    }
  }
}
