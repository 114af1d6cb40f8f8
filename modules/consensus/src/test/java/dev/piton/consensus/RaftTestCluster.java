package dev.piton.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.config.Role;
import dev.piton.consensus.jraft.Replica;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.KeyStores;
import dev.piton.security.NodeIdentity;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Replicas in this process, with real disks and TLS, connected through one {@link Link} a pair. */
public final class RaftTestCluster implements AutoCloseable {
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);

  /** For a test that needs its leader to stay, which a saturated machine would otherwise depose. */
  static final Duration STABLE_LEADER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  final List<RaftTestNode> nodes = new ArrayList<>();
  Duration electionTimeout = ELECTION_TIMEOUT;
  long snapshotThresholdBytes = ReplicatedLogOptions.DEFAULT_SNAPSHOT_THRESHOLD_BYTES;

  private final Path directory;
  private final TlsOptions tls;
  private final Map<List<RaftTestNode>, Link> links = new HashMap<>();

  /** Creates the nodes without starting them. */
  RaftTestCluster(Path directory, int voterCount) throws IOException {
    this.directory = directory;
    tls = createTlsOptions(directory.resolve("keys"));
    List<String> voterIds = IntStream.range(0, voterCount).mapToObj(i -> "store-" + i).toList();
    for (String nodeId : voterIds) {
      addNode(nodeId, voterIds);
    }
  }

  public static TlsOptions createTlsOptions(Path directory) throws IOException {
    Files.createDirectories(directory);
    var authority = CertificateAuthority.create(directory.resolve("authority.p12"), "raft");
    var options =
        new TlsOptions(
            directory.resolve("key.p12"), directory.resolve("trust.p12"), KeyStores.PASSWORD);
    authority.writeTrustStore(options.trustStore());
    authority.issueKeyStore(
        options.keyStore(),
        new NodeIdentity("store", Role.STORE),
        List.of("127.0.0.1"),
        Instant.now().plus(Duration.ofDays(1)));
    return options;
  }

  RaftTestNode addNode(String nodeId, List<String> voterIds) throws IOException {
    return connectNode(new RaftTestNode(nodeId, directory.resolve(nodeId), voterIds, tls));
  }

  /**
   * Returns a node with the id of {@code old}, and another address and disk. The caller stops
   * {@code old}.
   */
  RaftTestNode replaceMachine(RaftTestNode old) throws IOException {
    nodes.remove(old);
    return connectNode(
        new RaftTestNode(old.id, directory.resolve("replacement"), old.voterIds, tls));
  }

  private RaftTestNode connectNode(RaftTestNode node) throws IOException {
    nodes.add(node);
    for (RaftTestNode other : nodes) {
      links.put(List.of(other, node), new Link(() -> node.port));
      if (other != node) {
        links.put(List.of(node, other), new Link(() -> other.port));
      }
    }
    return node;
  }

  Link getLink(RaftTestNode source, RaftTestNode target) {
    return links.get(List.of(source, target));
  }

  Voter getAddress(RaftTestNode source, RaftTestNode target) {
    return new Voter(target.id, "127.0.0.1", getLink(source, target).getPort());
  }

  ReplicatedLogOptions createOptions(RaftTestNode node) throws IOException {
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    return new ReplicatedLogOptions(
        node.directory,
        node.id,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        nodes.stream()
            .filter(other -> node.voterIds.contains(other.id))
            .map(other -> getAddress(node, other))
            .toList(),
        node.tls,
        node.lostPeerIds,
        electionTimeout,
        snapshotThresholdBytes,
        () -> node.mayBeginLog);
  }

  void startNode(RaftTestNode node) throws IOException {
    for (int attempt = 0; node.port == 0; attempt++) {
      ReplicatedLogOptions options = createOptions(node);
      try {
        node.log = Replica.open(options, node.machine);
        node.port = options.bindAddress().getPort();
      } catch (IOException e) {
        // Another process may take the port between its selection and the bind.
        if (!(e.getCause() instanceof BindException) || attempt == 3) {
          throw e;
        }
      }
    }
  }

  /** Starts every node that is down, waits for their recovery, and returns the leader. */
  RaftTestNode startAll() throws IOException {
    for (RaftTestNode node : nodes) {
      startNode(node);
    }
    nodes.forEach(RaftTestCluster::waitUntilRecovered);
    return waitForLeader();
  }

  /** Starts a new node, and adds it to the voters. Only the leader's configuration changes. */
  RaftTestNode addVoter(RaftTestNode leader, String nodeId) throws IOException {
    List<String> voterIds = Stream.concat(leader.voterIds.stream(), Stream.of(nodeId)).toList();
    RaftTestNode node = addNode(nodeId, voterIds);
    configureStores(leader, voterIds);
    startNode(node);
    leader.log.addVoter(getAddress(leader, node)).join();
    return node;
  }

  /** Changes the configuration of the running {@code node}. */
  void configureStores(RaftTestNode node, List<String> nodeIds) throws IOException {
    node.voterIds = nodeIds;
    node.log.updateAddresses(createOptions(node).voters());
  }

  void stopNode(RaftTestNode node) {
    node.port = 0;
    if (node.log != null) {
      node.log.close();
    }
  }

  void setStalled(RaftTestNode first, RaftTestNode second, boolean stalled) {
    getLink(first, second).stalled = stalled;
    getLink(second, first).stalled = stalled;
  }

  void setLinkDelay(long delayMillis) {
    links.values().forEach(link -> link.delayMillis = delayMillis);
  }

  void isolateNode(RaftTestNode node) {
    nodes.forEach(other -> setStalled(node, other, true));
  }

  void healPartitions() {
    links.values().forEach(link -> link.stalled = false);
  }

  List<RaftTestNode> listOthers(RaftTestNode excluded) {
    return nodes.stream().filter(node -> node != excluded).toList();
  }

  static Optional<RaftTestNode> findLeader(List<RaftTestNode> candidates) {
    return candidates.stream()
        .filter(node -> node.port != 0 && node.machine.leaderTerm > 0)
        .max(Comparator.comparingLong(node -> node.machine.leaderTerm));
  }

  RaftTestNode waitForLeader() {
    return waitForLeader(nodes);
  }

  static RaftTestNode waitForLeader(List<RaftTestNode> candidates) {
    List<RaftTestNode> leaders = new ArrayList<>();
    waitUntil("a leader", () -> findLeader(candidates).map(leaders::add).isPresent());
    return leaders.getFirst();
  }

  /** Commits {@code value} on whichever node leads. A retry may commit it twice. */
  void commitValue(String value) {
    waitUntil("the commit of a value", () -> isSuccessful(waitForLeader().proposeValue(value)));
  }

  /** Returns the values of a linearizable read on {@code node}, without duplicates. */
  static List<String> readValues(RaftTestNode node) {
    waitUntil("a read on " + node.id, () -> isSuccessful(node.log.readIndex()));
    return node.machine.getValues().stream().distinct().toList();
  }

  /** Checks that none of {@code candidates} leads during several election timeouts. */
  static void assertNoLeader(RaftTestNode... candidates) throws InterruptedException {
    assertNoLeader(ELECTION_TIMEOUT, candidates);
  }

  static void assertNoLeader(Duration electionTimeout, RaftTestNode... candidates)
      throws InterruptedException {
    long endNanos = System.nanoTime() + electionTimeout.multipliedBy(5).toNanos();
    while (System.nanoTime() - endNanos < 0) {
      assertThat(Stream.of(candidates).map(RaftTestNode::getRole))
          .doesNotContain(LogStatus.Role.LEADER);
      Thread.sleep(10);
    }
  }

  static boolean isSuccessful(CompletableFuture<?> future) {
    return awaitFailure(future) == null;
  }

  /** Returns the reason of the failure, or null after a success. */
  static ConsensusException.Reason awaitFailure(CompletableFuture<?> future) {
    try {
      future.get(TIMEOUT.toSeconds(), SECONDS);
      return null;
    } catch (ExecutionException e) {
      return ((ConsensusException) e.getCause()).getReason();
    } catch (InterruptedException | TimeoutException e) {
      throw new AssertionError(e);
    }
  }

  static void waitUntilRecovered(RaftTestNode node) {
    waitUntil("the recovery of " + node.id, () -> node.getRole() != LogStatus.Role.RECOVERING);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - endNanos)
          .as("timeout waiting for " + description)
          .isNegative();
      try {
        Thread.sleep(5);
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    healPartitions();
    nodes.forEach(node -> node.machine.applyPermission.complete(null));
    nodes.forEach(this::stopNode);
    for (Link link : links.values()) {
      link.close();
    }
  }
}
