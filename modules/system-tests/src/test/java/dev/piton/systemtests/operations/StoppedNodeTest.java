package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.cluster.LocalCluster;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands and jobs while one node is down. */
class StoppedNodeTest {
  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.start("--regions", 1, "--hosts", 2);

  @AfterEach
  void startStoppedNodes() {
    CLUSTER.runClusterCommand("up");
  }

  @Test
  void verifyContinuesAfterAStoreThatIsDown() {
    CLUSTER.stopNode(CLUSTER.getNodes("store").getFirst(), Signal.TERM);

    CommandResult result =
        CLUSTER
            .createCommand("verify", "--json")
            .withVariable("PITON_URL", CLUSTER.findLeader().url())
            .run()
            .assertExitCode(4);

    assertThat(result.stderr()).contains("stores=[store-0] were not verified");
    assertThat(result.parseJson().findValuesAsString("store"))
        .containsExactly("store-1", "store-2");
    assertThat(result.parseJson().get("unverified_stores")).hasToString("[\"store-0\"]");
  }

  @Test
  void jobWithASecondAddressOutlastsARestartOfItsHost() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    Path launcher = Files.copy(Distribution.getExecutable(), CLUSTER.allocatePath());
    Path directory = Files.createDirectory(CLUSTER.allocatePath());
    String text = "0123456789abcde\n".repeat(300_000);
    CLUSTER.getApi().landFiles("Large", Map.of("file", text));
    TestNode host = CLUSTER.getFirstHost();
    TestNode other = CLUSTER.getNodes("host").getLast();
    String sockets = host.socketUrl() + ", " + other.url() + ", " + other.socketUrl();
    BiFunction<String, String, TestCommand> createJob =
        (urls, script) ->
            TestCommand.of("bash", "-eo", "pipefail", "-c", script, launcher)
                .inDirectory(directory)
                .withVariables(CLUSTER.getClientVariables())
                .withVariable("PITON_URL", urls);
    String pausedRead =
        "mkfifo resume; $0 cat file | { dd bs=1 count=1; touch started; cat resume -; }";

    try (RunningCommand reader = createJob.apply(sockets, pausedRead).start()) {
      Polling.waitUntil("the first byte", () -> Files.exists(directory.resolve("started")));
      CLUSTER.getApi().landFiles("Replace", Map.of("file", "new"));
      CLUSTER.stopNode(host, Signal.KILL);
      Files.writeString(directory.resolve("resume"), "");
      assertThat(reader.waitForExit().assertExitCode(0).getStdout().equals(text)).isTrue();
    }
    createJob.apply(sockets, "$0 checkout output").runSuccessfully();
    assertThat(directory.resolve("output/file")).hasContent("new");

    // The launcher cannot use this second address.
    try (RunningCommand reader =
        createJob.apply(host.socketUrl() + "," + other.url(), "$0 cat file").start()) {
      CLUSTER.startNode(host);
      assertThat(reader.waitForExit().assertExitCode(0).getStdout()).isEqualTo("new");
    }
  }

  @Test
  void statusListsAConfiguredStoreThatHasNotStarted() throws IOException {
    TestNode store = CLUSTER.findLeader();
    Path file = LocalCluster.open(CLUSTER.getDirectory()).getNode(store.name()).configFile();
    String config = Files.readString(file);
    // The cluster owns the stopped host's port.
    TestNode host = CLUSTER.getNodes("host").getLast();
    CLUSTER.stopNode(host, Signal.KILL);
    String address = URI.create(host.url()).getAuthority();
    String entry =
        "\n[[raft.stores]]\nname = 'new'\nraft_address = '%1$s'\nurl = 'https://%1$s'\n"
            .formatted(address);

    for (String addition : List.of(entry, "")) {
      Files.writeString(file, config + addition);
      Polling.waitUntil(
          "the reloaded list of stores",
          () ->
              CLUSTER.getApi(store).getJson("/v1/status").get("configured_stores").size()
                  == (addition.isEmpty() ? 3 : 4));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeWithBothMarkersDamagedRecoversAfterARestartOfEveryStore(boolean hasWitness)
      throws IOException {
    String tip = CLUSTER.getApi().landFiles("Add", Map.of("markers", "hasWitness=" + hasWitness));
    TestNode leader = CLUSTER.findLeader();
    List<TestNode> followers =
        CLUSTER.getNodes("store").stream()
            .filter(node -> !node.name().equals(leader.name()))
            .toList();
    TestNode store = followers.getFirst();
    Polling.waitUntil(
        "the land on the follower", () -> CLUSTER.getApi(store).readTip().equals(tip));
    List.of(store, leader, followers.getLast())
        .forEach(node -> CLUSTER.stopNode(node, Signal.KILL));
    for (String name : List.of("format.toml", "format-copy.toml")) {
      Files.write(store.dataDirectory().resolve(name), new byte[] {-1, 0, 7});
    }
    if (hasWitness) {
      Files.writeString(
          followers.getLast().dataDirectory().resolve("store/database/current/CURRENT"), "damaged");
    }

    CLUSTER.runClusterCommand("up");

    assertThat(CLUSTER.getApi(store).readTip()).isEqualTo(tip);
  }

  @Test
  void storeWithADamagedMarkerRecoversFromItsPeers() throws IOException {
    String tip = CLUSTER.getApi().landFiles("Add", Map.of("marker", "content"));
    TestNode store = CLUSTER.findLeader();
    CLUSTER.stopNode(store, Signal.KILL);
    Files.write(store.dataDirectory().resolve("format.toml"), new byte[] {-1, 0, 7});
    Files.deleteIfExists(store.dataDirectory().resolve("format-copy.toml"));

    CLUSTER.runClusterCommand("up");

    assertThat(CLUSTER.getApi(store).readTip()).isEqualTo(tip);
    assertThat(store.dataDirectory().resolve("damaged/1/raft")).isDirectory();
  }
}
