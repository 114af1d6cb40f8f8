package dev.piton.store.policy;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.TrustRule;
import dev.piton.api.policy.PolicyService;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.UpdatePolicyCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.Storage;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles {@link PolicyService} on a store. One change runs at a time. Thread-safe. */
public final class PolicyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyWriter.class);

  private final Storage storage;
  private final LogClient logClient;

  /** Held until the outcome of a proposal, which can outlast its request. */
  private final Semaphore changePermit = new Semaphore(1, true);

  public PolicyWriter(Storage storage, LogClient logClient) {
    this.storage = storage;
    this.logClient = logClient;
  }

  public void addHandlers(ServiceRegistry registry) {
    Redactor redactor = new Redactor(storage, logClient);
    registry.addHandler(PolicyService.READ, (caller, _) -> readPolicy(caller));
    registry.addHandler(
        PolicyService.PREPARE_REDACTION,
        (caller, ids) -> redactor.prepareRedaction(readPolicy(caller), ids));
    addChange(
        registry,
        PolicyService.REVOKE_TOKEN,
        (old, id) -> old.withRevocations(old.revocations().addTokenId(id)));
    addChange(
        registry,
        PolicyService.REVOKE_SUBJECT,
        (old, subject) ->
            old.withRevocations(
                old.revocations()
                    .addSubject(subject, logClient.readTime().toInstant().toEpochMilli())));
    addChange(registry, PolicyService.ADD_RULE, PolicyWriter::addRule);
    addChange(registry, PolicyService.REMOVE_RULE, PolicyWriter::removeRule);
    addChange(registry, PolicyService.REDACT, redactor::redactBlobs);
    addChange(registry, PolicyService.UNREDACT, redactor::unredactBlobs);
  }

  private <Q> void addChange(
      ServiceRegistry registry,
      ServiceMethod<Q, Policy> method,
      BiFunction<Policy, Q, Policy> change) {
    registry.addHandler(
        method,
        (caller, request) -> {
          Policy policy = changePolicy(caller, old -> change.apply(old, request));
          LOG.info(
              "subject={} has called method={} for policy_version={}: {}",
              caller.subject(),
              method.name(),
              policy.version(),
              request);
          return policy;
        });
  }

  private static Policy addRule(Policy old, TrustRule rule) {
    rule.checkIsValid();
    Policy next = old.withRule(rule);
    Limits.checkLimit("rule count", next.rules().size(), Policy.MAX_RULE_COUNT);
    return next;
  }

  private static Policy removeRule(Policy old, String name) {
    if (old.findRule(name) == null) {
      throw PitonException.notFound("rule=" + PitonException.quoteValue(name) + " does not exist");
    }
    return old.withoutRule(name);
  }

  private Policy readPolicy(Caller caller) {
    caller.checkIsAdmin();
    logClient.awaitReadIndex();
    return storage.getPolicies().readPolicy();
  }

  private Policy changePolicy(Caller caller, UnaryOperator<Policy> change) {
    caller.checkIsAdmin();
    if (!Deadline.after(LogClient.LEADER_TIMEOUT).acquirePermits(changePermit, 1)) {
      throw PitonException.overloaded("another change of the policy is in progress");
    }
    CompletableFuture<Outcome> outcome = CompletableFuture.completedFuture(Outcome.REJECTED);
    Policy next;
    try {
      OptionalLong term = logClient.getLeaderTerm();
      Policy old = readPolicy(caller);
      old.checkNotRevoked(caller);
      next = change.apply(old);
      byte[] encoded = Policy.CODEC.encode(next);
      Limits.checkLimit("policy size_bytes", encoded.length, Policy.MAX_ENCODED_BYTES);
      logClient.getFence().announcePolicy(next);
      // An admin may revoke the token of this request.
      outcome =
          logClient.proposeEntry(
              term, new UpdatePolicyCommand(old.version(), encoded), null, _ -> true);
    } finally {
      var _ = outcome.thenRunAsync(this::endChange, Thread::startVirtualThread);
    }
    LogClient.awaitApplied(outcome, LogClient.COMMIT_TIMEOUT);
    return next;
  }

  private void endChange() {
    logClient.getFence().announcePolicy(null);
    changePermit.release();
  }
}
