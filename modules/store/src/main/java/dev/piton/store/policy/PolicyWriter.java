package dev.piton.store.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Caller;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.MergeSources;
import dev.piton.api.Policy;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.TrustRule;
import dev.piton.api.TrustRules;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.UpdatePolicyCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.Storage;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles {@link PolicyService} on a store. One change runs at a time. Thread-safe. */
public final class PolicyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyWriter.class);

  @FunctionalInterface
  private interface Effect<Q> {
    Policy apply(Policy old, Q request, @Nullable Instant senderTime);
  }

  /**
   * @param target names what a request changes; the order of requests matters only for one target
   */
  private record Operation<Q>(
      ServiceMethod<Q, Policy> method, Function<Q, String> target, Effect<Q> effect) {}

  private final Storage storage;
  private final LogClient logClient;
  private final Redactor redactor;

  /** Held until the outcome of a proposal, which can outlast its request. */
  private final Semaphore changePermit = new Semaphore(1, true);

  public PolicyWriter(Storage storage, LogClient logClient) {
    this.storage = storage;
    this.logClient = logClient;
    this.redactor = new Redactor(storage, logClient);
  }

  public void addHandlers(ServiceRegistry registry) {
    registry.addHandler(
        MergeSources.RECORD,
        (_, merges) -> {
          redactor.recordMerges(merges);
          return true;
        });
    registry.addHandler(
        PolicyChange.READ_BASE,
        (caller, _) ->
            new PolicyChange.Base(
                readPolicy(caller), logClient.getClusterVersion() >= ClusterVersion.V8));
    registry.addHandler(
        PolicyService.PREPARE_REDACTION,
        (caller, ids) -> redactor.prepareRedaction(readPolicy(caller), ids));
    List<Operation<?>> operations =
        List.of(
            new Operation<>(
                PolicyService.REVOKE_TOKEN,
                id -> "token " + id,
                (old, id, _) -> old.withRevocations(old.revocations().addTokenId(id))),
            new Operation<>(
                PolicyService.REVOKE_SUBJECT,
                subject -> "subject " + subject,
                (old, subject, senderTime) ->
                    old.withRevocations(
                        old.revocations()
                            .addSubject(
                                subject,
                                RevocationTime.chooseTime(logClient, senderTime).toEpochMilli()))),
            new Operation<>(
                PolicyService.ADD_RULE,
                rule -> "rule " + rule.name(),
                (old, rule, _) -> addRule(old, rule)),
            new Operation<>(
                PolicyService.REMOVE_RULE,
                name -> "rule " + name,
                (old, name, _) -> old.withoutRule(name)),
            new Operation<>(
                PolicyService.REDACT,
                _ -> "redactions",
                (old, ids, _) -> redactor.redactBlobs(old, ids)),
            new Operation<>(
                PolicyService.UNREDACT,
                _ -> "redactions",
                (old, ids, _) -> redactor.unredactBlobs(old, ids)));
    operations.forEach(operation -> addPlainHandler(registry, operation));
    registry.addHandler(
        PolicyChange.APPLY,
        (caller, change) ->
            applyChange(
                caller,
                operations.stream()
                    .filter(operation -> operation.method().name().equals(change.method()))
                    .findFirst()
                    .orElseThrow(() ->
                        PitonException.invalidRequest(
                            "method="
                                + PitonException.quoteValue(change.method())
                                + " is no change of the policy")),
                change));
  }

  /** Makes the redacted chunks readable that a newly stored blob has too. Its sender had them. */
  public void releaseSharedChunks() {
    var _ =
        commitChange(old -> {
          Policy next = redactor.releaseSharedChunks(old);
          return next.version() == old.version()
              ? old
              : next.withLogEntry(PolicyChange.createId(), 0);
        });
  }

  /** Serves a sender of release 0.7.0, whose request has neither an id nor a base. */
  private <Q> void addPlainHandler(ServiceRegistry registry, Operation<Q> operation) {
    registry.addHandler(
        operation.method(), (caller, request) -> runOperation(caller, operation, request, null));
  }

  private <Q> Policy applyChange(Caller caller, Operation<Q> operation, PolicyChange change) {
    caller.checkIsAdmin();
    return runOperation(
        caller,
        operation,
        operation.method().requestCodec().decodeRequest(change.request()),
        change);
  }

  private <Q> Policy runOperation(
      Caller caller, Operation<Q> operation, Q request, @Nullable PolicyChange change) {
    long targetHash =
        Digest.compute(operation.target().apply(request).getBytes(UTF_8)).word2() & Long.MAX_VALUE;
    AtomicBoolean isRuleAbsent = new AtomicBoolean();
    Policy policy =
        changePolicy(
            caller,
            old -> {
              if (change != null && old.log().hasChange(change.changeId())) {
                return old;
              }
              if (change != null
                  && !old.log().isUnchanged(targetHash, change.baseVersion(), old.version())) {
                throw new PitonException(
                    ErrorCode.CONFLICT,
                    "another change of the policy has followed policy_version="
                        + change.baseVersion());
              }
              Policy next =
                  operation
                      .effect()
                      .apply(
                          old,
                          request,
                          change == null ? null : Instant.ofEpochMilli(change.timeMillis()));
              isRuleAbsent.set(
                  operation.method().equals(PolicyService.REMOVE_RULE)
                      && next.rules().equals(old.rules())
                      && next.unconfirmedRules().equals(old.unconfirmedRules()));
              return next.withLogEntry(
                  change == null ? PolicyChange.createId() : change.changeId(), targetHash);
            });
    LOG.info(
        "subject={} has called method={} for policy_version={}: {}",
        caller.subject(),
        operation.method().name(),
        policy.version(),
        request);
    // The removal is recorded all the same, so that it overtakes an addition that is still under
    // way.
    if (isRuleAbsent.get()) {
      throw PitonException.notFound(
          "rule=" + PitonException.quoteValue(request.toString()) + " does not exist");
    }
    return policy;
  }

  private Policy addRule(Policy old, TrustRule rule) {
    rule.checkIsValid();
    Policy next = old.withRule(rule);
    Limits.checkLimit("rule count", next.rules().size(), Policy.MAX_RULE_COUNT);
    if (TrustRules.needsReferences(next.rules())) {
      logClient.requireClusterVersion(ClusterVersion.V8, "a policy with such large key sets");
    }
    return next;
  }

  private Policy readPolicy(Caller caller) {
    caller.checkIsAdmin();
    logClient.awaitReadIndex();
    return storage.getPolicies().readPolicy();
  }

  private Policy changePolicy(Caller caller, UnaryOperator<Policy> change) {
    caller.checkIsAdmin();
    return commitChange(old -> {
      logClient.getFence().checkWriter(caller, old);
      return change.apply(old);
    });
  }

  private Policy commitChange(UnaryOperator<Policy> change) {
    if (!Deadline.after(LogClient.LEADER_TIMEOUT).acquirePermits(changePermit, 1)) {
      throw PitonException.overloaded("another change of the policy is in progress");
    }
    CompletableFuture<Outcome> outcome = CompletableFuture.completedFuture(Outcome.REJECTED);
    Policy next;
    try {
      OptionalLong term = logClient.getLeaderTerm();
      logClient.awaitReadIndex();
      Policy old = storage.getPolicies().readPolicy();
      next = change.apply(old);
      if (next.version() == old.version()) {
        return old;
      }
      next.checkSizes(old);
      byte[] encoded = Policy.CODEC.encode(next);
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
