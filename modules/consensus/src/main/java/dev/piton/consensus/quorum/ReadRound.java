package dev.piton.consensus.quorum;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The reports that were requested after a read began, and the rule that confirms the leader's
 * commit index with them. If a quorum had no later term, no later leader was elected before the
 * read began, so that index covers every acknowledged entry. The models in {@code spec/} check this
 * with {@code CHECK_READ}. Free of I/O. Not thread-safe.
 */
final class ReadRound {
  private final String leaderId;
  private final BiPredicate<String, Long> isCurrentProcess;
  private final Map<String, VoterReport> reports = new HashMap<>();

  /**
   * @param isCurrentProcess by the incarnation tables of all added reports
   */
  ReadRound(String leaderId, BiPredicate<String, Long> isCurrentProcess) {
    this.leaderId = leaderId;
    this.isCurrentProcess = isCurrentProcess;
  }

  /** Returns the leader's commit point once it is confirmed, or else null. */
  @Nullable CommitPoint addReport(String nodeId, VoterReport added) {
    reports.put(nodeId, added);
    VoterReport leader = reports.get(leaderId);
    CommitPoint point = leader == null ? null : leader.commitPoint();
    if (point == null) {
      return null;
    }
    // An earlier report is tested again, since the added one may have shown it to be superseded.
    Set<String> confirmingIds = new HashSet<>();
    reports.forEach((id, report) -> {
      if (report.term() <= point.term() && isCurrentProcess.test(id, report.processId())) {
        confirmingIds.add(id);
      }
    });
    // The reader's own configuration may be too old to intersect the quorum of an election.
    return point.membership().isQuorum(confirmingIds) ? point : null;
  }
}
