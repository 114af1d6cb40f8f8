package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.piton.consensus.jraft.TestLogs;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.StoredEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteRulesTest {
  private static final LogPosition POSITION = new LogPosition(2, 10);

  private static RequestVoteRequest createRequest(boolean preVote, long lastIndex) {
    return RequestVoteRequest.newBuilder()
        .setGroupId("group")
        .setServerId("outsider:1")
        .setPeerId("voter:1")
        .setPreVote(preVote)
        .setTerm(3)
        .setLastLogTerm(2)
        .setLastLogIndex(lastIndex)
        .build();
  }

  @Test
  void deniesCandidateBehindStoredSnapshot() {
    assertThat(VoteRules.mustDeny(createRequest(false, 9), POSITION, false)).isTrue();
    assertThat(VoteRules.mustDeny(createRequest(false, 10), POSITION, false)).isFalse();
  }

  @Test
  void leaderDeniesOnlyPreVotes() {
    assertThat(VoteRules.mustDeny(createRequest(true, 10), POSITION, true)).isTrue();
    assertThat(VoteRules.mustDeny(createRequest(false, 10), POSITION, true)).isFalse();
  }

  @Test
  void removedVoterWaivesOnlyEntriesAfterJointConfiguration() {
    var joint = new RaftConfiguration(List.of("outsider"), List.of("outsider", "voter"));
    List<StoredEntry> log =
        List.of(
            TestLogs.createConfiguration(10, joint),
            TestLogs.createConfiguration(
                11, new RaftConfiguration(List.of("outsider"), List.of())));
    LogPosition last = log.getLast().getPosition();
    RequestVoteRequest atJoint = createRequest(false, 10).toBuilder().setLastLogTerm(1).build();
    RequestVoteRequest beforeJoint = atJoint.toBuilder().setLastLogIndex(9).build();

    assertThat(VoteRules.waiveEntriesAfterRemoval(atJoint, "voter", last, log))
        .isEqualTo(atJoint.toBuilder().setLastLogIndex(11).build());
    assertThat(VoteRules.waiveEntriesAfterRemoval(beforeJoint, "voter", last, log))
        .isSameAs(beforeJoint);
    assertThat(VoteRules.waiveEntriesAfterRemoval(atJoint, "outsider", last, log))
        .isSameAs(atJoint);
  }

  @Test
  void admitsOutsideCandidateOnlyWithMoreRecentLog() {
    var voters = new Configuration(List.of(new PeerId("voter", 1)));

    assertThat(VoteRules.admitCandidate(createRequest(true, 11), POSITION, voters).getServerId())
        .isEqualTo("voter:1");
    assertThat(VoteRules.admitCandidate(createRequest(true, 10), POSITION, voters).getServerId())
        .isEqualTo("outsider:1");
  }
}
