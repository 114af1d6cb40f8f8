package dev.piton.consensus.storage;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A Raft configuration, by node id.
 *
 * @param oldVoterIds the outgoing voters during joint consensus; otherwise empty
 */
public record RaftConfiguration(List<String> voterIds, List<String> oldVoterIds) {
  public static final RaftConfiguration EMPTY = new RaftConfiguration(List.of(), List.of());

  public Set<String> getAllVoterIds() {
    Set<String> nodeIds = new TreeSet<>(voterIds);
    nodeIds.addAll(oldVoterIds);
    return nodeIds;
  }

  /** Returns whether {@code nodeIds} include a majority of the voters, and of the old voters. */
  public boolean isQuorum(Set<String> nodeIds) {
    return isMajority(nodeIds, voterIds)
        && (oldVoterIds.isEmpty() || isMajority(nodeIds, oldVoterIds));
  }

  private static boolean isMajority(Set<String> nodeIds, List<String> members) {
    return members.stream().filter(nodeIds::contains).count() > members.size() / 2;
  }
}
