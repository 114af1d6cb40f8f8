package dev.piton.systemtests.git;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.nio.file.Path;
import java.util.Map;

/** Runs scripts of Git and Piton commands in {@code directory}, as a job on the first host. */
record GitShell(TestCluster cluster, Path directory) {
  String getUrl(String tier) {
    if (tier.equals("socket")) {
      return "piton::/git/repo.git";
    }
    HttpApi api = cluster.getApi(cluster.getNodes(tier).getFirst());
    return api.url().replace("://", "://any:" + api.token() + "@") + "/git/repo.git";
  }

  String runScript(String script) {
    return TestCommand.of("bash", "-o", "pipefail", "-ec", script)
        .inDirectory(directory)
        .withVariables(cluster.getClientVariables())
        .withVariable("PITON_URL", String.valueOf(cluster.getFirstHost().socketUrl()))
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"))
        .withVariables(
            Map.of(
                "GIT_CONFIG_GLOBAL", "/dev/null",
                "GIT_TERMINAL_PROMPT", "0",
                "GIT_ALLOW_PROTOCOL", "http:piton",
                "GIT_AUTHOR_NAME", "A",
                "GIT_AUTHOR_EMAIL", "a@example.com",
                "GIT_COMMITTER_NAME", "C",
                "GIT_COMMITTER_EMAIL", "c@example.com",
                "no_proxy", "*"))
        .runSuccessfully()
        .getStdout()
        .strip();
  }
}
