package dev.piton.server.http;

import dev.piton.api.Deadline;
import dev.piton.model.PitonException;
import dev.piton.server.admission.HeapPool;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;

/**
 * Bounds the memory that connections hold outside admission control: their own state, headers,
 * unread HTTP/2 data and blocked writes. That memory is allocated before a request can be rejected,
 * so the budget is enforced by evicting connections. Thread-safe.
 */
public final class ConnectionBudget {
  private static final Duration PRESSURE_PERIOD = Duration.ofSeconds(1);

  private record Candidate(ConnectionAccount account, double score) {}

  private final long capacityBytes;
  private final HeapPool.Share share;
  private final Map<EndPoint, ConnectionAccount> accounts = new ConcurrentHashMap<>();
  private final LongAdder evictedCount = new LongAdder();
  private volatile Deadline pressureEnd = Deadline.after(Duration.ZERO);

  public ConnectionBudget(long capacityBytes, HeapPool.Share share) {
    this.share = share;
    this.capacityBytes = capacityBytes;
  }

  public long getChargedBytes() {
    return share.getHeldBytes();
  }

  public long getEvictedCount() {
    return evictedCount.sum();
  }

  /** Charges {@code baseBytes} while {@code connection}, which reads from the socket, is open. */
  void trackConnection(Connection connection, ConnectionAccount account, long baseBytes) {
    connection.addEventListener(
        new Connection.Listener() {
          @Override
          public void onOpened(Connection opened) {
            accounts.put(opened.getEndPoint(), account);
            account.openAccount(baseBytes);
          }

          @Override
          public void onClosed(Connection closed) {
            accounts.remove(closed.getEndPoint());
            account.closeAccount();
          }
        });
  }

  /** Returns the account of a socket, or of the TLS end point over it. */
  ConnectionAccount getAccount(EndPoint endPoint) {
    EndPoint socket = endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
    ConnectionAccount account = accounts.get(socket);
    return account != null ? account : ConnectionAccount.createClosed(this, socket);
  }

  /**
   * Returns whether the budget was full a moment ago. Jetty keeps a closed connection until it has
   * read the others that were ready, so evictions alone cannot keep up with a flood.
   */
  boolean isUnderPressure() {
    return !pressureEnd.isExpired();
  }

  void recordEviction() {
    evictedCount.increment();
  }

  PitonException createRejection() {
    return PitonException.overloaded(
        "the connection memory of capacity_bytes=" + getLimitBytes() + " is in use");
  }

  /** A caller that charges holds no account's lock; one that releases may. */
  void addBytes(long sizeBytes) {
    if (sizeBytes == 0) {
      return;
    }
    long chargedBytes = share.addBytes(sizeBytes);
    if (sizeBytes > 0 && (chargedBytes > capacityBytes || !share.canHold(chargedBytes))) {
      evictConnections();
    }
  }

  private long getLimitBytes() {
    return Math.min(capacityBytes, share.getLimitBytes());
  }

  /** Frees a sixteenth of the limit, so that one scan serves many charges. */
  private synchronized void evictConnections() {
    long limitBytes = getLimitBytes();
    if (getChargedBytes() <= limitBytes) {
      return;
    }
    pressureEnd = Deadline.after(PRESSURE_PERIOD);
    long nowNanos = System.nanoTime();
    List<Candidate> candidates =
        accounts.values().stream()
            .map(account -> new Candidate(account, account.getEvictionScore(nowNanos)))
            .filter(candidate -> candidate.score() > 0)
            .sorted(Comparator.comparingDouble(Candidate::score).reversed())
            .toList();
    for (Candidate candidate : candidates) {
      if (getChargedBytes() <= limitBytes - limitBytes / 16) {
        return;
      }
      candidate.account().evictConnection();
    }
  }
}
