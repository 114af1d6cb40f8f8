package dev.piton.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.consensus.Voter;
import dev.piton.consensus.transport.FrameChannel.Frame;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Pipelined calls to one peer, which queue while the connection is established. Thread-safe. */
final class ClientConnection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** A slow TLS handshake on a loaded machine must outlive the first call's timeout. */
  private static final long HANDSHAKE_GRACE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Call(
      CompletableFuture<byte[]> response, long startNanos, Duration timeout, MessageType type) {}

  final Voter peer;
  private final Incarnations incarnations;
  private volatile long peerProcessId = Incarnations.UNKNOWN_PROCESS_ID;
  private volatile int peerMaxCode = MessageType.BASE_MAX_CODE;
  private final FrameChannel channel = new FrameChannel(new Socket());
  private final long createdNanos = System.nanoTime();
  private final SequencedMap<Long, Call> pendingCalls = new LinkedHashMap<>();
  private volatile long lastReceivedNanos = createdNanos + HANDSHAKE_GRACE_NANOS;

  /** When a request or a response last advanced, or the oldest call ended. */
  private volatile long lastProgressNanos = createdNanos;

  private long lastCallId;
  private @Nullable IOException failure;

  ClientConnection(Voter peer, Incarnations incarnations) {
    this.incarnations = incarnations;
    this.peer = peer;
  }

  /** Connects, then completes calls until the connection fails. Runs on its own thread. */
  void run(String nodeId, MutualTls tls, AddressBook addressBook) {
    try {
      var address = new InetSocketAddress(peer.host(), peer.port());
      channel.attachSocket(Connector.connectSocket(address, CONNECT_TIMEOUT));
      DataInputStream input = channel.start(tls.secureSocket(channel.socket, true));
      Handshake handshake = Handshake.decode(channel.readFrame(input), nodeId);
      incarnations.mergeTable(handshake.incarnations());
      peerProcessId = handshake.processId();
      peerMaxCode = handshake.maxMessageCode();
      addressBook.mergeAddresses(handshake.senderId(), handshake.addresses());
      channel.socket.setSoTimeout(0);
      while (true) {
        lastReceivedNanos = System.nanoTime();
        completeCall(channel.readFrame(input, this::recordRead));
      }
    } catch (IOException | RuntimeException e) {
      close(new IOException("connection to " + peer + " failed: " + e, e));
    }
  }

  void sendHandshake(Handshake handshake) {
    channel.send(handshake.encode());
  }

  synchronized void startCall(
      MessageType type, byte[] body, Duration timeout, CompletableFuture<byte[]> response)
      throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (type.code > peerMaxCode) {
      throw new IOException(peer + " is not known to accept type=" + type);
    }
    long callId = ++lastCallId;
    if (pendingCalls.size() >= FrameChannel.MAX_QUEUED_FRAMES
        || !channel.send(new Frame(callId, type, body))) {
      throw new IOException(peer + " has pendingCallCount=" + pendingCalls.size());
    }
    pendingCalls.put(callId, new Call(response, System.nanoTime(), timeout, type));
  }

  private void recordRead(int byteCount, boolean isFrameComplete) {
    if (!isFrameComplete) {
      lastProgressNanos = lastReceivedNanos = System.nanoTime();
    }
  }

  private void completeCall(Frame frame) {
    Call call;
    synchronized (this) {
      // The responses to later calls must not extend a call that gets none.
      if (!pendingCalls.isEmpty() && frame.callId() <= pendingCalls.firstEntry().getKey()) {
        lastProgressNanos = System.nanoTime();
      }
      call = pendingCalls.remove(frame.callId());
    }
    if (call == null) {
      return;
    }
    try {
      incarnations.checkCurrent(call.type(), peer.nodeId(), peerProcessId);
    } catch (IOException e) {
      call.response().completeExceptionally(e);
      return;
    }
    if (frame.type() == MessageType.RESPONSE) {
      call.response().complete(frame.body());
    } else {
      call.response().completeExceptionally(new IOException(new String(frame.body(), UTF_8)));
    }
  }

  /**
   * Fails overdue calls. If the peer sent nothing since one of them started, closes the connection:
   * after a partition, a new one recovers sooner than TCP's retransmission backoff.
   */
  void expireCalls() {
    long now = System.nanoTime();
    List<Call> expired = new ArrayList<>();
    synchronized (this) {
      for (var iterator = pendingCalls.entrySet().iterator(); iterator.hasNext(); ) {
        Map.Entry<Long, Call> entry = iterator.next();
        Call call = entry.getValue();
        if (now - getTimeoutStartNanos(call) > call.timeout().toNanos()) {
          channel.cancel(entry.getKey());
          expired.add(call);
          iterator.remove();
        }
      }
    }
    for (Call call : expired) {
      var timeout = new SocketTimeoutException(peer + " exceeded timeout=" + call.timeout());
      if (lastReceivedNanos - call.startNanos() < 0
          || now - lastReceivedNanos > call.timeout().toNanos()) {
        close(timeout);
      }
      call.response().completeExceptionally(timeout);
    }
  }

  private long getTimeoutStartNanos(Call call) {
    long progressNanos = lastProgressNanos;
    return call.type().isBulk() && progressNanos - call.startNanos() > 0
        ? progressNanos
        : call.startNanos();
  }

  synchronized boolean reachesOtherProcess(long processId) {
    return failure == null
        && peerProcessId != Incarnations.UNKNOWN_PROCESS_ID
        && peerProcessId != processId;
  }

  synchronized boolean shouldReconnect() {
    return failure != null && System.nanoTime() - createdNanos > RECONNECT_DELAY_NANOS;
  }

  void close(IOException cause) {
    List<Call> abandoned;
    synchronized (this) {
      if (failure == null) {
        failure = cause;
      }
      abandoned = List.copyOf(pendingCalls.values());
      pendingCalls.clear();
    }
    channel.close();
    abandoned.forEach(call -> call.response().completeExceptionally(cause));
  }
}
