package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/stores/*}. Caches and followers forward a request to the leader. Thread-safe. */
public final class MembershipEndpoints {
  /** Below the time for which {@link PitonClient#postJson} waits. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(100);

  /** For a running voter to sync what is already committed. */
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(3);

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

  public static List<Route> createStoreRoutes(NodeConfig config, Store store, StorePeers peers) {
    return createRoutes(new MembershipEndpoints(config, store, peers)::routeOperation);
  }

  public static List<Route> createCacheRoutes(PitonClient upstream) {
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
    var _ = store.readMain(); // A deposed leader must not respond from its old configuration.
    String leaderId = getLeaderId();
    if (!leaderId.equals(config.name())) {
      return operation.sendRequest(peers.getClient(leaderId), caller, name);
    }
    ReplicatedLog log = store.getLog();
    awaitChange(
        switch (operation) {
          case LIST -> CompletableFuture.completedFuture(null);
          case ADD -> log.addVoter(requireAddable(peers.getConfiguredVoter(requireName(name))));
          case REMOVE -> log.removeVoter(requireRemovable(requireKnownStore(requireName(name))));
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

  /**
   * An addition that makes the number of voters odd lets one more of them lose its data. If a voter
   * had missed the earlier changes, it and those that are restored from images could be a whole
   * earlier membership.
   */
  private Voter requireAddable(Voter voter) {
    List<String> voters = listVoterNames();
    if (voters.size() % 2 == 1 || voters.contains(voter.nodeId())) {
      return voter;
    }
    long commitIndex = store.getLog().getStatus().commitIndex();
    List<String> staleNames = new ArrayList<>(voters);
    staleNames.remove(config.name());
    Deadline deadline = Deadline.after(SYNC_TIMEOUT);
    while (true) {
      for (NodeStatus status : peers.readStatuses(staleNames)) {
        LogStatus log = status.raft();
        if (log != null && Math.min(log.appliedIndex(), log.lastLogIndex()) >= commitIndex) {
          staleNames.remove(status.name());
        }
      }
      if (staleNames.isEmpty()) {
        return voter;
      }
      if (deadline.isExpired()) {
        throw PitonException.invalidRequest(
            "growing to %d voters needs every voter to be current; first start, repair or remove stores=%s"
                .formatted(voters.size() + 1, staleNames));
      }
      Deadline.after(SYNC_TIMEOUT.dividedBy(30)).sleepUntilExpired();
    }
  }

  /** Rejects a removal that would stop main, and leave no quorum that could undo it. */
  private String requireRemovable(String name) {
    List<String> voters = listVoterNames();
    if (name.equals(config.name()) || !voters.contains(name)) {
      return name; // The log rejects the first, and has nothing to do for the second.
    }
    List<String> followers =
        voters.stream()
            .filter(voter -> !voter.equals(name) && !voter.equals(config.name()))
            .toList();
    List<String> unhealthyNames = new ArrayList<>(followers);
    for (NodeStatus status : peers.readStatuses(followers)) {
      if (status.ready()
          && status.raft() != null
          && config.name().equals(status.raft().leaderId())) {
        unhealthyNames.remove(status.name());
      }
    }
    int remainingCount = voters.size() - 1;
    if (remainingCount - unhealthyNames.size() <= remainingCount / 2) {
      throw PitonException.invalidRequest(
          "removing store=%s would leave %d voters without a healthy majority; first repair or remove stores=%s"
              .formatted(name, remainingCount, unhealthyNames));
    }
    return name;
  }

  /** Rejects a misspelled name, whose removal would otherwise appear to succeed. */
  private String requireKnownStore(String name) {
    return listVoterNames().contains(name) ? name : peers.getConfiguredVoter(name).nodeId();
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
