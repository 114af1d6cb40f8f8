package dev.piton.consensus.transport;

import dev.piton.consensus.SupersededException;
import dev.piton.consensus.storage.ChecksummedFile;
import dev.piton.consensus.storage.RecordCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest process of each node id. Only that one may take part in Raft: two processes with one
 * id would have a vote each, so two majorities need not intersect. Thread-safe.
 */
public final class Incarnations {
  /** No process has this id. */
  static final long UNKNOWN_PROCESS_ID = 0;

  private static final Comparator<Incarnation> ORDER =
      Comparator.comparingLong(Incarnation::counter).thenComparingLong(Incarnation::processId);

  record Incarnation(String nodeId, long counter, long processId) {}

  private final String nodeId;
  private final long processId = new SecureRandom().nextLong() | 1;
  private final @Nullable Path file;
  private final Consumer<Throwable> failureHandler;
  private final Map<String, Incarnation> newest = new ConcurrentHashMap<>();
  private final Map<String, ReadWriteLock> requestLocks = new ConcurrentHashMap<>();
  private List<Incarnation> synced = List.of();
  private volatile boolean registered;

  /**
   * @param file null to keep the table in memory only
   * @param failureHandler receives a {@link SupersededException}
   */
  public Incarnations(String nodeId, @Nullable Path file, Consumer<Throwable> failureHandler)
      throws IOException {
    this.nodeId = nodeId;
    this.file = file;
    this.failureHandler = failureHandler;
    if (file != null && Files.exists(file)) {
      mergeFrom(RecordCodec.openInput(ChecksummedFile.read(file)));
    }
  }

  public long getProcessId() {
    return processId;
  }

  public boolean isRegistered() {
    return registered;
  }

  /**
   * Supersedes every known process of this node id. The clock only helps to supersede one that
   * ended while few peers knew of it, which would cost this process a restart.
   */
  public void registerProcess() {
    newest.compute(
        nodeId,
        (_, previous) ->
            new Incarnation(
                nodeId,
                Math.max(previous == null ? 1 : previous.counter() + 1, System.currentTimeMillis()),
                processId));
    registered = true;
  }

  /**
   * Returns once {@code peerId}'s incarnation is durable, and no request of an earlier one is being
   * handled.
   */
  public void confirmRegistration(String peerId) throws IOException {
    Lock lock = getRequestLock(peerId).writeLock();
    // The caller holds the lock of votes, for which such a request may be waiting. The peer
    // retries.
    if (!lock.tryLock()) {
      throw new IOException("a request of peerId=" + peerId + " is still being handled");
    }
    try {
      syncIncarnation(peerId);
    } finally {
      lock.unlock();
    }
  }

  private synchronized void syncIncarnation(String peerId) throws IOException {
    if (file != null && !synced.contains(newest.get(peerId))) {
      List<Incarnation> table = listIncarnations();
      ChecksummedFile.write(file, RecordCodec.encode(output -> writeTable(output, table)));
      synced = table;
    }
  }

  /** The read lock is held from {@link #checkCurrent} until the request has been handled. */
  ReadWriteLock getRequestLock(String peerId) {
    return requestLocks.computeIfAbsent(peerId, _ -> new ReentrantReadWriteLock());
  }

  /** A process registers through probes, and stops once one shows that it is superseded. */
  void checkCurrent(MessageType type, String peerId, long peerProcessId) throws IOException {
    if (type != MessageType.READ_RECORD
        && type != MessageType.PROBE
        && !isCurrent(peerId, peerProcessId)) {
      throw new IOException("another process has registered as peerId=" + peerId);
    }
  }

  /** Returns false if another process has registered under {@code id}. */
  public boolean isCurrent(String id, long expectedProcessId) {
    Incarnation incarnation = newest.get(id);
    return incarnation == null || incarnation.processId() == expectedProcessId;
  }

  List<Incarnation> listIncarnations() {
    return List.copyOf(newest.values());
  }

  void mergeTable(List<Incarnation> table) {
    table.forEach(entry -> newest.merge(entry.nodeId(), entry, BinaryOperator.maxBy(ORDER)));
    if (registered && !isCurrent(nodeId, processId)) {
      failureHandler.accept(new SupersededException(nodeId));
    }
  }

  public void mergeFrom(DataInput input) throws IOException {
    mergeTable(readTable(input));
  }

  public void writeTo(DataOutput output) throws IOException {
    writeTable(output, listIncarnations());
  }

  static void writeTable(DataOutput output, List<Incarnation> table) throws IOException {
    RecordCodec.writeList(
        output,
        table,
        entry -> {
          output.writeUTF(entry.nodeId());
          output.writeLong(entry.counter());
          output.writeLong(entry.processId());
        });
  }

  static List<Incarnation> readTable(DataInput input) throws IOException {
    return RecordCodec.readList(
        input, () -> new Incarnation(input.readUTF(), input.readLong(), input.readLong()));
  }
}
