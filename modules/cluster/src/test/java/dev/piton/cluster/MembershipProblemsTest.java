package dev.piton.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MembershipProblemsTest {
  private static final JsonNode LEADER = parseStatus("a", true, "a", "b");

  @Test
  void namesEachDifferenceBetweenTheVotersAndTheTopology() {
    assertThat(
            MembershipProblems.listProblems(
                List.of("a", "b"), List.of(LEADER, parseStatus("b", false, "a", "old"))))
        .isEmpty();
    assertThat(
            String.join("\n", MembershipProblems.listProblems(List.of("a", "c"), List.of(LEADER))))
        .contains("piton store remove b", "piton store add c", "a: runs with raft.stores=[a, b]");
  }

  @Test
  void usesEveryLogWithoutALeader() {
    assertThat(
            MembershipProblems.findVoters(
                List.of("a", "b"),
                List.of(parseStatus("a", false, "a", "b"), parseStatus("b", false, "a", "c"))))
        .containsExactly("a", "b", "c");
  }

  private static JsonNode parseStatus(
      String name, boolean isLeader, String firstVoter, String secondVoter) {
    return JsonMapper.shared()
        .readTree(
            """
            {"name": "%s", "leader": %s, "configured_stores": ["a", "b"],
             "raft": {"last_log_index": 1, "voters": [{"node_id": "%s"}, {"node_id": "%s"}]}}
            """
                .formatted(name, isLeader, firstVoter, secondVoter));
  }
}
