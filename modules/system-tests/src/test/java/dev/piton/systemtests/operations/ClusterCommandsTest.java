package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The cluster and token commands against one real cluster. */
class ClusterCommandsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void statusNamesPausedAndStoppedNodes() {
    TestNode host = CLUSTER.getFirstHost();
    Signal.STOP.sendTo(CLUSTER.getProcess(host));
    Polling.waitUntil("a paused host", () -> readProblems().contains("paused"));
    assertThat(readProblems()).startsWith("[\"host-0: paused").doesNotContain("GET");
    CLUSTER.stopNode(host, Signal.KILL);
    assertThat(readProblems()).contains("host-0: stopped");

    CLUSTER.runClusterCommand("up");
    assertThat(readProblems()).isEqualTo("[]");
  }

  @Test
  void upRejectsAnotherShape() {
    CommandResult result =
        CLUSTER.createCommand("cluster", "up", CLUSTER.getDirectory(), "--stores", 7).run();
    assertThat(result.assertExitCode(2).stderr()).contains("omit the options");
  }

  @Test
  void issuedTokenLandsOnlyWithinItsScope() {
    HttpApi reader = issueToken();
    HttpApi writer = issueToken("--land", "docs/");

    String changeset = writer.landFiles("inside", Map.of("docs/a", "1"));

    assertThatThrownBy(() -> writer.landFiles("outside", Map.of("docs2/a", "1")))
        .hasMessageContaining("forbidden");
    assertThatThrownBy(() -> reader.landFiles("read only", Map.of("docs/b", "1")))
        .hasMessageContaining("forbidden");
    assertThat(reader.readTip()).isEqualTo(changeset);
  }

  @Test
  void everyRoleGuardsCachedObjectsAndNoLogOrCommandLineHasAToken() throws IOException {
    HttpApi writer = issueToken("--land", ".");
    String target = "/v1/file?path=guarded&rev=" + writer.landFiles("add", Map.of("guarded", "1"));
    String signature = writer.token().substring(writer.token().lastIndexOf('.') + 1);
    for (String role : List.of("host", "region", "central", "store")) {
      TestNode node = CLUSTER.getNodes(role).getFirst();
      assertThat(
              new HttpApi(node.url(), writer.token())
                  .sendRequest("GET", target, new byte[0])
                  .statusCode())
          .isEqualTo(200);
      assertThat(
              new HttpApi(node.url(), "x" + writer.token())
                  .sendRequest("GET", target, new byte[0])
                  .statusCode())
          .isEqualTo(401);

      assertThat(CLUSTER.getProcess(node).info().commandLine().orElseThrow())
          .doesNotContain(CLUSTER.getToken());
      assertThat(Files.readString(CLUSTER.getDirectory().resolve("logs/" + node.name() + ".log")))
          .isNotEmpty()
          .doesNotContain(signature, CLUSTER.getToken());
    }
  }

  @Test
  void runningNodesFollowRotationAndRevocation() {
    HttpApi oldHolder = issueToken();
    CLUSTER.createCommand("token", "rotate", CLUSTER.getDirectory()).runSuccessfully();
    HttpApi newHolder = issueToken("--land", ".");
    String changeset = newHolder.landFiles("new key", Map.of("rotated", "1"));
    assertThat(oldHolder.readTip()).isEqualTo(changeset);

    CLUSTER.createCommand("token", "revoke", CLUSTER.getDirectory()).runSuccessfully();

    Polling.waitUntil(
        "rejection of the old token",
        () -> oldHolder.sendRequest("GET", "/v1/main", new byte[0]).statusCode() == 401);
    assertThat(newHolder.readTip()).isEqualTo(changeset);
    CLUSTER.runClusterCommand("up");
    assertThat(CLUSTER.getApi().readTip()).isEqualTo(changeset);
  }

  private static String readProblems() {
    return CLUSTER.runClusterCommand("status", "--json").parseJson().get("problems").toString();
  }

  private static HttpApi issueToken(Object... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("token", "issue", CLUSTER.getDirectory(), "--subject", "ci"));
    arguments.addAll(List.of(options));
    String token = CLUSTER.createCommand(arguments.toArray()).runSuccessfully().getStdout().strip();
    return new HttpApi(CLUSTER.getFirstHost().url(), token);
  }
}
