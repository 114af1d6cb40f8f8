package dev.piton.cluster;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.config.StoreLayout;
import dev.piton.io.FileOperations;
import dev.piton.security.KeyStores;
import dev.piton.security.TlsContexts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The observed state of a local cluster or a deployment.
 *
 * @param clusterVersion the highest that a store reports; null if none does, as under 0.6.0
 * @param problems one line for each thing that an operator should act on; empty if healthy
 * @param layout the failures that the voters survive, in words
 */
public record ClusterStatus(
    List<NodeStatus> nodes,
    @Nullable Integer clusterVersion,
    List<String> problems,
    String layout) {
  private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

  /**
   * One node's state.
   *
   * @param state {@code ready}, {@code not-ready}, {@code unresponsive}, {@code unknown}, {@code
   *     paused} or {@code stopped}
   * @param url for a joined host, {@code joined:} and the subject of its token
   * @param sequence the newest that the node knows; null if it did not respond
   * @param release null if it did not respond, or runs 0.6.0
   */
  public record NodeStatus(
      String name,
      String role,
      int region,
      String state,
      @Nullable Long pid,
      String url,
      boolean leader,
      @Nullable Long sequence,
      @Nullable String release,
      List<String> problems) {}

  /** Reads the state of the local cluster or the deployment in {@code directory}. */
  public static ClusterStatus read(Path directory) throws IOException {
    if (!Files.exists(Inventory.getFile(directory))) {
      return LocalCluster.open(directory).readStatus();
    }
    ClusterAuthority authority = ClusterAuthority.open(directory);
    String epoch = authority.readEpoch();
    List<String> keyIds = authority.readTokenIssuer().getKeyIds();
    Path keyDirectory = Files.createTempDirectory("piton-status");
    try {
      SSLSocketFactory sockets =
          TlsContexts.createNodeContext(authority.issueProbeKeys(keyDirectory)).getSocketFactory();
      return probeNodes(
          Inventory.read(directory).nodes(),
          authority.findHistory().isPresent(),
          node -> probeDeployedNode(node, epoch, keyIds, sockets));
    } finally {
      FileOperations.deleteRecursively(keyDirectory);
    }
  }

  static ClusterStatus read(ClusterFile cluster) {
    return probeNodes(cluster.nodes(), true, node -> probeLocalNode(node, cluster.token()));
  }

  /** Probes all nodes concurrently, so unresponsive nodes cost one timeout in all. */
  private static <T> ClusterStatus probeNodes(
      List<T> targets, boolean isHistoryRecorded, Function<T, Observation> probe) {
    List<Observation> observations;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Observation>> probes =
          targets.stream()
              .map(target -> CompletableFuture.supplyAsync(() -> probe.apply(target), executor))
              .toList();
      observations = probes.stream().map(CompletableFuture::join).toList();
    }
    compareHistories(observations);
    reportIsolatedCaches(observations);
    List<NodeStatus> nodes =
        new ArrayList<>(observations.stream().map(Observation::toStatus).toList());
    nodes.addAll(
        JoinedHostStatuses.listHosts(
            observations.stream().flatMap(node -> Stream.ofNullable(node.status)).toList()));
    List<Observation> stores =
        observations.stream()
            .filter(node -> node.entry.role().equals(Role.STORE.getWireName()))
            .toList();
    String layout =
        getVoterLayout(stores)
            .describeTolerance(
                observations.stream()
                    .filter(node -> node.entry.role().equals(Role.CENTRAL.getWireName()))
                    .map(node -> node.entry.region())
                    .toList());
    if (nodes.stream().allMatch(node -> node.state().equals("stopped"))) {
      return new ClusterStatus(
          nodes, null, List.of("every node is stopped; run `piton cluster up`"), layout);
    }
    List<String> problems = listStoreProblems(stores);
    if (!isHistoryRecorded) {
      problems.addFirst(
          "authority/ records no history; run `piton cluster init`, which begins one or records the stores'");
    }
    for (NodeStatus node : nodes) {
      node.problems().forEach(problem -> problems.add(node.name() + ": " + problem));
    }
    Integer clusterVersion =
        observations.stream()
            .flatMap(node -> Stream.ofNullable(node.status))
            .map(status -> status.path("cluster_version"))
            .filter(JsonNode::isInt)
            .map(JsonNode::asInt)
            .max(Integer::compare)
            .orElse(null);
    return new ClusterStatus(nodes, clusterVersion, problems, layout);
  }

  /** Without a leader, every cache would repeat that one problem. */
  private static void reportIsolatedCaches(List<Observation> observations) {
    if (observations.stream().anyMatch(node -> node.isLeader)) {
      for (Observation node : observations) {
        if (node.status != null && node.status.path("isolated").asBoolean(false)) {
          node.problems.add(
              "it reaches no store through its upstream nodes, so reads of main and lands fail; check them, and copy its directory if the topology has changed");
        }
      }
    }
  }

  /** The {@code history} of an empty node is null. */
  private static void compareHistories(List<Observation> observations) {
    JsonNode expected =
        observations.stream()
            .filter(node -> node.isLeader)
            .map(Observation::getHistory)
            .findFirst()
            .orElse(MissingNode.getInstance());
    for (Observation node : observations) {
      JsonNode actual = node.getHistory();
      if (!expected.isMissingNode() && actual.isString() && !actual.equals(expected)) {
        node.problems.add(
            "has history=%s, but the leader has history=%s; follow \"Stores that lost their data\" in docs/operations.md"
                .formatted(actual, expected));
      }
    }
  }

  private static StoreLayout getVoterLayout(List<Observation> stores) {
    Map<String, Integer> regions = new HashMap<>();
    stores.forEach(store -> regions.put(store.entry.name(), store.entry.region()));
    List<JsonNode> statuses =
        stores.stream().flatMap(store -> Stream.ofNullable(store.status)).toList();
    return StoreLayout.of(
        MembershipProblems.findVoters(List.copyOf(regions.keySet()), statuses), regions);
  }

  private static List<String> listStoreProblems(List<Observation> stores) {
    List<String> names = stores.stream().map(store -> store.entry.name()).toList();
    List<JsonNode> statuses =
        stores.stream().flatMap(store -> Stream.ofNullable(store.status)).toList();
    List<String> problems = new ArrayList<>();
    // A store that rejected the probe may be the leader.
    if (stores.stream().noneMatch(store -> store.isLeader || store.state.equals("unknown"))) {
      problems.add(
          "no leader, so lands and reads of main fail: %d of %d stores respond, and a quorum is %d"
              .formatted(
                  statuses.size(),
                  stores.size(),
                  MembershipProblems.findVoters(names, statuses).size() / 2 + 1));
    }
    problems.addAll(MembershipProblems.listProblems(names, statuses));
    return problems;
  }

  private static Observation probeLocalNode(LocalNode node, String token) {
    ProcessState processState = node.readProcessState();
    Observation observation =
        new Observation(
            Inventory.Entry.of(node), processState == ProcessState.STOPPED ? null : node.pid());
    observation.state = processState.name().toLowerCase(Locale.ROOT);
    switch (processState) {
      case STOPPED -> observation.problems.add("stopped; see " + node.logFile());
      case PAUSED ->
          observation.problems.add("paused; resume it with `kill -CONT " + node.pid() + "`");
      case RUNNING -> observation.probeNode(node.url(), token, null, node.logFile().toString());
    }
    observation.problems.addAll(findFileProblems(node));
    return observation;
  }

  private static Observation probeDeployedNode(
      Inventory.Entry node, String epoch, List<String> keyIds, SSLSocketFactory sockets) {
    Observation observation = new Observation(node, null);
    observation.probeNode(node.url(), null, sockets, "its log");
    String actualEpoch =
        observation.status == null
            ? epoch
            : observation
                .status
                .path("configured_epoch")
                .asString(observation.status.path("epoch").asString());
    if (!actualEpoch.equals(epoch)) {
      observation.problems.add(
          "runs with epoch=%s, but the deployment has epoch=%s; copy its directory"
              .formatted(actualEpoch, epoch));
    }
    observation.compareTokenKeys(keyIds);
    return observation;
  }

  private static List<String> findFileProblems(LocalNode node) {
    List<String> problems = new ArrayList<>();
    try {
      NodeConfig config = NodeConfigFile.read(node.configFile());
      Instant expiry =
          KeyStores.readCertificate(config.keys().keyStore()).getNotAfter().toInstant();
      if (isNearExpiry(expiry)) {
        problems.add("its certificate expires at " + expiry + "; `piton cluster up` renews it");
      }
    } catch (ConfigException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
    return problems;
  }

  private static boolean isNearExpiry(Instant expiry) {
    return expiry.isBefore(Instant.now().plus(EXPIRY_WARNING));
  }

  /** What is known of one node so far. */
  private static final class Observation {
    private final Inventory.Entry entry;
    private final @Nullable Long pid;
    private final List<String> problems = new ArrayList<>();
    private String state = "unresponsive";
    private boolean isLeader;
    private @Nullable Long sequence;
    private @Nullable JsonNode status;

    Observation(Inventory.Entry entry, @Nullable Long pid) {
      this.entry = entry;
      this.pid = pid;
    }

    void probeNode(
        URI url, @Nullable String token, @Nullable SSLSocketFactory sockets, String logName) {
      NodeProbe.StatusResponse response;
      try {
        response = NodeProbe.readStatus(url, token, sockets);
      } catch (IOException e) {
        state = e instanceof NodeProbe.RejectedException ? "unknown" : "unresponsive";
        problems.add("GET /v1/status failed: " + e.getMessage());
        return;
      }
      status = response.status();
      isLeader = status.path("leader").asBoolean(false);
      sequence = status.path("sequence").asLong(0);
      state = status.path("ready").asBoolean(false) ? "ready" : "not-ready";
      if (!state.equals("ready")) {
        JsonNode awaitedStores = status.at("/raft/awaited_peer_ids");
        problems.add(
            awaitedStores.isEmpty()
                ? "not ready; see " + logName
                : "not ready; its recovery waits for stores=" + awaitedStores);
      }

      status.path("problems").forEach(problem -> problems.add(problem.asString()));
      if (status.path("below_disk_reserve").asBoolean(false)) {
        problems.add("its free disk space is below the reserve, at which a leader rejects writes");
      }
      JsonNode differingStores = status.at("/raft/differing_peer_ids");
      if (!differingStores.isEmpty()) {
        problems.add(
            "its main differs from that of stores="
                + differingStores
                + "; keep every store's data, and follow \"Stores that differ\" in docs/consensus.md");
      }
      JsonNode snapshotError = status.at("/raft/snapshot_error");
      if (snapshotError.isString()) {
        problems.add("it cannot save or load a snapshot: " + snapshotError.asString());
      }
      long skewMillis = status.at("/raft/clock_skew_millis").asLong(0);
      if (skewMillis != 0) {
        problems.add(
            "its clock differs from a majority of the stores by %+d s"
                .formatted(skewMillis / 1000));
      }
      Instant expiry = response.certificateExpiry();
      if (expiry != null && isNearExpiry(expiry)) {
        problems.add("its certificate expires at " + expiry + "; `piton deploy` renews it");
      }
    }

    void compareTokenKeys(List<String> expectedIds) {
      if (status == null) {
        return;
      }
      List<String> actualIds =
          status.path("token_key_ids").valueStream().map(JsonNode::asString).toList();
      if (status
          .path("revoked_token_key_ids")
          .valueStream()
          .anyMatch(id -> expectedIds.contains(id.asString()))) {
        problems.add(
            "has revoked a key that authority/ still has; restore the current authority/, or run `piton token rotate` and `piton token revoke`");
        return;
      }
      if (!expectedIds.containsAll(actualIds)) {
        problems.add(
            "accepts revoked tokens, or those of a key that authority/ lacks; copy its token-keys.json, or restore the current authority/");
      } else if (!status
          .path("listed_token_key_ids")
          .valueStream()
          .map(JsonNode::asString)
          .allMatch(expectedIds::contains)) {
        problems.add("rejects a revoked key that its file still lists; copy its token-keys.json");
      }
      if (!actualIds.contains(expectedIds.getLast())) {
        problems.add("rejects new tokens; copy its token-keys.json");
      }
    }

    JsonNode getHistory() {
      return status == null ? MissingNode.getInstance() : status.path("history");
    }

    NodeStatus toStatus() {
      return new NodeStatus(
          entry.name(),
          entry.role(),
          entry.region(),
          state,
          pid,
          entry.url().toString(),
          isLeader,
          sequence,
          status == null ? null : status.path("release").stringValue(null),
          problems);
    }
  }
}
