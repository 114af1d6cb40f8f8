package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Holds the shipped alert rules, the dashboard and their page to the metrics of real nodes. */
class MonitoringTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();
  private static final Path CHECKOUT = Distribution.getCheckout();
  private static final Path PROMTOOL = Path.of("/usr/bin/promtool");
  private static final List<String> SCRAPES = new ArrayList<>();

  @BeforeAll
  static void scrapeEveryRole() {
    CLUSTER.getApi().landFiles("add", Map.of("file", "content"));
    for (String role : List.of("store", "central", "region", "host")) {
      byte[] body =
          CLUSTER
              .getApi(CLUSTER.getNodes(role).getFirst())
              .sendRequest("GET", "/metrics", new byte[0])
              .body();
      SCRAPES.add(new String(body, UTF_8));
    }
  }

  @Test
  void rulesAndDashboardUseOnlyMetricsThatNodesReport() throws IOException {
    String queries = readFile("deploy/alerts.yml") + readFile("deploy/dashboard.json");
    assertThat(findMatches("(?m)^(piton|jvm)_\\w+", String.join("", SCRAPES)))
        .containsAll(findMatches("(piton|jvm)_\\w+", queries));
  }

  @Test
  void latencyQueriesSeeTheRequestsOfCommands() throws IOException {
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace).runSuccessfully();
    CLUSTER.createCommand("cat", "file").runSuccessfully();
    Files.writeString(workspace.resolve("file"), "edited");
    CLUSTER.createCommand("land", "-m", "m").inDirectory(workspace).runSuccessfully();
    String scrape =
        new String(CLUSTER.getApi().sendRequest("GET", "/metrics", new byte[0]).body(), UTF_8);
    Set<String> endpoints = findMatches("(?<=endpoint=\")[^\"]+", scrape);

    for (String file : List.of("deploy/alerts.yml", "deploy/dashboard.json")) {
      Set<String> selectors =
          findMatches("(?<=endpoint=~\")[^\"]+", readFile(file).replace("\\\"", "\""));
      assertThat(selectors).isNotEmpty();
      for (String selector : selectors) {
        String operation = selector.contains("land") ? "/land" : "main";
        assertThat(endpoints)
            .filteredOn(endpoint -> endpoint.contains(operation))
            .isNotEmpty()
            .allMatch(endpoint -> endpoint.matches(selector), selector);
      }
    }
  }

  @Test
  void pageDescribesEveryMetricAndAlert() throws IOException {
    Set<String> names = findMatches("(?<=# TYPE piton_)\\w+", String.join("", SCRAPES));
    names.remove("request_duration_seconds_max");
    names.addAll(findMatches("(?<=alert: )\\w+", readFile("deploy/alerts.yml")));
    assertThat(findMatches("(?<=`)\\w+(?=`)", readFile("docs/monitoring.md"))).containsAll(names);
  }

  @Test
  void promtoolAcceptsTheRulesAndTheMetrics() throws IOException {
    assumeTrue(Files.isExecutable(PROMTOOL), "promtool is not installed");
    TestCommand.of(PROMTOOL, "check", "rules", CHECKOUT.resolve("deploy/alerts.yml"))
        .runSuccessfully();
    for (String scrape : SCRAPES) {
      Path file = Files.writeString(CLUSTER.allocatePath(), scrape);
      TestCommand.of(Path.of("/bin/sh"), "-c", "\"$0\" check metrics <\"$1\"", PROMTOOL, file)
          .runSuccessfully();
    }
  }

  private static String readFile(String path) throws IOException {
    return Files.readString(CHECKOUT.resolve(path));
  }

  private static Set<String> findMatches(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Test
  void runtimeRefusesTheThreadDumpThatCanCrashIt() {
    Path jcmd = Distribution.getHome().resolve("runtime/bin/jcmd");
    long processId = CLUSTER.getProcess(CLUSTER.getFirstHost()).pid();
    Path dump = CLUSTER.allocatePath();

    TestCommand.of(jcmd, processId, "Thread.dump_to_file", dump).run();

    assertThat(dump).doesNotExist();
    assertThat(TestCommand.of(jcmd, processId, "Thread.print").runSuccessfully().getStdout())
        .contains("\"admission\"");
  }
}
