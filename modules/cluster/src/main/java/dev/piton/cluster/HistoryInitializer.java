package dev.piton.cluster;

import dev.piton.api.Scope;
import dev.piton.config.Role;
import dev.piton.model.PitonException;
import dev.piton.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import tools.jackson.databind.JsonNode;

/**
 * Begins the history of a cluster once, and records it in {@code authority/}. Empty stores elect no
 * leader by themselves, and this tells them to only while there is no such record. Not thread-safe.
 */
public final class HistoryInitializer {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration TOKEN_VALIDITY = Duration.ofHours(1);

  /** A history's id ends with the time of its restore, in this many hexadecimal digits. */
  private static final int RESTORE_TIME_DIGIT_COUNT = 16;

  /** What a run did. */
  public enum Action {
    BEGUN,
    /**
     * The stores had a history that {@code authority/} lacked, as after a restore or an upgrade.
     */
    RECORDED,
    NONE
  }

  public record Result(String history, Action action) {}

  private final ClusterAuthority authority;
  private final List<Inventory.Entry> nodes;
  private final String token;
  private final SSLSocketFactory sockets;

  /** The last failure of each node whose last request failed. */
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();

  private boolean hasSentRequest;

  HistoryInitializer(ClusterAuthority authority, List<Inventory.Entry> nodes) {
    this.authority = authority;
    this.nodes = nodes;
    token =
        authority
            .readTokenIssuer()
            .issueToken("cluster-init", Scope.ADMIN, Instant.now().plus(TOKEN_VALIDITY));
    sockets = TlsContexts.createClientContext(authority.getCaCertificate()).getSocketFactory();
  }

  /**
   * Initializes the deployment or the local cluster in {@code directory}, whose stores have
   * started. Throws UNAVAILABLE if they do not respond in time.
   *
   * @throws IOException if the stores have lost their history
   */
  public static Result initializeCluster(Path directory) throws IOException, InterruptedException {
    HistoryInitializer initializer =
        new HistoryInitializer(
            ClusterAuthority.open(directory),
            Files.exists(Inventory.getFile(directory))
                ? Inventory.read(directory).nodes()
                : LocalCluster.open(directory).getInventory());
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      Optional<Result> result = initializer.runStep();
      if (result.isPresent()) {
        return result.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw PitonException.unavailable(
        "no store is ready after %d s; start every store, and run this command again. Failures: %s"
            .formatted(TIMEOUT.toSeconds(), initializer.failures));
  }

  /** Returns nothing until a store is ready, and the record has its history. */
  Optional<Result> runStep() throws IOException {
    List<Inventory.Entry> stores = listNodes(Role.STORE);
    Map<String, JsonNode> statuses = readStatuses(stores);
    Optional<String> recorded = authority.findHistory();
    for (JsonNode status : statuses.values()) {
      if (status.path("ready").asBoolean(false) && status.path("history").isString()) {
        return Optional.of(recordHistory(status.path("history").asString(), recorded));
      }
    }
    if (statuses.values().stream().anyMatch(status -> status.path("history").isString())) {
      return Optional.empty();
    }
    boolean areAllEmpty =
        !statuses.isEmpty()
            && statuses.values().stream().allMatch(HistoryInitializer::isEmpty)
            && statuses.values().stream().allMatch(status -> arePeersIn(status, statuses.keySet()));
    if (recorded.isPresent()) {
      if (areAllEmpty && statuses.size() == stores.size()) {
        throw createLoss("every store is empty, but authority/ has history=" + recorded.get());
      }
      return Optional.empty();
    }
    if (areAllEmpty && !hasSentRequest) {
      checkCaches();
      // A majority with permits elects a leader, so no store gets one until none refuses.
      for (Inventory.Entry store : stores) {
        if (statuses.containsKey(store.name()) && !sendInitRequest(store, true)) {
          return Optional.empty();
        }
      }
    }
    for (Inventory.Entry store : stores) {
      JsonNode status = statuses.get(store.name());
      if (status != null && (areAllEmpty || status.path("leader").asBoolean(false))) {
        hasSentRequest = true;
        var _ = sendInitRequest(store, false);
      }
    }
    return Optional.empty();
  }

  private Result recordHistory(String history, Optional<String> recorded) throws IOException {
    if (recorded.equals(Optional.of(history))) {
      return new Result(history, Action.NONE);
    }
    if (recorded.isPresent()
        && getRestoreTime(history).compareTo(getRestoreTime(recorded.get())) <= 0) {
      throw createLoss(
          "the stores have history=%s, but authority/ has history=%s"
              .formatted(history, recorded.get()));
    }
    authority.writeHistory(history);
    return new Result(history, hasSentRequest ? Action.BEGUN : Action.RECORDED);
  }

  private static String getRestoreTime(String history) {
    return history.substring(history.length() - RESTORE_TIME_DIGIT_COUNT);
  }

  private static boolean isEmpty(JsonNode storeStatus) {
    return Stream.of("/raft/last_log_index", "/raft/applied_index")
        .allMatch(pointer -> storeStatus.at(pointer).asLong(-1) == 0);
  }

  private static boolean arePeersIn(JsonNode storeStatus, Set<String> names) {
    return storeStatus
        .path("configured_stores")
        .valueStream()
        .allMatch(name -> names.contains(name.asString()));
  }

  /** A cache remembers a history that began before it could be recorded. */
  private void checkCaches() throws IOException {
    for (var cache : readStatuses(listNodes(Role.CENTRAL, Role.REGION)).entrySet()) {
      if (cache.getValue().path("history").isString()) {
        throw createLoss(
            "every store is empty, but node=%s has history=%s"
                .formatted(cache.getKey(), cache.getValue().path("history").asString()));
      }
    }
  }

  /** Returns whether the store responded. */
  private boolean sendInitRequest(Inventory.Entry store, boolean checkOnly) throws IOException {
    Optional<String> rejection;
    try {
      rejection = NodeProbe.sendInitRequest(store.url(), token, sockets, checkOnly);
    } catch (IOException e) {
      failures.put(store.name(), e.toString());
      return false;
    }
    if (rejection.isPresent()) {
      throw createLoss("every store is empty, but " + rejection.get());
    }
    return true;
  }

  private List<Inventory.Entry> listNodes(Role... roles) {
    return nodes.stream().filter(node -> List.of(roles).contains(Role.parse(node.role()))).toList();
  }

  /** Asks concurrently, and omits the nodes that do not respond. */
  private Map<String, JsonNode> readStatuses(List<Inventory.Entry> targets) {
    Map<String, JsonNode> statuses = new ConcurrentSkipListMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Inventory.Entry node : targets) {
        executor.execute(() -> {
          try {
            statuses.put(node.name(), NodeProbe.readStatus(node.url(), token, sockets).status());
            failures.remove(node.name());
          } catch (IOException e) {
            failures.put(node.name(), e.toString());
          }
        });
      }
    }
    return statuses;
  }

  private static IOException createLoss(String evidence) {
    return new IOException(
        evidence + "; follow \"Stores that lost their data\" in docs/operations.md");
  }
}
