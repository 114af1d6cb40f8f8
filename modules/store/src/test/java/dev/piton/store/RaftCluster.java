package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;

import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.TlsOptions;
import dev.piton.consensus.Voter;
import dev.piton.consensus.jraft.Replica;
import dev.piton.model.PitonException;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.KeyStores;
import dev.piton.security.NodeIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;

/** Three stores in this process, on real Raft with mutual TLS and fsync. */
final class RaftCluster implements AutoCloseable {
  /** This JVM's own loopback address, so that no other takes the port of a stopped store. */
  private static final String HOST = createLoopbackAddress(ProcessHandle.current().pid());

  private final Path directory;
  private final long snapshotThresholdBytes;
  private final List<Voter> voters = new ArrayList<>();
  private final Map<String, Store> stores = new ConcurrentHashMap<>();
  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();

  RaftCluster(Path directory, long snapshotThresholdBytes) throws IOException {
    this.directory = directory;
    this.snapshotThresholdBytes = snapshotThresholdBytes;
    CertificateAuthority authority =
        CertificateAuthority.create(directory.resolve("ca.p12"), "test");
    authority.writeTrustStore(directory.resolve("trust.p12"));
    List<ServerSocket> reservations = new ArrayList<>(); // Keeps the three ports distinct.
    for (String nodeId : List.of("store-0", "store-1", "store-2")) {
      authority.issueKeyStore(
          directory.resolve(nodeId + ".p12"),
          new NodeIdentity(nodeId, dev.piton.config.Role.STORE),
          List.of(HOST),
          Instant.now().plus(Duration.ofDays(1)));
      reservations.add(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)));
      voters.add(new Voter(nodeId, HOST, reservations.getLast().getLocalPort()));
    }
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
    for (Voter voter : voters) {
      startStore(voter.nodeId());
    }
  }

  private static String createLoopbackAddress(long pid) {
    return "127.%d.%d.%d".formatted(1 + (pid >> 16), (pid >> 8) & 0xff, pid & 0xff);
  }

  Map<String, Store> getStores() {
    return stores;
  }

  Collection<Throwable> getFatalErrors() {
    return fatalErrors;
  }

  String awaitLeaderId() {
    AtomicReference<String> leaderId = new AtomicReference<>("");
    waitUntil(() -> {
      stores.forEach(
          (id, store) -> leaderId.updateAndGet(known -> store.getStatus().isLeader() ? id : known));
      return !"".equals(leaderId.get());
    });
    return requireNonNull(leaderId.get());
  }

  Store getStore(String nodeId) {
    Store store = stores.get(nodeId);
    if (store == null) {
      throw PitonException.unavailable("store=" + nodeId + " is stopped");
    }
    return store;
  }

  void startStore(String nodeId) throws IOException {
    int port =
        voters.stream()
            .filter(voter -> voter.nodeId().equals(nodeId))
            .findFirst()
            .orElseThrow()
            .port();
    ReplicatedLogOptions logOptions =
        new ReplicatedLogOptions(
            directory.resolve(nodeId).resolve("raft"),
            nodeId,
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            voters,
            new TlsOptions(
                directory.resolve(nodeId + ".p12"),
                directory.resolve("trust.p12"),
                KeyStores.PASSWORD),
            Set.of(),
            ReplicatedLogOptions.DEFAULT_ELECTION_TIMEOUT,
            snapshotThresholdBytes,
            () -> true);
    StoreOptions options =
        new StoreOptions(
            directory.resolve(nodeId).resolve("database"), nodeId, 0, fatalErrors::add);
    stores.put(
        nodeId, Store.open(options, machine -> Replica.open(logOptions, machine), this::getStore));
  }

  void stopStore(String nodeId) {
    requireNonNull(stores.remove(nodeId)).close();
  }

  @Override
  public void close() {
    List.copyOf(stores.keySet()).forEach(this::stopStore);
  }
}
