package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.config.StoreLayout;
import dev.piton.consensus.ConsensusException;
import dev.piton.consensus.LogStatus;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
    Membership runOperation(
        Membership.Operation operation, Caller caller, Membership.Request request);
  }

  private final NodeConfig config;
  private final Store store;
  private final StorePeers peers;

  /** The operations that this store has finished as the leader, with any outcome. */
  private final AtomicLong operationCount = new AtomicLong();

  private Future<?> lastVoterChange = CompletableFuture.completedFuture(null);

  private MembershipEndpoints(NodeConfig config, Store store, StorePeers peers) {
    this.config = config;
    this.store = store;
    this.peers = peers;
  }

  public static List<Route> createStoreRoutes(NodeConfig config, Store store, StorePeers peers) {
    return createRoutes(new MembershipEndpoints(config, store, peers)::routeOperation);
  }

  public static List<Route> createCacheRoutes(PitonClient upstream) {
    return createRoutes(
        (operation, caller, request) -> operation.forwardRequest(upstream, caller, request));
  }

  private static List<Route> createRoutes(Handler handler) {
    return Stream.of(Membership.Operation.values())
        .map(operation ->
            Route.ofPost(
                operation.getPath(),
                RequestClass.LAND,
                exchange -> {
                  Membership.Request request = exchange.readAdminBody(Membership.Request.class);
                  Membership membership =
                      handler.runOperation(operation, exchange.getCaller(), request);
                  exchange.setOutcome(
                      "leader=" + membership.leader() + " voters=" + membership.voters());
                  exchange.sendJson(membership);
                }))
        .toList();
  }

  private Membership routeOperation(
      Membership.Operation operation, Caller caller, Membership.Request request) {
    var _ = store.readMain(); // A deposed leader must not respond from its old configuration.
    String leaderId = getLeaderId();
    if (!leaderId.equals(config.name())) {
      return operation.forwardRequest(peers.getClient(leaderId), caller, request);
    }
    if (operation != Membership.Operation.LIST
        && (hasCurrentVersion(request) || !isSatisfied(operation, request))) {
      requireCurrentVersion(request);
      awaitChange(startChange(operation, request, prepareChange(operation, request)));
    }
    List<String> voters = listVoterNames();
    return new Membership(
        getLeaderId(), voters, formatVersion(), peers.getLayout(voters).describeTolerance());
  }

  private String formatTermPrefix() {
    return store.getLog().getStatus().term() + ".";
  }

  private String formatVersion() {
    return formatTermPrefix() + operationCount.get();
  }

  private boolean hasCurrentVersion(Membership.Request request) {
    return request.expectedVersion() == null || request.expectedVersion().equals(formatVersion());
  }

  private void requireCurrentVersion(Membership.Request request) {
    if (!hasCurrentVersion(request)) {
      // Clients of 0.6.0 compare this message.
      throw new PitonException(
          ErrorCode.INVALID_REQUEST,
          ErrorReason.STALE_VERSION,
          "another operation or an election has followed expected_version",
          null);
    }
  }

  /**
   * Returns whether the requested state holds, as it does for a repetition of a request that
   * succeeded.
   */
  private synchronized boolean isSatisfied(
      Membership.Operation operation, Membership.Request request) {
    String name = request.name();
    return switch (operation) {
      case LIST -> true;
      case ADD -> lastVoterChange.isDone() && listVoterNames().contains(requireName(name));
      case REMOVE ->
          lastVoterChange.isDone()
              && !listVoterNames().contains(requireKnownStore(requireName(name)));
      case HANDOVER ->
          name == null
              ? !requireNonNull(request.expectedVersion()).startsWith(formatTermPrefix())
              : name.equals(config.name());
    };
  }

  /**
   * Checks the preconditions. A rejection is final, so it also invalidates copies of the request.
   */
  private Supplier<CompletableFuture<Void>> prepareChange(
      Membership.Operation operation, Membership.Request request) {
    String name = request.name();
    ReplicatedLog log = store.getLog();
    try {
      if (operation == Membership.Operation.ADD) {
        Voter voter = requireAddable(peers.getConfiguredVoter(requireName(name)));
        checkLayout(request, voters -> voters.add(voter.nodeId()));
        return () -> log.addVoter(voter);
      } else if (operation == Membership.Operation.REMOVE) {
        String voterName = requireRemovable(requireKnownStore(requireName(name)));
        checkLayout(request, voters -> voters.remove(voterName));
        return () -> log.removeVoter(voterName);
      }
      String successorName = name == null ? null : requireKnownStore(name);
      return () -> log.transferLeadership(successorName);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.INVALID_REQUEST) {
        operationCount.incrementAndGet();
      }
      throw e;
    }
  }

  private void checkLayout(Membership.Request request, Consumer<Set<String>> change) {
    Set<String> voters = new HashSet<>(listVoterNames());
    StoreLayout previous = peers.getLayout(voters);
    change.accept(voters);
    Optional<String> regression = peers.getLayout(voters).findRegression(previous);
    if (regression.isPresent() && !Boolean.TRUE.equals(request.allowRegionMajority())) {
      throw PitonException.invalidRequest(regression.get());
    }
  }

  private synchronized Future<?> startChange(
      Membership.Operation operation,
      Membership.Request request,
      Supplier<CompletableFuture<Void>> change) {
    boolean changesVoters = operation != Membership.Operation.HANDOVER;
    if (changesVoters && !lastVoterChange.isDone()) {
      throw PitonException.unavailable("another membership change is in progress");
    }
    requireCurrentVersion(request);
    Future<?> result = change.get().whenComplete((_, _) -> operationCount.incrementAndGet());
    if (changesVoters) {
      lastVoterChange = result;
    }
    return result;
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
    List<String> staleNames =
        awaitFollowers(
            voters.stream().filter(name -> !name.equals(config.name())).toList(), 0, _ -> true);
    if (!staleNames.isEmpty()) {
      throw new PitonException(
          ErrorCode.INVALID_REQUEST,
          ErrorReason.VOTER_NOT_CURRENT,
          "growing to %d voters needs every voter to be current; first start, repair or remove stores=%s"
              .formatted(voters.size() + 1, staleNames),
          null);
    }
    return voter;
  }

  /**
   * Returns those of {@code names} that fail {@code condition} or lack a committed entry, once at
   * most {@code toleratedCount} do or after a timeout.
   */
  private List<String> awaitFollowers(
      List<String> names, int toleratedCount, Predicate<NodeStatus> condition) {
    long commitIndex = store.getLog().getStatus().commitIndex();
    List<String> staleNames = new ArrayList<>(names);
    Deadline deadline = Deadline.after(SYNC_TIMEOUT);
    while (true) {
      for (NodeStatus status : peers.readStatuses(staleNames)) {
        LogStatus log = status.raft();
        if (log != null
            && Math.min(log.appliedIndex(), log.lastLogIndex()) >= commitIndex
            && condition.test(status)) {
          staleNames.remove(status.name());
        }
      }
      if (staleNames.size() <= toleratedCount || deadline.isExpired()) {
        return staleNames;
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
    store.commitEmptyEntry(); // An idle follower with a hung disk is ready.
    int remainingCount = voters.size() - 1;
    int toleratedCount = (remainingCount - 1) / 2;
    List<String> unhealthyNames = awaitFollowers(followers, toleratedCount, NodeStatus::ready);
    if (unhealthyNames.size() > toleratedCount) {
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
