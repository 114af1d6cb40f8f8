package dev.piton.server.access;

import dev.piton.api.Policy;
import dev.piton.api.Repository;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.api.policy.PolicyService;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a cache's policy as new as that of its upstream. Thread-safe. */
public final class PolicyFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyFollower.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(400);

  private final Repository upstream;
  private final PolicyHolder policies;
  private final Thread thread =
      Thread.ofPlatform().name("policy-follower").daemon().unstarted(this::followUpstream);
  private volatile boolean hasFirstOutcome;
  private volatile boolean isClosed;

  /** Also has {@code registry} serve the policy downstream. */
  public PolicyFollower(Repository upstream, PolicyHolder policies, ServiceRegistry registry) {
    this.upstream = upstream;
    this.policies = policies;
    PolicyService.addFollowerHandlers(registry, policies);
    PolicyService.CHANGES.forEach(method -> addChangeHandler(registry, method));
    thread.start();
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

  /** Returns whether the first request to the upstream has ended. */
  public boolean hasFirstOutcome() {
    return hasFirstOutcome;
  }

  /** A short poll follows each failure, since it is admitted even if watches fill the upstream. */
  private void followUpstream() {
    boolean isCurrent = false;
    while (!isClosed) {
      try {
        (isCurrent ? PolicyService.AWAIT : PolicyService.POLL)
            .call(upstream, policies.getPolicy().version())
            .ifPresent(policies::adoptPolicy);
        isCurrent = true;
      } catch (RuntimeException e) {
        LOG.debug("cannot read the upstream's policy: {}", e.toString());
        isCurrent = false;
      }
      hasFirstOutcome = true;
      if (!isCurrent) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
