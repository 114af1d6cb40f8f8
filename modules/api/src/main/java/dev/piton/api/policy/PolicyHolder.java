package dev.piton.api.policy;

import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The newest policy that a node has seen of one history. It never goes back. Thread-safe. */
public final class PolicyHolder {
  private record State(Policy policy, CompletableFuture<Boolean> replaced) {}

  private volatile State state = new State(Policy.EMPTY, new CompletableFuture<>());
  private Consumer<Policy> recorder = _ -> {};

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
