package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Policy;
import dev.piton.api.TrustRule;
import dev.piton.store.archive.ArchivedPolicies;
import dev.piton.store.entry.UpdatePolicyCommand;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket after the stores have lost entries that it has. */
class ArchiveForkTest extends ArchiveTestBase {
  private void assertRestoresAgreeWithLeader() throws IOException {
    Restored expected = readLeaderState();
    assertThat(restore(null)).isEqualTo(expected);
    for (long sequence = 1; sequence <= expected.tip().sequence(); sequence++) {
      Restored restored;
      try {
        restored = restore(sequence);
      } catch (IOException e) {
        assertThat(sequence).as("a shared sequence is within reach").isGreaterThan(2);
        assertThat(e).hasMessageContaining("lacks the log entries");
        continue;
      }
      assertThat(restored.tip().changeset())
          .isEqualTo(cluster.getLeader().resolveSequence(sequence));
      assertThat(restored.policy()).isEqualTo(expected.policy());
    }
  }

  private void writeAtRandom(Random random, int count) {
    for (int index = 0; index < count; index++) {
      switch (random.nextInt(4)) {
        case 0 -> revokeToken(UUID.randomUUID().toString());
        case 1 -> cluster.getLeader().commitEmptyEntry();
        default -> landFiles(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void restoresNothingThatWasLost(int seed) throws IOException {
    Random random = new Random(seed * 7919L);
    landFiles(2);
    waitUntilArchived();
    List<byte[]> sharedEntries = cluster.getCommittedEntries();
    for (int round = 0; round < 2; round++) {
      writeAtRandom(random, 1 + random.nextInt(4));
      waitUntilArchived();
      if (random.nextBoolean()) {
        forceCheckpoint();
      }
      restartWithEntries(sharedEntries, null);
      writeAtRandom(random, random.nextInt(7));
      if (random.nextBoolean()) {
        cluster.droppedEntryCount = cluster.getCommittedEntries().size();
      }
      waitUntilArchived();
      writeAtRandom(random, random.nextInt(3));
      waitUntilArchived();

      assertRestoresAgreeWithLeader();
    }
  }

  @Test
  void lostCheckpointAtTheLeadersIndexIsNoBase() throws IOException {
    landFiles(2);
    waitUntilArchived();
    List<byte[]> sharedEntries = cluster.getCommittedEntries();
    forceCheckpoint();
    restartWithEntries(sharedEntries, null);
    landFiles(1);
    waitUntilArchived();
    landFiles(1);
    waitUntilArchived();

    assertRestoresAgreeWithLeader();
  }

  @Test
  void equalLastEntryProvesNothing() throws IOException {
    landFiles(2);
    List<byte[]> sharedEntries = cluster.getCommittedEntries();
    landFiles(1);
    cluster.getLeader().commitEmptyEntry();
    waitUntilArchived();
    restartWithEntries(sharedEntries, null);
    landFiles(1);
    cluster.getLeader().commitEmptyEntry();
    waitUntilArchived();

    assertRestoresAgreeWithLeader();
  }

  @Test
  void leaderThatLostNothingContinuesWithoutACheckpoint() throws IOException {
    writeAtRandom(new Random(1), 1);
    for (int round = 0; round < 4; round++) {
      landFiles(1);
      writeAtRandom(new Random(round * 7919L), 3);
      waitUntilArchived();
      cluster.changeLeader(0, 0);
    }
    waitUntilArchived();

    assertThat(listKeys("histories/")).hasSize(1);
    assertThat(listKeys("/checkpoints/")).isEmpty();
  }

  @Test
  void policyThatAnEarlierReleaseUploadedAgainCausesNoFork() throws IOException {
    landFiles(1);
    Policy older = Policy.EMPTY.withRevocations(Policy.EMPTY.revocations().addTokenId("leaked"));
    TrustRule rule =
        new TrustRule(
            "r",
            1,
            new TrustRule.Condition("i", "a", Map.of("k", "v")),
            new TrustRule.Grant("s", List.of(), List.of(), false),
            null);
    Policy newer =
        new Policy(
            1, older.revocations(), older.rules(), older.redactions(), older.log(), List.of(rule));
    cluster.proposeEntry(new UpdatePolicyCommand(0, Policy.CODEC.encode(newer)).encode()).join();
    waitUntilArchived();
    ArchivedPolicies.writePolicy(bucket, "epoch", cluster.getLeader().getHistoryId(), older);

    cluster.changeLeader(0, 0);
    waitUntilArchived();

    assertThat(listKeys("histories/")).hasSize(1);
  }

  @Test
  void sharedSequencesStayWithinReachAfterALongLoss() throws IOException {
    landFiles(2);
    waitUntilArchived();
    List<byte[]> sharedEntries = cluster.getCommittedEntries();
    for (int round = 0; round < 30; round++) { // A segment has at most five entries.
      landFiles(1);
      for (int index = 0; index < 50; index++) {
        cluster.getLeader().commitEmptyEntry();
      }
    }
    waitUntil(() -> listKeys("/log/").size() > 300);
    restartWithEntries(sharedEntries, null);
    landFiles(1);
    cluster.droppedEntryCount = cluster.getCommittedEntries().size();
    waitUntilArchived();

    assertRestoresAgreeWithLeader();
  }
}
