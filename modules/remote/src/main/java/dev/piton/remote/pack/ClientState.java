package dev.piton.remote.pack;

import dev.piton.api.GitObject;
import dev.piton.model.git.GitId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commits that a client certainly has. Main is a chain, so one of its commits implies all with
 * a lower sequence, down to the next shallow one. Immutable.
 */
public final class ClientState {
  private final Set<GitId> haveIds = new HashSet<>();
  private final List<CommitNode> haves;
  private final List<CommitNode> shallows;
  private final Set<GitId> shallowIds = new HashSet<>();
  private final NavigableSet<Long> haveSequences = new TreeSet<>();
  private final NavigableSet<Long> shallowSequences = new TreeSet<>();

  /**
   * Both lists have only the commits that this repository knows.
   *
   * @param unresolvedShallows shallow commits that may be anywhere, so that no have implies another
   */
  public ClientState(
      List<CommitNode> haves, List<CommitNode> shallows, Set<GitId> unresolvedShallows) {
    shallowIds.addAll(unresolvedShallows);
    this.haves = List.copyOf(haves);
    this.shallows = List.copyOf(shallows);
    for (CommitNode have : haves) {
      haveIds.add(have.getId());
      if (have.commit().isOnMain() && unresolvedShallows.isEmpty()) {
        haveSequences.add(have.getMainSequence());
      }
    }
    for (CommitNode shallow : shallows) {
      shallowIds.add(shallow.getId());
      shallowSequences.add(shallow.getMainSequence());
    }
  }

  List<CommitNode> getShallows() {
    return shallows;
  }

  boolean isShallow(GitId commit) {
    return shallowIds.contains(commit);
  }

  boolean isHave(GitId commit) {
    return haveIds.contains(commit);
  }

  boolean hasCommit(CommitNode node) {
    if (haveIds.contains(node.getId()) || shallowIds.contains(node.getId())) {
      return true;
    }
    Long have = haveSequences.ceiling(node.getMainSequence());
    Long shallow = shallowSequences.ceiling(node.getMainSequence());
    return have != null && (shallow == null || shallow > have);
  }

  /** Returns the highest sequence below {@code sequence} that the client named; 0 if none. */
  long findHaveBelow(long sequence) {
    Long have = haveSequences.lower(sequence);
    return have == null ? 0 : have;
  }

  /** Returns the commit whose files are most likely those of the wants. */
  @Nullable CommitNode findBestHave() {
    return haves.stream()
        .filter(have -> have.getMainSequence() != GitObject.Commit.OFF_MAIN)
        .max(Comparator.comparingLong(CommitNode::getMainSequence))
        .orElse(haves.isEmpty() ? null : haves.getFirst());
  }
}
