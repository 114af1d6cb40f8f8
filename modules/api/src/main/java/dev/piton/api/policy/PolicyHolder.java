package dev.piton.api.policy;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.Redactions;
import dev.piton.model.StoredObject;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The newest policy that a node has seen of one history. It never goes back. Thread-safe. */
public final class PolicyHolder {
  private record State(Policy policy, CompletableFuture<Boolean> replaced) {}

  private volatile State state = new State(Policy.EMPTY, new CompletableFuture<>());
  private Consumer<Policy> recorder = _ -> {};
  private volatile Consumer<Caller> tokenCheck = _ -> {};
  private volatile Supplier<Optional<String>> refusal = Optional::empty;

  /** {@code check} throws if the caller's token has expired, or its signing key is revoked. */
  public void setTokenCheck(Consumer<Caller> check) {
    tokenCheck = check;
  }

  /** {@code newRefusal} returns why the node cannot enforce the policy, if it cannot. */
  public void setRefusal(Supplier<Optional<String>> newRefusal) {
    refusal = newRefusal;
  }

  public Optional<String> findRefusal() {
    return refusal.get();
  }

  /** Throws unless {@code caller} may write now, under {@code policy}. */
  public void checkWriter(Caller caller, Policy policy) {
    policy.checkNotRevoked(caller);
    if (caller.info() != null) {
      tokenCheck.accept(caller);
    }
  }

  /**
   * Returns a sink that throws REDACTED in place of an object that is redacted when its turn comes,
   * since a fetch can outlast a change of the policy.
   */
  public Consumer<StoredObject> guardSink(Consumer<StoredObject> sink) {
    return Redactions.guardSink(() -> getPolicy().redactions(), sink);
  }

  public Policy getPolicy() {
    return state.policy();
  }

  /** {@code newRecorder} gets the current policy, and each later one before it takes effect. */
  public synchronized void setRecorder(Consumer<Policy> newRecorder) {
    recorder = newRecorder;
    recorder.accept(getPolicy());
  }

  /** Ignores {@code policy} unless it is newer. */
  public synchronized void adoptPolicy(Policy policy) {
    State old = state;
    if (policy.version() > old.policy().version()) {
      recorder.accept(policy);
      state = new State(policy, new CompletableFuture<>());
      old.replaced().complete(true);
    }
  }

  /** Returns a policy that is newer than {@code knownVersion}, or nothing at the deadline. */
  public Optional<Policy> awaitNewerPolicy(long knownVersion, Deadline deadline) {
    State current = state;
    while (current.policy().version() <= knownVersion) {
      if (!deadline.awaitCompletion(current.replaced())) {
        return Optional.empty();
      }
      current = state;
    }
    return Optional.of(current.policy());
  }
}
