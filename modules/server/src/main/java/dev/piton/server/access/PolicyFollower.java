package dev.piton.server.access;

import dev.piton.api.Policy;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.api.policy.PolicyService;
import dev.piton.client.HttpRepository;
import dev.piton.client.transport.Endpoint;
import dev.piton.config.Role;
import dev.piton.io.BackgroundThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cache's policy as new as that of its upstream, by long polls. A shared cache probes its
 * upstream anyway, so its one poll fails over. That would make each idle host probe four times a
 * second, so a host waits on three region caches at once instead. Thread-safe.
 */
public final class PolicyFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyFollower.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(400);
  private static final int HOST_POLL_COUNT = 3;

  private final HttpRepository upstream;
  private final PolicyHolder policies;
  private final boolean isHost;
  private final Runnable confirmationListener;
  private final Set<Endpoint> polledNodes = ConcurrentHashMap.newKeySet();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean hasFirstOutcome;
  private volatile boolean isClosed;

  /** Whether the policy is the upstream's, as of its last contact or of an intact record. */
  private volatile boolean isConfirmed;

  private volatile Supplier<Optional<String>> rejection = Optional::empty;

  /**
   * Also has {@code registry} serve the policy downstream.
   *
   * @param isRecorded whether {@code policies} has the policy of the node's last run
   * @param confirmationListener runs whenever the upstream has confirmed the policy after a gap
   */
  public PolicyFollower(
      Role role,
      HttpRepository upstream,
      PolicyHolder policies,
      ServiceRegistry registry,
      boolean isRecorded,
      Runnable confirmationListener) {
    this.confirmationListener = confirmationListener;
    this.isConfirmed = isRecorded;
    this.isHost = role == Role.HOST;
    this.upstream = upstream;
    this.policies = policies;
    PolicyService.addFollowerHandlers(registry, policies);
    PolicyService.CHANGES.forEach(method -> addChangeHandler(registry, method));
    addChangeHandler(registry, PolicyChange.APPLY);
    for (int index = 0; index < (isHost ? HOST_POLL_COUNT : 1); index++) {
      threads.add(BackgroundThreads.startLoop("policy-follower", this::followUpstream));
    }
  }

  /** A change holds on each node that forwards it by the time of its response. */
  private <Q> void addChangeHandler(ServiceRegistry registry, ServiceMethod<Q, Policy> method) {
    registry.addHandler(
        method,
        (caller, request) -> {
          Policy policy = method.call(upstream, caller, request);
          policies.adoptPolicy(policy);
          return policy;
        });
  }

  /** {@code newRejection} returns why the upstream rejects this joined host, if it does. */
  public void setRejection(Supplier<Optional<String>> newRejection) {
    rejection = newRejection;
  }

  /** Takes the current policy for the upstream's. */
  public void confirmPolicy() {
    isConfirmed = true;
  }

  /** Returns why this node cannot enforce the policy, and so must serve no one. */
  public Optional<String> findRefusal() {
    Optional<String> reason = rejection.get();
    return reason.isPresent() || isConfirmed
        ? reason
        : Optional.of(
            "this cache has no intact copy of the policy, and has yet to reach its upstream");
  }

  /** Returns whether the first request to the upstream has ended. */
  public boolean hasFirstOutcome() {
    return hasFirstOutcome;
  }

  /** A short poll follows each failure, since it is admitted even if watches fill the upstream. */
  private void followUpstream() {
    boolean isCurrent = false;
    while (!isClosed) {
      try {
        long version = policies.getPolicy().version();
        isCurrent &= isConfirmed;
        (isCurrent ? awaitPolicy(version) : PolicyService.POLL.call(upstream, version))
            .ifPresent(policies::adoptPolicy);
        if (!isCurrent) {
          confirmPolicy();
          confirmationListener.run();
        }
        isCurrent = true;
      } catch (RuntimeException e) {
        LOG.debug("cannot read the upstream's policy: {}", e.toString());
        isCurrent = false;
        if (rejection.get().isPresent()) {
          isConfirmed = false;
        }
      }
      hasFirstOutcome = true;
      if (!isCurrent) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  private Optional<Policy> awaitPolicy(long version) {
    if (!isHost) {
      return PolicyService.AWAIT.call(upstream, version);
    }
    for (Endpoint node : upstream.listUsableNodes()) {
      if (polledNodes.add(node)) {
        try {
          return upstream.callNode(node, PolicyService.AWAIT, version);
        } finally {
          polledNodes.remove(node);
        }
      }
    }
    // The other threads poll every node that is not down.
    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    return Optional.empty();
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }
}
