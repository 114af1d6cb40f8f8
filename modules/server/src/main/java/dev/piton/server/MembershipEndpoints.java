package dev.piton.server;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Route;
import dev.piton.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/stores/*}. Caches and followers forward a request to the leader. Thread-safe. */
final class MembershipEndpoints {
  /** Below the time for which {@link PitonClient#postJson} waits. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(100);

  @FunctionalInterface
  private interface Handler {
    Membership runOperation(Membership.Operation operation, Caller caller, @Nullable String name);
  }

  private final NodeConfig config;
  private final Store store;
  private final StorePeers peers;

  private MembershipEndpoints(NodeConfig config, Store store, StorePeers peers) {
    this.config = config;
    this.store = store;
    this.peers = peers;
  }

  static List<Route> createStoreRoutes(NodeConfig config, Store store, StorePeers peers) {
    return createRoutes(new MembershipEndpoints(config, store, peers)::routeOperation);
  }

  static List<Route> createCacheRoutes(PitonClient upstream) {
    return createRoutes((operation, caller, name) -> operation.sendRequest(upstream, caller, name));
  }

  private static List<Route> createRoutes(Handler handler) {
    return Stream.of(Membership.Operation.values())
        .map(operation ->
            Route.ofPost(
                operation.getPath(),
                RequestClass.LAND,
                exchange -> {
                  String name = exchange.readAdminBody(Membership.Request.class).name();
                  Membership membership =
                      handler.runOperation(operation, exchange.getCaller(), name);
                  exchange.setOutcome(
                      "leader=" + membership.leader() + " voters=" + membership.voters());
                  exchange.sendJson(membership);
                }))
        .toList();
  }

  private Membership routeOperation(
      Membership.Operation operation, Caller caller, @Nullable String name) {
    var _ = store.readMain(); // A deposed leader must not answer from its old configuration.
    String leaderId = getLeaderId();
    if (!leaderId.equals(config.name())) {
      return operation.sendRequest(peers.getClient(leaderId), caller, name);
    }
    ReplicatedLog log = store.getLog();
    awaitChange(
        switch (operation) {
          case LIST -> CompletableFuture.completedFuture(null);
          case ADD -> log.addVoter(getConfiguredVoter(requireName(name)));
          case REMOVE -> log.removeVoter(requireKnownStore(requireName(name)));
          case HANDOVER -> log.transferLeadership(name == null ? null : requireKnownStore(name));
        });
    return new Membership(getLeaderId(), listVoterNames());
  }

  private String getLeaderId() {
    return store
        .getLog()
        .getLeaderId()
        .orElseThrow(
            () -> PitonException.unavailable("store=" + config.name() + " knows no leader"));
  }

  private List<String> listVoterNames() {
    return store.getLog().getStatus().voters().stream().map(Voter::nodeId).sorted().toList();
  }

  /** A store that its peers cannot look up would receive no forwarded write once it leads. */
  private Voter getConfiguredVoter(String name) {
    return StoreBackend.listConfiguredVoters(config).stream()
        .filter(voter -> voter.nodeId().equals(name))
        .findFirst()
        .orElseThrow(() ->
            PitonException.invalidRequest(
                "store=%s is not in the configuration that leader=%s started with"
                    .formatted(PitonException.quoteValue(name), config.name())));
  }

  /** Refuses a misspelled name, whose removal would otherwise appear to succeed. */
  private String requireKnownStore(String name) {
    return listVoterNames().contains(name) ? name : getConfiguredVoter(name).nodeId();
  }

  private static String requireName(@Nullable String name) {
    if (name == null) {
      throw PitonException.invalidRequest("the body has no name");
    }
    return name;
  }

  private static void awaitChange(Future<?> change) {
    try {
      change.get(CHANGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ConsensusException failure
          && failure.getReason() == ConsensusException.Reason.INVALID_REQUEST) {
        throw PitonException.invalidRequest(String.valueOf(failure.getMessage()));
      }
      throw PitonException.unavailable(
          String.valueOf(requireNonNull(e.getCause()).getMessage()), e);
    } catch (TimeoutException e) {
      throw PitonException.unavailable(
          "the change is still in progress after " + CHANGE_TIMEOUT.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while the change is in progress", e);
    }
  }
}
