package dev.piton.systemtests.access;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Steps that the tests of this package share. */
final class AccessChecks {
  private AccessChecks() {}

  /** Returns the JSON of {@code piton token issue}. */
  static JsonNode issueToken(TestCluster cluster, String subject, String... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of("token", "issue", cluster.getDirectory(), "--json", "--subject", subject));
    arguments.addAll(List.of(options));
    return cluster.createCommand(arguments.toArray()).runSuccessfully().parseJson();
  }

  static String issueTokenText(TestCluster cluster, String subject, String... options) {
    return issueToken(cluster, subject, options).get("token").asString();
  }

  static List<TestNode> listNodes(TestCluster cluster) {
    return Stream.of("store", "central", "region", "host")
        .flatMap(role -> cluster.getNodes(role).stream())
        .toList();
  }

  static int readStatus(TestNode node, String token, String target) {
    return new HttpApi(node.url(), token).sendRequest("GET", target, new byte[0]).statusCode();
  }

  /** Runs a command that changes the policy, and waits until every node has the result. */
  static void changePolicy(TestCluster cluster, Object... arguments) {
    long version =
        cluster
            .createCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
            .runSuccessfully()
            .parseJson()
            .get("policy_version")
            .asLong();
    for (TestNode node : listNodes(cluster)) {
      Polling.waitUntil(
          node.name() + " to have policy_version=" + version,
          () ->
              cluster.getApi(node).getJson("/v1/status").get("policy_version").asLong() >= version);
    }
  }

  static void startNodes(TestCluster cluster) {
    cluster.runClusterCommand("up");
    Polling.waitUntil("main to be readable", () -> !cluster.getApi().readTip().isEmpty());
  }
}
