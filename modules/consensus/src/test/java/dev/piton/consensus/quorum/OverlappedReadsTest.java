package dev.piton.consensus.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.storage.RaftConfiguration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OverlappedReadsTest {
  private static final List<String> VOTER_IDS = List.of("leader", "reader", "other");

  private final List<CompletableFuture<VoterReport>> primaryCalls = new ArrayList<>();
  private final List<CompletableFuture<VoterReport>> alternateCalls = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final OverlappedReads reads =
      new OverlappedReads(
          "reader",
          new PendingReports(),
          tasks::add,
          () -> Optional.of("leader"),
          () -> Set.copyOf(VOTER_IDS),
          () -> new VoterReport(1, 1, LeaderPreference.NORMAL, 0, null, LinkReport.UNKNOWN));

  @Test
  void readOnAStalledConnectionCompletesWithTheNextRound() {
    var earlier = startRound();
    var next = startRound();
    var later = startRound();

    alternateCalls.getFirst().complete(createLeaderReport(7));

    assertThat(List.of(earlier, next))
        .allSatisfy(read -> assertThat(read).isCompletedWithValue(Optional.of(createPoint(7))));
    assertThat(later).isNotDone();
  }

  @Test
  void failedRoundCompletesNoOtherRead() {
    var earlier = startRound();
    var next = startRound();

    alternateCalls.getFirst().completeExceptionally(new IllegalStateException("closed"));

    assertThat(next).isCompletedWithValue(Optional.empty());
    assertThat(earlier).isNotDone();
  }

  @Test
  void roundsThatDoNotOverlapUseOneConnection() {
    for (int index = 0; index < 4; index++) {
      var read = startRound();
      primaryCalls.getLast().complete(createLeaderReport(index));
      assertThat(read).isCompletedWithValue(Optional.of(createPoint(index)));
    }

    assertThat(alternateCalls).isEmpty();
  }

  private CompletableFuture<Optional<CommitPoint>> startRound() {
    CompletableFuture<Optional<CommitPoint>> read = reads.confirmCommitPoint();
    tasks.remove().run();
    return read;
  }

  private static CommitPoint createPoint(long index) {
    return new CommitPoint(1, index, new RaftConfiguration(VOTER_IDS, List.of()));
  }

  private static VoterReport createLeaderReport(long index) {
    return new VoterReport(
        1, 1, LeaderPreference.NORMAL, 0, createPoint(index), LinkReport.UNKNOWN);
  }

  private final class PendingReports implements OverlappedReads.ReportSource {
    @Override
    public CompletableFuture<VoterReport> requestReport(String peerId) {
      return addCall(peerId.equals("leader") ? primaryCalls : new ArrayList<>());
    }

    @Override
    public CompletableFuture<VoterReport> requestReportOnAlternateConnection(String peerId) {
      return addCall(alternateCalls);
    }

    @Override
    public boolean isCurrentProcess(String nodeId, long processId) {
      return true;
    }

    private static CompletableFuture<VoterReport> addCall(
        List<CompletableFuture<VoterReport>> calls) {
      calls.add(new CompletableFuture<>());
      return calls.getLast();
    }
  }
}
