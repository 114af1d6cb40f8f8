package dev.piton.consensus.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops elections that may count a lost vote.
 *
 * <p>A replica that recovers without a response from some peer cannot know whether that peer is a
 * candidate that holds its vote. So the replicas that did respond deny that peer their votes until
 * they have probed it themselves, and then for every term up to the one that it reported.
 * Thread-safe.
 */
final class VoteFence {
  /** The highest denied term by candidate; an absent candidate is denied. Null denies nobody. */
  private @Nullable Map<String, Long> deniedTerms;

  private long generation;

  /** Denies every candidate that is not in {@code responderIds}. */
  synchronized void fenceAllExcept(Set<String> responderIds) {
    generation++;
    Map<String, Long> retained = new HashMap<>();
    for (String nodeId : responderIds) {
      Long deniedTerm = deniedTerms == null ? Long.valueOf(0) : deniedTerms.get(nodeId);
      if (deniedTerm != null) {
        retained.put(nodeId, deniedTerm);
      }
    }
    deniedTerms = retained;
  }

  synchronized boolean allowsVote(String candidateId, long term) {
    return deniedTerms == null || term > deniedTerms.getOrDefault(candidateId, Long.MAX_VALUE);
  }

  synchronized boolean isFenced(String nodeId) {
    return deniedTerms != null && !deniedTerms.containsKey(nodeId);
  }

  synchronized long getGeneration() {
    return generation;
  }

  /** Records a probe's response, unless the probe started before the latest fence. */
  synchronized void recordTerm(String nodeId, long term, long probeGeneration) {
    if (deniedTerms != null && probeGeneration == generation) {
      deniedTerms.putIfAbsent(nodeId, term);
    }
  }
}
