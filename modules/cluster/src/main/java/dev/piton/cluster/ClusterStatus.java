package dev.piton.cluster;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.security.KeyStores;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The observed state of a local cluster.
 *
 * @param problems one line for each thing that an operator should act on; empty if healthy
 */
public record ClusterStatus(List<NodeStatus> nodes, List<String> problems) {
  private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

  /**
   * One node's state.
   *
   * @param state {@code ready}, {@code not-ready}, {@code unresponsive}, {@code paused} or {@code
   *     stopped}
   * @param sequence the newest that the node knows; null if it did not answer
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
      List<String> problems) {}

  /** Probes all nodes concurrently, so silent nodes cost one timeout in all. */
  static ClusterStatus read(ClusterFile cluster) {
    List<NodeStatus> nodes;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<NodeStatus>> probes =
          cluster.nodes().stream()
              .map(
                  n -> CompletableFuture.supplyAsync(() -> probeNode(n, cluster.token()), executor))
              .toList();
      nodes = probes.stream().map(CompletableFuture::join).toList();
    }
    if (nodes.stream().allMatch(node -> node.state().equals("stopped"))) {
      return new ClusterStatus(nodes, List.of("every node is stopped; run `piton cluster up`"));
    }
    List<String> problems = new ArrayList<>();
    if (nodes.stream().noneMatch(NodeStatus::leader)) {
      problems.add(describeMissingLeader(nodes));
    }
    for (NodeStatus node : nodes) {
      node.problems().forEach(problem -> problems.add(node.name() + ": " + problem));
    }
    return new ClusterStatus(nodes, problems);
  }

  private static String describeMissingLeader(List<NodeStatus> nodes) {
    List<NodeStatus> stores =
        nodes.stream().filter(node -> node.role().equals(Role.STORE.getWireName())).toList();
    return "no leader, so lands and reads of main fail: %d of %d stores answer, and a quorum is %d"
        .formatted(
            stores.stream().filter(store -> store.sequence() != null).count(),
            stores.size(),
            stores.size() / 2 + 1);
  }

  private static NodeStatus probeNode(LocalNode node, String token) {
    ProcessState processState = node.readProcessState();
    String state = processState.name().toLowerCase(Locale.ROOT);
    List<String> problems = new ArrayList<>();
    boolean isLeader = false;
    Long sequence = null;
    switch (processState) {
      case STOPPED -> problems.add("stopped; see " + node.logFile());
      case PAUSED -> problems.add("paused; resume it with `kill -CONT " + node.pid() + "`");
      case RUNNING -> {
        try {
          JsonNode status = NodeProbe.readStatus(node, token);
          isLeader = status.path("leader").asBoolean(false);
          sequence = status.path("sequence").asLong(0);
          state = status.path("ready").asBoolean(false) ? "ready" : "not-ready";
          if (!state.equals("ready")) {
            problems.add("not ready; see " + node.logFile());
          }
        } catch (IOException e) {
          state = "unresponsive";
          problems.add("GET /v1/status failed: " + e.getMessage());
        }
      }
    }
    problems.addAll(findFileProblems(node));
    return new NodeStatus(
        node.name(),
        node.role().getWireName(),
        node.region(),
        state,
        processState == ProcessState.STOPPED ? null : node.pid(),
        node.url().toString(),
        isLeader,
        sequence,
        problems);
  }

  private static List<String> findFileProblems(LocalNode node) {
    List<String> problems = new ArrayList<>();
    try {
      NodeConfig config = NodeConfigFile.read(node.configFile());
      long freeBytes = node.dataDirectory().toFile().getUsableSpace();
      if (node.role() == Role.STORE
          && node.dataDirectory().toFile().exists()
          && freeBytes < config.getDiskReserveBytes()) {
        problems.add(
            "refuses writes: %d MiB of disk are free, below the reserve of %d MiB"
                .formatted(freeBytes >> 20, config.getDiskReserveBytes() >> 20));
      }
      Instant expiry =
          KeyStores.readCertificate(config.keys().keyStore()).getNotAfter().toInstant();
      if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING))) {
        problems.add("its certificate expires at " + expiry + "; `piton cluster up` renews it");
      }
    } catch (ConfigException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
    return problems;
  }
}
