package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node or a cluster that may lack a change of the policy does not act on its old one. */
class PolicyLossTest {
  @Test
  void cacheWithoutAnIntactPolicyRefusesUntilItReachesItsUpstream() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode host = cluster.getFirstHost();
      Path record = host.dataDirectory().resolve("policy");
      String target =
          "/v1/file?path=a&rev=" + cluster.getApi().landFiles("Add", Map.of("a", "text"));
      String token = AccessChecks.issueTokenText(cluster, "job");
      assertThat(AccessChecks.readStatus(host, token, target)).isEqualTo(200);
      // A directory that is not empty fails each write of the record.
      Polling.waitUntil("the record of the empty policy", () -> Files.isRegularFile(record));
      Files.delete(record);
      Path obstacle = Files.createDirectories(record.resolve("obstacle"));
      AccessChecks.changePolicy(cluster, "revoke", "--subject", "job");
      cluster.waitForLogMessage(host, "cannot record policy_version=1");
      Files.delete(obstacle);
      Polling.waitUntil("the repeated write", () -> Files.isRegularFile(record));

      cluster.getNodes("region").forEach(region -> cluster.stopNode(region, Signal.KILL));
      cluster.stopNode(host, Signal.TERM);
      Files.writeString(record, "damaged");
      cluster.startNode(host);
      Polling.waitUntil(
          "the host to listen",
          () -> AccessChecks.readStatus(host, cluster.getToken(), "/v1/status") == 200);

      assertThat(AccessChecks.readStatus(host, token, target)).isEqualTo(503);
      cluster.getNodes("region").forEach(cluster::startNode);
      Polling.waitUntil("the policy", () -> AccessChecks.readStatus(host, token, target) != 503);
      assertThat(AccessChecks.readStatus(host, token, target)).isEqualTo(401);
    }
  }

  @Test
  void ruleOfARestoredBackupGivesNoTokenUntilItIsConfirmed() throws IOException {
    try (TestIssuer issuer = new TestIssuer();
        TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      cluster.getApi().landFiles("Add", Map.of("a", "text"));
      AccessChecks.changePolicy(
          cluster,
          "trust",
          "add",
          "ci",
          "--issuer",
          issuer.getUrl(),
          "--audience",
          TestIssuer.AUDIENCE,
          "--claim",
          "sub=job",
          "--subject",
          "ci");
      Path backup = cluster.allocatePath();
      cluster.createCommand("backup", backup).runSuccessfully();
      cluster.runClusterCommand("down");
      Files.move(cluster.getDirectory(), cluster.allocatePath());
      cluster
          .createCommand("restore", backup, "--cluster", cluster.getDirectory())
          .runSuccessfully();
      AccessChecks.startNodes(cluster);
      byte[] form =
          ("grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token_type=urn:ietf:params:oauth:token-type:jwt&subject_token="
                  + issuer.issueToken(Map.of("sub", "job")))
              .getBytes(UTF_8);

      assertThat(cluster.getApi().sendRequest("POST", "/v1/token", form).statusCode())
          .isEqualTo(401);
      assertThat(cluster.createCommand("trust", "list").runSuccessfully().getStdout())
          .contains("unconfirmed");
      AccessChecks.changePolicy(cluster, "trust", "confirm", "ci");
      assertThat(cluster.getApi().sendRequest("POST", "/v1/token", form).statusCode())
          .isEqualTo(200);
    }
  }
}
