package dev.piton.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Compares the voters that the stores report with the topology and with their configurations. */
final class MembershipProblems {
  private MembershipProblems() {}

  /**
   * @param storeNames the stores of the topology
   * @param statuses the {@code /v1/status} of those that responded
   */
  static List<String> listProblems(List<String> storeNames, List<JsonNode> statuses) {
    Set<String> voters = findVoters(storeNames, statuses);
    List<String> problems = new ArrayList<>();
    voters.stream()
        .filter(name -> !storeNames.contains(name))
        .forEach(name ->
            problems.add(
                "%s: is a voter, but not in the topology; run `piton store remove %s`"
                    .formatted(name, name)));
    storeNames.stream()
        .filter(name -> !voters.contains(name))
        .forEach(name ->
            problems.add(
                "%s: is not a voter; run `piton store add %s`, or delete it from the topology"
                    .formatted(name, name)));
    for (JsonNode status : statuses) {
      Set<String> configuredNames =
          status
              .path("configured_stores")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.toCollection(TreeSet::new));

      if (!configuredNames.equals(Set.copyOf(storeNames))) {
        problems.add(
            "%s: runs with raft.stores=%s, but the topology has %s; copy its directory"
                .formatted(status.path("name").asString(), configuredNames, storeNames));
      }
    }
    return problems;
  }

  /** Returns the leader's voters; without a leader, those of every store that has a log. */
  static Set<String> findVoters(List<String> storeNames, List<JsonNode> statuses) {
    Set<String> voters = new TreeSet<>();
    statuses.stream()
        .filter(status -> status.path("leader").asBoolean(false))
        .max(Comparator.comparingLong(status -> status.at("/raft/term").asLong(0)))
        .map(List::of)
        .orElse(statuses)
        .stream()
        .filter(status -> status.at("/raft/last_log_index").asLong(0) > 0)
        .flatMap(status -> status.at("/raft/voters").valueStream())
        .forEach(voter -> voters.add(voter.path("node_id").asString()));
    return voters.isEmpty() ? new TreeSet<>(storeNames) : voters;
  }
}
