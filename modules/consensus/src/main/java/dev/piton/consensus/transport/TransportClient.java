package dev.piton.consensus.transport;

import dev.piton.consensus.Voter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Calls peers by node id, connecting on demand. Thread-safe, and never blocks.
 *
 * <p>The transport uses platform threads, so that busy virtual threads cannot delay heartbeats.
 */
public final class TransportClient implements AutoCloseable {
  private static final Set<MessageType> LEADERSHIP_TYPES =
      Set.of(MessageType.HEARTBEAT, MessageType.APPEND_ENTRIES, MessageType.REQUEST_VOTE);

  private record Route(String peerId, MessageType.TrafficClass trafficClass) {}

  private final String nodeId;
  private final MutualTls tls;
  private final AddressBook addressBook;
  private final Incarnations incarnations;
  private final Map<Route, ClientConnection> connections = new HashMap<>();
  private volatile BooleanSupplier isLeadershipSuspended = () -> false;
  private boolean closed;

  public TransportClient(
      String nodeId, MutualTls tls, AddressBook addressBook, Incarnations incarnations) {
    this.nodeId = nodeId;
    this.tls = tls;
    this.addressBook = addressBook;
    this.incarnations = incarnations;
  }

  /** While {@code condition} holds, no request is sent that keeps or wins leadership. */
  public void suspendLeadershipWhile(BooleanSupplier condition) {
    isLeadershipSuspended = condition;
  }

  /**
   * Sends a request. Either throws, or completes {@code response} later on another thread: never on
   * the caller's, which may hold a lock that the response's callback needs.
   */
  public void startCall(
      String peerId,
      MessageType type,
      byte[] body,
      Duration timeout,
      CompletableFuture<byte[]> response)
      throws IOException {
    if (LEADERSHIP_TYPES.contains(type) && isLeadershipSuspended.getAsBoolean()) {
      throw new IOException("nodeId=" + nodeId + " has suspended its leadership");
    }
    getConnection(new Route(peerId, type.trafficClass)).startCall(type, body, timeout, response);
  }

  /** Sends a request, and returns its response. */
  public CompletableFuture<byte[]> callPeer(
      String peerId, MessageType type, byte[] body, Duration timeout) {
    var response = new CompletableFuture<byte[]>();
    try {
      startCall(peerId, type, body, timeout, response);
    } catch (IOException e) {
      response.completeExceptionally(e);
    }
    return response;
  }

  /**
   * As {@link #callPeer}, on a second connection, which does not stall together with the first. It
   * uses the first while the second is not known to accept {@code type}.
   */
  public CompletableFuture<byte[]> callPeerOnAlternateConnection(
      String peerId, MessageType type, byte[] body, Duration timeout) {
    var response = new CompletableFuture<byte[]>();
    try {
      getConnection(new Route(peerId, MessageType.TrafficClass.ALTERNATE))
          .startCall(type, body, timeout, response);
      return response;
    } catch (IOException _) {
      return callPeer(peerId, type, body, timeout);
    }
  }

  private synchronized ClientConnection getConnection(Route route) throws IOException {
    if (closed) {
      throw new IOException("the transport is closed");
    }
    ClientConnection existing = connections.get(route);
    if (existing != null && !existing.shouldReconnect()) {
      return existing;
    }
    Voter peer =
        addressBook
            .findAddress(route.peerId())
            .orElseThrow(() -> new IOException("no address for peerId=" + route.peerId()));
    var connection = new ClientConnection(peer, incarnations);
    connection.sendHandshake(
        new Handshake(
            nodeId,
            peer.nodeId(),
            addressBook.listAddresses(),
            incarnations.getProcessId(),
            incarnations.listIncarnations(),
            MessageType.MAX_CODE));
    connections.put(route, connection);
    Thread.ofPlatform()
        .daemon()
        .name("raft-client-" + peer.nodeId() + "-" + route.trafficClass())
        .start(() -> connection.run(nodeId, tls, addressBook));
    return connection;
  }

  /** Returns the nodes that are configured, or that a peer has ever named. */
  public List<String> listKnownNodeIds() {
    return addressBook.listAddresses().stream().map(Voter::nodeId).toList();
  }

  /** Returns the nodes that have exchanged a handshake with this process. */
  public List<String> listContactedNodeIds() {
    return addressBook.listContactedIds();
  }

  public Incarnations getIncarnations() {
    return incarnations;
  }

  /**
   * Returns whether a process other than {@code processId} is connected at the address of {@code
   * peerId}.
   */
  public synchronized boolean reachesOtherProcess(String peerId, long processId) {
    ClientConnection connection =
        connections.get(new Route(peerId, MessageType.TrafficClass.CONTROL));
    return connection != null && connection.reachesOtherProcess(processId);
  }

  /**
   * Enforces timeouts, and closes connections to a peer's former address. The owner calls it
   * periodically.
   */
  public void expireCalls() {
    for (ClientConnection connection : listConnections()) {
      if (!addressBook.findAddress(connection.peer.nodeId()).equals(Optional.of(connection.peer))) {
        connection.close(new IOException(connection.peer + " has a new address"));
      }
      connection.expireCalls();
    }
  }

  /** Fails the appends in flight, and drops those that are queued. */
  public void cancelAppends() {
    List<ClientConnection> logConnections;
    synchronized (this) {
      logConnections =
          connections.entrySet().stream()
              .filter(entry -> entry.getKey().trafficClass() == MessageType.TrafficClass.LOG)
              .map(Map.Entry::getValue)
              .toList();
    }
    var cause = new IOException("nodeId=" + nodeId + " has cancelled its appends");
    logConnections.forEach(connection -> connection.close(cause));
  }

  private synchronized List<ClientConnection> listConnections() {
    return List.copyOf(connections.values());
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    var cause = new IOException("the transport is closed");
    listConnections().forEach(connection -> connection.close(cause));
  }
}
