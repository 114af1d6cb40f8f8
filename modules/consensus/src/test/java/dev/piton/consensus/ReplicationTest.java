package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.assertNoLeader;
import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.LogStatus.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void appliesPipelinedProposalsInOrderAndKeepsThemAcrossFullRestart(int voterCount)
      throws Exception {
    try (var cluster = new RaftTestCluster(directory, voterCount)) {
      cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
      RaftTestNode leader = cluster.startAll();
      List<String> expected = IntStream.range(0, 2000).mapToObj(i -> "value-" + i).toList();
      var proposals = expected.stream().map(leader::proposeValue).toList();
      assertThat(proposals.stream().map(CompletableFuture::join).toList()).isSorted();

      cluster.nodes.forEach(cluster::stopNode);
      cluster.nodes.getFirst().machine = new ListStateMachine();
      cluster.startAll();

      for (RaftTestNode node : cluster.nodes) {
        readValues(node);
        assertThat(node.machine.getValues()).isEqualTo(expected);
      }
    }
  }

  @Test
  void followerReadSeesEveryAcknowledgedWrite() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      List<RaftTestNode> followers = cluster.listOthers(cluster.startAll());
      for (int i = 0; i < 100; i++) {
        cluster.commitValue("value-" + i);
        assertThat(readValues(followers.get(i % 2))).endsWith("value-" + i);
      }
    }
  }

  @Test
  void reportsDefiniteFailuresAndKeepsAttachmentsLocal() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      long term = leader.machine.leaderTerm;
      byte[] data = "value".getBytes(UTF_8);
      byte[] largest = "x".repeat(ReplicatedLog.MAX_ENTRY_BYTES).getBytes(UTF_8);

      assertThat(awaitFailure(follower.log.propose(term, data, null))).isEqualTo(Reason.NOT_LEADER);
      assertThat(awaitFailure(leader.log.propose(term + 1, data, null)))
          .isEqualTo(Reason.NOT_LEADER);
      assertThat(awaitFailure(leader.log.propose(-1, data, null))).isEqualTo(Reason.NOT_LEADER);
      assertThat(awaitFailure(leader.log.propose(term, new byte[largest.length + 1], null)))
          .isEqualTo(Reason.INVALID_REQUEST);
      leader.log.propose(term, largest, "attachment").join();

      assertThat(readValues(follower)).hasSize(1);
      assertThat(follower.machine.attachments).isEmpty();
      assertThat(leader.machine.attachments).containsExactly("attachment");
      cluster.stopNode(leader);
      assertThat(awaitFailure(leader.log.propose(term, data, null))).isEqualTo(Reason.UNAVAILABLE);
      assertThat(leader.getRole()).isEqualTo(Role.STOPPED);
    }
  }

  @Test
  void isolatedLeaderServesNoReadAndLosesItsUncommittedEntry() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode oldLeader = cluster.startAll();
      cluster.commitValue("before");
      cluster.isolateNode(oldLeader);
      var read = oldLeader.log.readIndex();
      var proposal = oldLeader.proposeValue("uncommitted");
      waitForLeader(cluster.listOthers(oldLeader));
      cluster.commitValue("after");

      assertThat(awaitFailure(read)).isEqualTo(Reason.UNAVAILABLE);
      assertThat(awaitFailure(oldLeader.log.readIndex())).isEqualTo(Reason.UNAVAILABLE);
      assertThat(awaitFailure(proposal)).isEqualTo(Reason.OUTCOME_UNKNOWN);
      cluster.healPartitions();
      assertThat(readValues(oldLeader)).containsExactly("before", "after");
    }
  }

  @Test
  void followerThatReturnsFromPartitionDoesNotDeposeLeader() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      long term = leader.machine.leaderTerm;
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      for (int i = 0; i < 3; i++) {
        readValues(follower);
        cluster.isolateNode(follower);
        waitUntil("an election timeout", () -> follower.log.getLeaderId().isEmpty());
        cluster.getLink(follower, leader).stalled = false;
        Thread.sleep(RaftTestCluster.ELECTION_TIMEOUT);
        cluster.healPartitions();
      }

      assertThat(leader.machine.leaderTerm).isEqualTo(term);
    }
  }

  @Test
  void commitsAlthoughRoundTripsExceedTheElectionTimeout() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.startAll();
      cluster.setLinkDelay(RaftTestCluster.ELECTION_TIMEOUT.toMillis() * 6 / 10);

      RaftTestCluster.waitUntil(
          "five commits under one leader",
          () -> {
            RaftTestNode leader = cluster.waitForLeader();
            return IntStream.range(0, 5)
                .allMatch(_ -> RaftTestCluster.isSuccessful(leader.proposeValue("value")));
          });
    }
  }

  @Test
  void failedApplyStopsTheReplica() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode node = cluster.startAll();

      assertThat(awaitFailure(node.proposeValue(ListStateMachine.FAILING_VALUE)))
          .isEqualTo(Reason.OUTCOME_UNKNOWN);

      assertThat(node.machine.fatalError.get(30, SECONDS)).hasMessageContaining("cannot apply");
      assertThat(awaitFailure(node.log.readIndex())).isEqualTo(Reason.UNAVAILABLE);
    }
  }

  @Test
  void rejectsCertificateOfAnotherAuthorityAndAcceptsRenewedOne() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode node = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.commitValue("value");
      cluster.stopNode(node);
      TlsOptions trusted = node.tls;
      Path keyStore = RaftTestCluster.createTlsOptions(directory.resolve("other")).keyStore();
      node.tls = new TlsOptions(keyStore, trusted.trustStore(), trusted.password());
      node.machine = new ListStateMachine();
      cluster.startNode(node);

      assertNoLeader(node);
      assertThat(node.getRole()).isEqualTo(Role.RECOVERING);
      assertThat(node.machine.getValues()).isEmpty();

      Files.copy(trusted.keyStore(), keyStore, StandardCopyOption.REPLACE_EXISTING);
      assertThat(readValues(node)).containsExactly("value");
    }
  }
}
