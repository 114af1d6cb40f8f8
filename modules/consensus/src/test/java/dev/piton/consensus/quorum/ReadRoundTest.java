package dev.piton.consensus.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.transport.Incarnations;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each report passes through its encoding. The leader is "a", in term 5. */
class ReadRoundTest {
  private static final CommitPoint POINT = createPoint(List.of("a", "b", "c", "d", "e"), List.of());

  private final Incarnations readerTable = createTable("reader");
  private final ReadRound round = new ReadRound("a", readerTable::isCurrent);

  ReadRoundTest() throws IOException {}

  @Test
  void needsTheLeaderAndAQuorumWithNoLaterTerm() throws IOException {
    assertThat(addReport("b", 5, null)).isNull();
    assertThat(addReport("c", 6, null)).isNull();
    assertThat(addReport("a", 5, POINT)).isNull();
    assertThat(addReport("outsider", 5, null)).isNull();
    assertThat(addReport("d", 4, null)).isEqualTo(POINT);
  }

  @Test
  void leaderWithoutACommitInItsTermConfirmsNothing() throws IOException {
    for (String nodeId : POINT.membership().voterIds()) {
      assertThat(addReport(nodeId, 5, null)).isNull();
    }
  }

  @Test
  void jointConfigurationNeedsBothMajorities() throws IOException {
    CommitPoint joint = createPoint(List.of("a", "b", "c"), List.of("a", "b", "c", "d"));

    assertThat(addReport("a", 5, joint)).isNull();
    assertThat(addReport("b", 5, null)).isNull();
    assertThat(addReport("d", 5, null)).isEqualTo(joint);
  }

  @Test
  void laterReportWithdrawsThatOfAReplacedProcess() throws IOException {
    Incarnations replacement = createTable("b");
    replacement.registerProcess();
    assertThat(addReport("a", 5, POINT)).isNull();
    assertThat(addReport("b", 5, null)).isNull();

    assertThat(addReport("c", 5, null, replacement)).isNull();
    assertThat(addReport("d", 5, null)).isEqualTo(POINT);
  }

  private CommitPoint addReport(String nodeId, long term, CommitPoint point) throws IOException {
    return addReport(nodeId, term, point, createTable(nodeId));
  }

  private CommitPoint addReport(String nodeId, long term, CommitPoint point, Incarnations table)
      throws IOException {
    byte[] bytes =
        new VoterReport(2, term, LeaderPreference.NORMAL, 0, point, LinkReport.UNKNOWN)
            .encode(table);
    return round.addReport(nodeId, VoterReport.decode(bytes, readerTable));
  }

  private static Incarnations createTable(String nodeId) throws IOException {
    return new Incarnations(nodeId, null, _ -> {});
  }

  private static CommitPoint createPoint(List<String> voterIds, List<String> oldVoterIds) {
    return new CommitPoint(5, 100, new RaftConfiguration(voterIds, oldVoterIds));
  }
}
